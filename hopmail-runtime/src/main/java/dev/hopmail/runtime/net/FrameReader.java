package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a byte stream into frames: a big-endian 32-bit length, then that many bytes. An empty frame is a heartbeat and
 * is skipped. The buffer grows with what has arrived, never with what a length announces.
 */
final class FrameReader {
    static final int HEADER_BYTES = 4;

    private static final int SMALL_BYTES = 1 << 10;

    private byte[] buffer = new byte[SMALL_BYTES];
    private int start;
    private int end;
    private int peak;

    void append(ByteBuf bytes) {
        int length = bytes.readableBytes();
        int held = end - start;
        if (held == 0 || length > buffer.length - end) {
            byte[] target = held + length > buffer.length ? new byte[(held + length) * 3 / 2] : buffer;
            System.arraycopy(buffer, start, target, 0, held);
            buffer = target;
            start = 0;
            end = held;
        }
        bytes.getBytes(bytes.readerIndex(), buffer, end, length);
        end += length;
        peak = Math.max(peak, held + length);
    }

    /** The next whole frame, valid until the next append, or null if there is none yet. */
    @Nullable
    In next(int maxBytes) {
        while (end - start >= HEADER_BYTES) {
            int length = (buffer[start] << 24)
                    | (buffer[start + 1] & 0xFF) << 16
                    | (buffer[start + 2] & 0xFF) << 8
                    | (buffer[start + 3] & 0xFF);
            if (length < 0 || length > maxBytes) {
                throw new MalformedException(
                        "a frame of " + Integer.toUnsignedString(length) + " bytes is over the limit of " + maxBytes);
            }
            if (end - start - HEADER_BYTES < length) {
                return null;
            }
            start += HEADER_BYTES + length;
            if (length > 0) {
                return new In(buffer, start - length, length);
            }
        }
        return null;
    }

    /** Decodes the next value. Whatever is wrong with it comes out as a {@link MalformedException}. */
    static <T> T read(Codec<T> codec, In in) {
        try {
            return codec.read(in);
        } catch (IllegalArgumentException | StackOverflowError e) {
            // A record's constructor refused its values, or the nesting has no end.
            throw new MalformedException(e.toString());
        }
    }

    /** As {@link #read}, for a value that must fill its frame. */
    static <T> T decode(Codec<T> codec, In frame) {
        T value = read(codec, frame);
        if (frame.hasMore()) {
            throw new MalformedException(
                    "bytes are left over after " + value.getClass().getSimpleName());
        }
        return value;
    }

    /** Gives back memory that has not been needed since the last call. */
    void trim() {
        if (buffer.length > SMALL_BYTES + 4L * Math.max(peak, end - start)) {
            buffer = Arrays.copyOfRange(buffer, start, start + Math.max(SMALL_BYTES + peak, end - start));
            end -= start;
            start = 0;
        }
        peak = 0;
    }
}
