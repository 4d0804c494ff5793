package dev.hopmail.bench.agent;

/** One thread's buffers, so that the bench's own garbage is not counted as Hopmail's. A turn copies what it is given. */
final class Scratch {
    private static final int MOST_KEPT_BYTES = 2 << 10;
    private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);
    // Without the optimising compiler, a ThreadLocal calls into the JVM. A race only costs another lookup.
    private static Scratch latest = OF_THREAD.get();

    final Note note = new Note();
    final Control control = new Control(new byte[Control.BYTES]);
    final KeyedRandom luck = new KeyedRandom(0);
    final KeyedRandom filler = new KeyedRandom(0);
    final StringBuilder name = new StringBuilder();
    private final byte[][] byLength = new byte[MOST_KEPT_BYTES][];

    private final Thread owner = Thread.currentThread();

    @SuppressWarnings("ReferenceEquality") // The very same thread.
    static Scratch ofThisThread() {
        Scratch scratch = latest;
        if (scratch.owner != Thread.currentThread()) {
            scratch = OF_THREAD.get();
            latest = scratch;
        }
        return scratch;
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
