package dev.hopmail.sim.world;

import java.util.PriorityQueue;

/** A machine's connection to the network, which all its links share. */
final class AccessLine {
    // TLS's, TCP's and IP's.
    private static final int HEADER_BYTES = 74;

    /** In bits a second, each way. The least of them holds. */
    final PriorityQueue<Long> limits = new PriorityQueue<>(1);

    private long outwardFreeAt;
    private long inwardFreeAt;

    /** Queues a packet, and returns the time at which its last bit has passed. */
    long send(long now, int bytes) {
        outwardFreeAt = Math.max(outwardFreeAt, now) + nanosFor(bytes);
        return outwardFreeAt;
    }

    /** As {@link #send}, in the other direction. */
    long receive(long now, int bytes) {
        inwardFreeAt = Math.max(inwardFreeAt, now) + nanosFor(bytes);
        return inwardFreeAt;
    }

    private long nanosFor(int bytes) {
        return limits.isEmpty() ? 0 : 8L * (bytes + HEADER_BYTES) * World.SECOND / limits.element();
    }
}
