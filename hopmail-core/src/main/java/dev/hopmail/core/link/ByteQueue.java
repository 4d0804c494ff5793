package dev.hopmail.core.link;

import dev.hopmail.core.codec.Out;

/** Bytes that are added at one end and taken from the other, always in one array. */
final class ByteQueue {
    private static final int SMALL_BYTES = 1 << 10;
    private static final int HUGE_BYTES = 8 << 20;

    private Out out = new Out(0);
    private int start;
    private int peak;

    /** Where to add bytes. It may move those that are here. */
    Out tail() {
        if (start > 0 && start >= size()) {
            int size = size();
            System.arraycopy(out.array(), start, out.array(), 0, size);
            out.resize(size);
            start = 0;
        }
        return out;
    }

    int size() {
        return out.size() - start;
    }

    byte[] array() {
        return out.array();
    }

    /** The head's place in {@link #array}. */
    int start() {
        return start;
    }

    /** What is skipped can still be read until the next call of {@link #tail}. */
    void skip(int bytes) {
        peak = Math.max(peak, size());
        start += bytes;
    }

    /** Gives back memory that has not been needed since the last call. */
    void trim() {
        int needed = Math.max(peak, size());
        if (out.array().length > SMALL_BYTES + 4L * needed) {
            shrink(needed);
        }
        peak = 0;
    }

    /** Gives back at once what a huge frame has left, or each of a server's links could keep that much. Says whether it did. */
    boolean shed() {
        boolean huge = out.array().length > HUGE_BYTES && size() < HUGE_BYTES / 8;
        if (huge) {
            shrink(size());
        }
        return huge;
    }

    void shrink(int capacity) {
        Out smaller = new Out(capacity);
        smaller.writeRaw(out.array(), start, size());
        out = smaller;
        start = 0;
    }
}
