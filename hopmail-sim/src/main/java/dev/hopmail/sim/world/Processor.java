package dev.hopmail.sim.world;

import dev.hopmail.core.node.Frame;
import dev.hopmail.core.route.RouteFrame;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** One node's core: the time that its work takes, and what has arrived on each link and waits to be read. */
final class Processor {
    /** As an event loop does, so that a flooded link starves neither timers nor other links. */
    private static final long READ_NANOS_PER_LINK = 10 * World.MILLI;

    private record Arrival(long bytes, Runnable read) {}

    private final Map<SimLink, Queue<Arrival>> unread = new LinkedHashMap<>();
    private Capacity capacity;
    private long spentNanos;
    private long unreadBytes;

    Processor(Capacity capacity) {
        this.capacity = capacity;
    }

    void limit(Capacity next) {
        capacity = next;
    }

    /** Answers that share a frame cost as much as they would apart, since each is still settled by itself. */
    void charge(Frame frame, int frameBytes) {
        int others = frame instanceof RouteFrame.Saved saved ? saved.rounds().size() - 1 : 0;
        spentNanos += capacity.nanosFor(frameBytes) + others * capacity.nanosFor(0);
    }

    void chargePacket() {
        spentNanos += capacity.packetNanos();
    }

    /** In this burst so far. */
    long spentNanos() {
        return spentNanos;
    }

    /** The time spent since the last call. */
    long takeSpentNanos() {
        long spent = spentNanos;
        spentNanos = 0;
        return spent;
    }

    /** Whether arrivals must wait their turn. */
    boolean queues() {
        return !capacity.equals(Capacity.UNLIMITED) || hasUnread();
    }

    void add(SimLink link, long bytes, Runnable read) {
        unread.computeIfAbsent(link, _ -> new ArrayDeque<>()).add(new Arrival(bytes, read));
        unreadBytes += bytes;
    }

    /** Reads a while from each link. */
    void read() {
        for (Queue<Arrival> arrivals : List.copyOf(unread.values())) {
            for (long until = spentNanos + READ_NANOS_PER_LINK; spentNanos < until && !arrivals.isEmpty(); ) {
                Arrival next = arrivals.remove();
                unreadBytes -= next.bytes;
                chargePacket();
                next.read.run();
            }
        }
        unread.values().removeIf(Queue::isEmpty);
    }

    boolean hasUnread() {
        return !unread.isEmpty();
    }

    long unreadBytes() {
        return unreadBytes;
    }
}
