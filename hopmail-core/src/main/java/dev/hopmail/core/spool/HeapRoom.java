package dev.hopmail.core.spool;

import java.util.ArrayDeque;
import java.util.Queue;

/** Bounds what all of a spool's queues have read from its disk. They take turns at it. */
final class HeapRoom {
    /** Of the files' bytes. Small events take a few times as much once they are decoded. */
    static final long MOST_BYTES = 4 << 20;

    private record Waiter(long bytes, Runnable task) {}

    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private long taken;
    private boolean admitting;

    /** Runs that task once there is room, which it must give back. */
    void take(long bytes, Runnable task) {
        waiting.add(new Waiter(bytes, task));
        giveBack(0);
    }

    void giveBack(long bytes) {
        taken -= bytes;
        if (admitting) {
            return;
        }
        admitting = true;
        while (!waiting.isEmpty() && taken < MOST_BYTES) {
            Waiter next = waiting.remove();
            taken += next.bytes();
            next.task().run();
        }
        admitting = false;
    }

    boolean isWanted() {
        return !waiting.isEmpty();
    }
}
