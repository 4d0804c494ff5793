package dev.hopmail.core.group;

/**
 * How often a leader cuts a batch, and how often it reads its links. A message waits for two cuts, but for five or six
 * reads, so reads are spaced out only as far as there are frames to share each one. See journal/leader-pace.md.
 */
final class BatchPace {
    /** With this many records to a batch, a leader reads only once for each. */
    private static final double FULL_PACE_RECORDS = 24;

    /** An entry costs each member wake-ups and a sync however little it holds, so past this many that wait they come less often. */
    private static final int USUAL_UNCOMMITTED = 4;

    private static final int MOST_SLOWING = 3;
    private static final double SMOOTHING = 1 / 16.0;

    private final long batchNanos;
    private double usualRecords;
    private long readNanos;
    private long cutAt;

    BatchPace(int batchMicros) {
        batchNanos = batchMicros * 1_000L;
    }

    /** As {@code Node.paceNanos}. */
    long readNanos() {
        return readNanos;
    }

    /** Not positive if a batch may be cut now. */
    long untilCut(long now, int uncommitted, long gatherNanos, long tickNanos) {
        long gap = batchNanos
                * Math.clamp(uncommitted, USUAL_UNCOMMITTED, MOST_SLOWING * USUAL_UNCOMMITTED)
                / USUAL_UNCOMMITTED;
        // Half a read early, so that a paced burst never finds itself just too soon.
        return cutAt + Math.max(gap, gatherNanos / 2) - Math.max(readNanos, tickNanos) / 2 - now;
    }

    void cut(long now, int records) {
        double inOneBatch = (double) records * batchNanos / Math.max(1, Math.max(batchNanos, now - cutAt));
        usualRecords += SMOOTHING * (inOneBatch - usualRecords);
        readNanos = (long) (batchNanos * Math.min(1, usualRecords / FULL_PACE_RECORDS));
        cutAt = now;
    }
}
