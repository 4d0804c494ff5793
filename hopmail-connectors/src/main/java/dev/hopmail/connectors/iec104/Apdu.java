package dev.hopmail.connectors.iec104;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Arrays;
import java.util.List;

/**
 * One frame. Sequence numbers have 15 bits, and are written doubled with the low byte first.
 *
 * <pre>
 * 0x68  length:1  send:2      received:2  ASDU
 * 0x68  4         0x01 0      received:2
 * 0x68  4         function 0  0 0
 * </pre>
 */
sealed interface Apdu {
    int START = 0x68;
    int CONTROL_BYTES = 4;
    int MOST_LENGTH = 253;

    @SuppressWarnings("ArrayRecordComponent")
    record Information(int send, int received, byte[] asdu) implements Apdu {}

    record Supervisory(int received) implements Apdu {}

    enum Unnumbered implements Apdu {
        START_ACT(0x07),
        START_CON(0x0B),
        STOP_ACT(0x13),
        STOP_CON(0x23),
        TEST_ACT(0x43),
        TEST_CON(0x83);

        private final int code;

        Unnumbered(int code) {
            this.code = code;
        }
    }

    default ByteBuf encode() {
        ByteBuf frame = Unpooled.buffer().writeByte(START);
        return switch (this) {
            case Information(int send, int received, byte[] asdu) ->
                frame.writeByte(CONTROL_BYTES + asdu.length)
                        .writeShortLE(send << 1)
                        .writeShortLE(received << 1)
                        .writeBytes(asdu);
            case Supervisory(int received) ->
                frame.writeByte(CONTROL_BYTES).writeShortLE(1).writeShortLE(received << 1);
            case Unnumbered function -> frame.writeByte(CONTROL_BYTES).writeIntLE(function.code);
        };
    }

    /** Cuts a stream into frames. Nothing after a malformed one can be trusted. */
    final class Decoder extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (in.readableBytes() < 2) {
                return;
            }
            int length = in.getUnsignedByte(in.readerIndex() + 1);
            if (in.getUnsignedByte(in.readerIndex()) != START || length < CONTROL_BYTES || length > MOST_LENGTH) {
                throw malformed(in);
            } else if (in.readableBytes() < 2 + length) {
                return;
            }
            int first = in.skipBytes(2).readUnsignedShortLE();
            int second = in.readUnsignedShortLE();
            byte[] asdu = new byte[length - CONTROL_BYTES];
            in.readBytes(asdu);
            if (first % 2 == 0 && second % 2 == 0 && asdu.length > 0) {
                out.add(new Information(first >> 1, second >> 1, asdu));
            } else if (first == 1 && second % 2 == 0 && asdu.length == 0) {
                out.add(new Supervisory(second >> 1));
            } else {
                out.add(Arrays.stream(Unnumbered.values())
                        .filter(function -> function.code == first && second == 0 && asdu.length == 0)
                        .findAny()
                        .orElseThrow(() -> malformed(in)));
            }
        }

        private static CorruptedFrameException malformed(ByteBuf rest) {
            rest.skipBytes(rest.readableBytes());
            return new CorruptedFrameException("it sent what is no frame of IEC 60870-5-104");
        }
    }
}
