package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** Gathers the frames that a link sends in one burst, in the form that {@link FrameReader} reads. */
final class FrameWriter {
    private static final int SMALL_BYTES = 1 << 10;
    private static final byte[] EMPTY_HEADER = new byte[FrameReader.HEADER_BYTES];

    private Out out = new Out(SMALL_BYTES);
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
        return length;
    }

    void addHeartbeat() {
        out.writeRaw(EMPTY_HEADER, 0, EMPTY_HEADER.length);
    }

    int size() {
        return out.size();
    }

    ByteBuf take(ByteBufAllocator allocator) {
        ByteBuf bytes = allocator.directBuffer(out.size()).writeBytes(out.array(), 0, out.size());
        peak = Math.max(peak, out.size());
        out.clear();
        return bytes;
    }

    /** Gives back memory that has not been needed since the last call. */
    void trim() {
        if (out.size() == 0 && out.array().length > SMALL_BYTES + 4L * peak) {
            out = new Out(SMALL_BYTES + peak);
        }
        peak = 0;
    }

    /** One frame, by itself. */
    static <T> ByteBuf single(Codec<T> codec, T value, ByteBufAllocator allocator) {
        FrameWriter writer = new FrameWriter();
        writer.add(codec, value);
        return writer.take(allocator);
    }
}
