package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Gathers the frames that a link sends in one burst, in the form that {@link FrameReader} reads. */
final class FrameWriter {
    private static final int SMALL_BYTES = 1 << 10;
    private static final byte[] EMPTY_HEADER = new byte[FrameReader.HEADER_BYTES];

    // A big burst moves into pooled pieces. One array of its size would be copied as it grew, into untouched memory.
    private static final int PIECE_BYTES = 128 << 10;

    private final ArrayDeque<ByteBuf> pieces = new ArrayDeque<>(1);
    private Out out = new Out(SMALL_BYTES);
    private long pieceBytes;
    private int peak;

    /** Returns the frame's length. */
    <T> int add(Codec<T> codec, T value) {
        int header = out.size();
        addHeartbeat();
        codec.write(out, value);
        int length = out.size() - header - FrameReader.HEADER_BYTES;
        byte[] bytes = out.array();
        bytes[header] = (byte) (length >>> 24);
        bytes[header + 1] = (byte) (length >>> 16);
        bytes[header + 2] = (byte) (length >>> 8);
        bytes[header + 3] = (byte) length;
        if (out.size() >= PIECE_BYTES) {
            cut();
        }
        return length;
    }

    void addHeartbeat() {
        out.writeRaw(EMPTY_HEADER, 0, EMPTY_HEADER.length);
    }

    long size() {
        return pieceBytes + out.size();
    }

    private void cut() {
        for (int at = 0; at < out.size(); at += 2 * PIECE_BYTES) {
            int length = Math.min(2 * PIECE_BYTES, out.size() - at);
            pieces.add(ByteBufAllocator.DEFAULT.directBuffer(length).writeBytes(out.array(), at, length));
        }
        pieceBytes += out.size();
        peak = Math.max(peak, out.size());
        out.clear();
    }

    /** Hands over all that has been added, in order, and as one buffer unless there is much of it. */
    void drainTo(Consumer<ByteBuf> taker) {
        cut();
        pieceBytes = 0;
        for (ByteBuf piece = pieces.poll(); piece != null; piece = pieces.poll()) {
            taker.accept(piece);
        }
    }

    /** Gives back memory that has not been needed since the last call. */
    void trim() {
        if (out.size() == 0 && out.array().length > SMALL_BYTES + 4L * peak) {
            out = new Out(SMALL_BYTES + peak);
        }
        peak = 0;
    }

    /** Hands over one frame by itself. */
    static <T> void single(Codec<T> codec, T value, Consumer<ByteBuf> taker) {
        FrameWriter writer = new FrameWriter();
        writer.add(codec, value);
        writer.drainTo(taker);
    }
}
