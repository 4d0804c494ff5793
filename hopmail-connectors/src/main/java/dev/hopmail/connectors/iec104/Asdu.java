package dev.hopmail.connectors.iec104;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a numbered frame: objects of one type, sent for one cause.
 *
 * <pre>
 * type:1  sequence bit and count:1  test bit, negative bit and cause:1  originator:1  common address:2  (address:3 element)...
 * </pre>
 *
 * With the sequence bit, only the first object has an address, and the others follow on from it.
 */
record Asdu(int type, int cause, boolean negative, boolean test, int originator, int commonAddress, List<Item> items) {
    static final int END_OF_INITIALISATION = 70;
    static final int INTERROGATION = 100;
    static final byte WHOLE_STATION = 20;

    static final int PERIODIC = 1;
    static final int BACKGROUND = 2;
    static final int SPONTANEOUS = 3;
    static final int ACTIVATION = 6;
    static final int CONFIRMATION = 7;
    static final int DEACTIVATION = 8;
    static final int DEACTIVATED = 9;
    static final int TERMINATION = 10;
    static final int BY_REMOTE_COMMAND = 11;
    static final int INTERROGATED = 20;
    static final int UNKNOWN_TYPE = 44;
    static final int UNKNOWN_COMMON_ADDRESS = 46;
    static final int UNKNOWN_OBJECT = 47;

    /** The standard's types from there on, up to the private ones, report no point. */
    private static final int FIRST_COMMAND = 45;

    private static final int FIRST_PRIVATE = 128;
    private static final int HEADER_BYTES = 6;
    private static final int ADDRESS_BYTES = 3;

    /** An information object. */
    @SuppressWarnings("ArrayRecordComponent")
    record Item(int address, byte[] element) {}

    static Asdu of(int type, int cause, int commonAddress, int address, byte[] element) {
        return new Asdu(type, cause, false, false, 0, commonAddress, List.of(new Item(address, element)));
    }

    /** The same objects, as an answer. */
    Asdu mirror(int newCause, boolean refused) {
        return new Asdu(type, newCause, refused, test, originator, commonAddress, items);
    }

    /** Why the station has not accepted a request, or null if this is no such answer. */
    @Nullable
    String refusal() {
        if (cause >= UNKNOWN_TYPE && cause <= UNKNOWN_OBJECT) {
            return "it does not know that "
                    + List.of("type", "cause", "common address", "object address")
                            .get(cause - UNKNOWN_TYPE);
        }
        return cause == CONFIRMATION && negative ? "it gave a negative confirmation" : null;
    }

    byte[] encode() {
        ByteBuf out = Unpooled.buffer()
                .writeByte(type)
                .writeByte(items.size())
                .writeShortLE(cause | (negative ? 0x40 : 0) | (test ? 0x80 : 0) | originator << 8)
                .writeShortLE(commonAddress);
        items.forEach(item -> out.writeMediumLE(item.address()).writeBytes(item.element()));
        return Arrays.copyOf(out.array(), out.readableBytes());
    }

    /** Throws {@link IllegalArgumentException} for one that is malformed, or of a type that is not known here. */
    static Asdu decode(byte[] bytes) {
        if (bytes.length < HEADER_BYTES) {
            throw new IllegalArgumentException("a message of only " + bytes.length + " bytes");
        }
        ByteBuf in = Unpooled.wrappedBuffer(bytes);
        int type = in.readUnsignedByte();
        int structure = in.readUnsignedByte();
        int cause = in.readUnsignedShortLE();
        int commonAddress = in.readUnsignedShortLE();
        int count = structure & 0x7F;
        boolean sequence = structure > count;
        int elementBytes = elementBytes(type);
        if (count == 0 || in.readableBytes() != count * elementBytes + (sequence ? 1 : count) * ADDRESS_BYTES) {
            throw new IllegalArgumentException("a message of type " + type + " whose length does not fit its count");
        }
        List<Item> items = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int address = sequence && i > 0 ? items.getLast().address() + 1 : in.readUnsignedMediumLE();
            items.add(new Item(address, new byte[elementBytes]));
            in.readBytes(items.getLast().element());
        }
        return new Asdu(type, cause & 0x3F, (cause & 0x40) != 0, (cause & 0x80) != 0, cause >> 8, commonAddress, items);
    }

    /** Those of which a message that {@link #decode} refuses reports, or null if it is too malformed to tell. */
    static @Nullable List<Integer> reportedAddresses(byte[] bytes, int commonAddress) {
        if (bytes.length < HEADER_BYTES) {
            return null;
        }
        ByteBuf in = Unpooled.wrappedBuffer(bytes);
        int type = in.getUnsignedByte(0);
        int count = in.getByte(1) & 0x7F;
        boolean sequence = in.getByte(1) < 0;
        if ((type >= FIRST_COMMAND && type < FIRST_PRIVATE) || in.getUnsignedShortLE(4) != commonAddress) {
            return List.of();
        }
        int objectBytes = bytes.length - HEADER_BYTES;
        if (count == 0
                || ReportType.of(type) != null
                || objectBytes < (sequence ? 1 : count) * ADDRESS_BYTES
                || (!sequence && objectBytes % count != 0)) {
            return null;
        }
        return IntStream.range(0, count)
                .mapToObj(i -> sequence
                        ? in.getUnsignedMediumLE(HEADER_BYTES) + i
                        : in.getUnsignedMediumLE(HEADER_BYTES + i * objectBytes / count))
                .toList();
    }

    private static int elementBytes(int type) {
        ReportType report = ReportType.of(type);
        CommandType command = CommandType.of(type);
        if (report != null) {
            return report.bytes + (type == report.timedCode ? TimeTag.BYTES : 0);
        } else if (command != null) {
            return command.bytes + (type == command.timedCode ? TimeTag.BYTES : 0);
        } else if (type == INTERROGATION || type == END_OF_INITIALISATION) {
            return 1;
        }
        throw new IllegalArgumentException("a message of type " + type + ", which is not supported");
    }
}
