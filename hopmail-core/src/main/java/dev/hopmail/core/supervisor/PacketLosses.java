package dev.hopmail.core.supervisor;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The packets that one line has lost. A stream sends a lost ping again, so it shows as one late answer between quick ones,
 * while neither end was stalled.
 */
final class PacketLosses {
    /** About the least time after which TCP sends again. */
    static final long REPEAT_NANOS = 200_000_000;

    private static final long LATE_NANOS = REPEAT_NANOS / 2;
    private static final long QUICK_NANOS = 20_000_000;
    // Over twice as long, a line that loses one packet in a hundred would usually count as lossy.
    private static final long LATELY_NANOS = 5_000_000_000L;
    private static final long MEMORY_NANOS = 60_000_000_000L;

    private final ArrayDeque<Long> times = new ArrayDeque<>();
    private int lateAnswers;
    private long worstNanos;
    private boolean stalled;
    private int fellowsCount;
    /** When either end last knew of a recent loss. */
    private @Nullable Long lossyAt;

    /** {@code excessNanos} is how much longer than usual the answer took, and {@code stallNanos} either end's worst of late. */
    void answered(long excessNanos, long stallNanos, int fellowsLately, long now) {
        fellowsCount = fellowsLately;
        times.removeIf(at -> now - at > LATELY_NANOS);
        if (lately(now) > 0) {
            lossyAt = now;
        }
        stalled |= stallNanos > LATE_NANOS / 2;
        if (excessNanos > QUICK_NANOS) {
            lateAnswers++;
            worstNanos = Math.max(worstNanos, excessNanos);
            return;
        }
        // A longer run of late answers was a queue.
        if (worstNanos > LATE_NANOS && lateAnswers <= 2 && !stalled) {
            times.add(now);
        }
        lateAnswers = 0;
        worstNanos = 0;
        stalled = false;
    }

    /** Of this server's own pings, in the last few seconds. */
    int ownLately(long now) {
        return (int) times.stream().filter(at -> now - at <= LATELY_NANOS).count();
    }

    /** Of both ends' pings. */
    int lately(long now) {
        return ownLately(now) + fellowsCount;
    }

    /** By one end's pings alone, a line that loses a packet in a hundred would too often seem sound for a minute. */
    boolean any(long now) {
        return lossyAt != null && now - lossyAt <= MEMORY_NANOS;
    }
}
