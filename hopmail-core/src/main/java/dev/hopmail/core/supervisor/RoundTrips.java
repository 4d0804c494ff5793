package dev.hopmail.core.supervisor;

import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The times of one server's pings to another, and what they say about the line. */
final class RoundTrips {
    private record Sample(long at, long nanos) {}

    // Above a busy machine's scheduling delays, which seldom hit every ping of a spell.
    private static final long MARGIN_NANOS = 20_000_000;
    private static final long SPELL_NANOS = 1_600_000_000;
    private static final long QUEUE_NANOS = 100_000_000;
    private static final long MEMORY_NANOS = 10_000_000_000L;
    private static final int LATELY = 5;

    final PacketLosses losses = new PacketLosses();
    private final ArrayDeque<Sample> recent = new ArrayDeque<>();
    private long usualNanos = Long.MAX_VALUE / 4;
    private @Nullable Long usualSince;
    private boolean delayed;
    private long delayedSince;
    private boolean waiting;
    private long waitingSince;
    private long fellowsBytes;

    /** The line's own delay is the least of the last few seconds, or of a spell of delay, unless load is {@code filling} it. */
    void sent(long now, boolean filling) {
        if (!waiting) {
            waiting = true;
            waitingSince = now;
        }
        while (!recent.isEmpty() && now - recent.element().at > MEMORY_NANOS) {
            recent.remove();
        }
        // Silence is for elections to judge.
        delayed &= !recent.isEmpty();
        if (!filling) {
            if (slow()) {
                usualSince = delayedSince;
            }
            usualNanos = recent.stream()
                    .filter(sample -> usualSince == null || sample.at - usualSince >= 0)
                    .mapToLong(Sample::nanos)
                    .min()
                    .orElse(usualNanos);
        }
    }

    /** {@code stallNanos} is this server's worst of late. */
    void answered(RosterFrame.Pong pong, long stallNanos, long now) {
        long nanos = now - pong.sentAt();
        fellowsBytes = pong.trafficBytes();
        recent.add(new Sample(now, nanos));
        waiting = false;
        usualNanos = Math.min(usualNanos, nanos);
        losses.answered(nanos - usualNanos, Math.max(stallNanos, pong.stallNanos()), pong.losses(), now);
        delayedSince = delayed ? delayedSince : now;
        delayed = muchLonger(nanos);
    }

    /** As {@link RosterFrame.Pong#trafficBytes}. */
    long fellowsBytes() {
        return fellowsBytes;
    }

    long usualNanos() {
        return usualNanos;
    }

    /** The median of the last few answers. */
    OptionalLong latelyNanos() {
        long[] last = lastSorted(LATELY);
        return last.length == 0 ? OptionalLong.empty() : OptionalLong.of(last[last.length / 2]);
    }

    /** Whether a round trip is longer than ordinary load makes it on this line. */
    boolean muchLonger(long nanos) {
        return nanos > 2 * usualNanos + MARGIN_NANOS;
    }

    private long[] lastSorted(int count) {
        return recent.reversed().stream()
                .limit(count)
                .mapToLong(Sample::nanos)
                .sorted()
                .toArray();
    }

    boolean delayed() {
        return delayed;
    }

    /** Answers that a pause held up come all at once, and make no spell. */
    private boolean slow() {
        return delayed && recent.getLast().at - delayedSince >= SPELL_NANOS;
    }

    /** Whether the spell's delay has been a queue's, which varies, and not a longer line's. */
    boolean queued() {
        LongSummaryStatistics spell = recent.stream()
                .filter(sample -> sample.at - delayedSince >= 0)
                .mapToLong(Sample::nanos)
                .summaryStatistics();
        return slow() && spell.getMax() - spell.getMin() > MARGIN_NANOS;
    }

    /** Measured against the last few seconds, since a line that has grown longer holds no queue. */
    boolean congested(long now) {
        if (recent.isEmpty()) {
            return false;
        }
        long least = recent.stream().mapToLong(Sample::nanos).min().orElseThrow();
        return Math.max(recent.getLast().nanos, waiting ? now - waitingSince : 0) > least + QUEUE_NANOS;
    }
}
