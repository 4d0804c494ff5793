package dev.hopmail.bench.agent;

import dev.hopmail.core.codec.Out;

/** One thread's buffers, so that the bench's own garbage is not counted as Hopmail's. A turn copies what it is given. */
final class Scratch {
    private static final int MOST_KEPT_BYTES = 2 << 10;
    private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);

    final Out note = new Out(64);
    final StringBuilder name = new StringBuilder();
    private final byte[][] byLength = new byte[MOST_KEPT_BYTES][];

    static Scratch ofThisThread() {
        return OF_THREAD.get();
    }

    /** An array with any contents, which is the caller's until it next asks for that length. */
    byte[] bytes(int length) {
        if (length >= MOST_KEPT_BYTES) {
            return new byte[length];
        }
        if (byLength[length] == null) {
            byLength[length] = new byte[length];
        }
        return byLength[length];
    }

    byte[] copy(byte[] source, int from, int length) {
        byte[] copy = bytes(length);
        System.arraycopy(source, from, copy, 0, length);
        return copy;
    }
}
