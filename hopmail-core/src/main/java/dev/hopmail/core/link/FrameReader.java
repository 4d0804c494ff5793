package dev.hopmail.core.link;

import static dev.hopmail.core.link.Wire.HEADER_BYTES;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Frame;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a link's bytes back into frames. Its buffers grow with what has arrived, never with what a length announces.
 * Whatever is wrong with the bytes comes out as a {@link MalformedException}.
 */
public final class FrameReader {
    private final ByteQueue records = new ByteQueue();
    private final ByteQueue fragments = new ByteQueue();
    private int lastBytes;
    private boolean sawFragment;
    private boolean sawReceipt;

    public void append(byte[] bytes) {
        records.tail().writeRaw(bytes, 0, bytes.length);
    }

    /** Adds bytes that {@code source} copies into the array that it is given, at the offset that it is given. */
    public void append(int length, ObjIntConsumer<byte[]> source) {
        Out out = records.tail();
        out.resize(out.size() + length);
        source.accept(out.array(), out.size() - length);
    }

    /** What comes before the records: one value behind a length of 32 bits. Null if it is not all here yet. */
    public <T> @Nullable T greeting(Codec<T> codec, int mostBytes) {
        return nextWithLength(records, codec, mostBytes);
    }

    /** Null if no whole frame is here. One that is too large is refused by its first fragment. */
    public @Nullable Frame next(int mostBytes) {
        while (records.size() >= HEADER_BYTES) {
            int header = Wire.header(records.array(), records.start());
            int length = header & ~Wire.FRAGMENT_FLAG;
            if (records.size() < HEADER_BYTES + length) {
                return null;
            }
            int from = records.start() + HEADER_BYTES;
            records.skip(HEADER_BYTES + length);
            if (header == Wire.FRAGMENT_FLAG) {
                sawReceipt = true;
            } else if (header != length) {
                fragments.tail().writeRaw(records.array(), from, length);
                Frame whole = nextWithLength(fragments, Wire.FRAMES, mostBytes);
                sawFragment = whole == null;
                if (whole != null && fragments.size() > 0) {
                    throw new MalformedException("a fragment goes on past its frame");
                } else if (whole != null) {
                    return whole;
                }
            } else if (length > 0) {
                return decode(Wire.FRAMES, records.array(), from, length);
            }
        }
        return null;
    }

    private <T> @Nullable T nextWithLength(ByteQueue queue, Codec<T> codec, int mostBytes) {
        if (queue.size() < Integer.BYTES) {
            return null;
        }
        int length = Wire.length(queue.array(), queue.start());
        if (length < 0 || length > mostBytes) {
            throw new MalformedException(
                    "a frame of " + Integer.toUnsignedString(length) + " bytes is over the limit of " + mostBytes);
        }
        if (queue.size() - Integer.BYTES < length) {
            return null;
        }
        queue.skip(Integer.BYTES + length);
        return decode(codec, queue.array(), queue.start() - length, length);
    }

    private <T> T decode(Codec<T> codec, byte[] bytes, int from, int length) {
        lastBytes = length;
        In in = new In(bytes, from, length);
        T value;
        try {
            value = codec.read(in);
        } catch (IllegalArgumentException | StackOverflowError e) {
            // A record's constructor refused its values, or the nesting has no end.
            throw new MalformedException(e.toString());
        }
        if (in.hasMore()) {
            throw new MalformedException(
                    "bytes are left over after " + value.getClass().getSimpleName());
        }
        return value;
    }

    /** The encoded length of the last frame. */
    int lastBytes() {
        return lastBytes;
    }

    /** Whether an unfinished frame has grown since the last call. */
    boolean takeProgress() {
        boolean saw = sawFragment;
        sawFragment = false;
        return saw;
    }

    /** Whether the peer has said, since the last call, that it is getting fragments. */
    boolean takeReceipt() {
        boolean saw = sawReceipt;
        sawReceipt = false;
        return saw;
    }

    /** Gives back memory that has not been needed since the last call. */
    public void trim() {
        records.trim();
        fragments.trim();
    }
}
