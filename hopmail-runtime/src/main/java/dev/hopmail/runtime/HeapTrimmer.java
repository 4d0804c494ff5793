package dev.hopmail.runtime;

import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a small host's heap near what it needs. The serial collector grows its old generation rather than collect it, so
 * the agents that have left would pile up until the heap's limit.
 */
public final class HeapTrimmer {
    private static final long LEAST_BYTES = 48 << 20;
    private static final int GROWTH = 3;
    private static final long LOOK_NANOS = 2_000_000_000;

    private HeapTrimmer() {}

    /** Does nothing unless the JVM's profile asks for it. */
    public static void start() {
        if (Boolean.getBoolean("hopmail.trimHeap")) {
            Thread.ofPlatform().daemon().name("heap-trimmer").start(HeapTrimmer::run);
        }
    }

    private static void run() {
        for (long limit = LEAST_BYTES; ; LockSupport.parkNanos(LOOK_NANOS)) {
            if (usedBytes() > limit) {
                System.gc();
                limit = Math.max(LEAST_BYTES, GROWTH * usedBytes());
            }
        }
    }

    private static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
