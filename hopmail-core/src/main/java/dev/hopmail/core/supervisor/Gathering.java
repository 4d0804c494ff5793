package dev.hopmail.core.supervisor;

import java.util.Collection;

/**
 * How long a server's small frames should wait to share a packet. Where packets queue in the network, a wait about as
 * long as the queue's shortens it by as much, and keeps it from growing without bound. See journal/packets.md.
 */
final class Gathering {
    /** An idle virtual network varies by this much. Twice the excess gave a shorter tail than the excess alone. */
    private static final long USUAL_SPREAD_NANOS = 1_500_000;
    /** Twice this and a round trip must stay within the time that early delivery waits for a turn. */
    private static final long MOST_NANOS = 8_000_000;
    /** With less in its logs each second, a server's packets are too few to be the queue, or to find company. */
    private static final long LEAST_LOG_BYTES = 1 << 20;

    private long nanos;

    /** Takes the middle line, since a queue on one line alone is the other server's. Called at each beat. */
    long review(Collection<RoundTrips> lines, long logBytesPerSecond) {
        long[] spreads =
                lines.stream().mapToLong(RoundTrips::spreadNanos).sorted().toArray();
        long wanted = spreads.length == 0 || logBytesPerSecond < LEAST_LOG_BYTES
                ? 0
                : Math.clamp(2 * (spreads[(spreads.length - 1) / 2] - USUAL_SPREAD_NANOS), 0, MOST_NANOS);
        nanos += Math.floorDiv(wanted - nanos, 4);
        // In steps, so that what is left of a past queue sets no timers.
        return nanos - nanos % 250_000;
    }
}
