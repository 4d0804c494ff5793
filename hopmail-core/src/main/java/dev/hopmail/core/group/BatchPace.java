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

    /** From this many in a batch's time, it cuts at every second read. Hosts answer between the two: see journal/two-beats.md. */
    private static final double TWO_BEAT_RECORDS = 32;

    private static final int MOST_SLOWING = 3;
    private static final double SMOOTHING = 1 / 16.0;

    private final long leastBatchNanos;
    private long batchNanos;
    private double usualRecords;
    private long readNanos;
    private long cutAt;
    private long burstsSinceCut;
    private boolean hostsMayWait;

    BatchPace(int batchMicros) {
        leastBatchNanos = batchMicros * 1_000L;
        batchNanos = leastBatchNanos;
    }

    /** As {@code Node.paceNanos}. */
    long readNanos() {
        return readNanos;
    }

    private boolean twoBeats() {
        return usualRecords >= TWO_BEAT_RECORDS;
    }

    /** Precedes each burst's {@link #cut}, if it has one. */
    void burst() {
        burstsSinceCut++;
        hostsMayWait = false;
    }

    /** As {@code Node.hostsMayWait}. */
    boolean hostsMayWait() {
        return hostsMayWait;
    }

    /** Not positive if a batch may be cut now. {@code gatherNanos} is as {@link Gathering#batchNanos}. */
    long untilCut(long now, int uncommitted, long gatherNanos, long tickNanos) {
        batchNanos = Math.max(leastBatchNanos, gatherNanos);
        int beats = twoBeats() ? 2 : 1;
        long gap = batchNanos
                * Math.clamp(uncommitted, beats * USUAL_UNCOMMITTED, MOST_SLOWING * USUAL_UNCOMMITTED)
                / USUAL_UNCOMMITTED;
        // Half a read early, so that a paced burst never finds itself just too soon.
        return cutAt + gap - Math.max(readNanos, tickNanos) / 2 - now;
    }

    void cut(long now, int records) {
        double inOneBatch = (double) records * batchNanos / Math.max(1, Math.max(batchNanos, now - cutAt));
        usualRecords += SMOOTHING * (inOneBatch - usualRecords);
        readNanos = (long) (batchNanos * Math.min(1, usualRecords / FULL_PACE_RECORDS));
        cutAt = now;
        // Bursts that are so long that each one cuts leave none to wait for.
        hostsMayWait = twoBeats() && burstsSinceCut > 1;
        burstsSinceCut = 0;
    }
}
