package dev.hopmail.bench.check;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Adds up the stages of timed messages. They are filed in bands of latency, because no percentile is known until every
 * machine's results have been merged.
 */
public final class StageTimes {
    private static final int BANDS_A_DOUBLING = 8;
    private static final int BANDS = 32 * BANDS_A_DOUBLING;
    private static final int STAGES = Stage.values().length;

    private StageTimes() {}

    /** The microseconds of each {@link Stage}. Clocks' errors can make one negative, but they add up to the latency. */
    static long[] split(long due, Stamp sent, Stamp applied) {
        long senderReady = Math.max(due, Math.min(sent.arrived(), sent.ran()));
        long receiverReady = Math.max(sent.committed(), Math.min(applied.arrived(), applied.ran()));
        long[] ends = {senderReady, sent.ran(), sent.committed(), receiverReady, applied.ran(), applied.committed()};
        long[] micros = new long[STAGES];
        Arrays.setAll(micros, stage -> ends[stage] - (stage == 0 ? due : ends[stage - 1]));
        return micros;
    }

    static void add(CheckResults tally, int window, long[] micros) {
        double doublings = Math.log((double) Math.max(1, Arrays.stream(micros).sum())) / Math.log(2);
        int band = window * BANDS + Math.min(BANDS - 1, (int) (doublings * BANDS_A_DOUBLING));
        tally.add(Figure.TIMED_MESSAGES, band, 1);
        for (int stage = 0; stage < STAGES; stage++) {
            tally.add(Figure.STAGE_TIME, band * STAGES + stage, micros[stage]);
        }
    }

    /** The mean microseconds of each stage, for the window's timed messages between two percentiles. NaN if it has none. */
    public static double[] means(CheckResults tally, int window, double fromPercent, double toPercent) {
        long total = IntStream.range(window * BANDS, (window + 1) * BANDS)
                .mapToLong(band -> tally.sum(Figure.TIMED_MESSAGES, band))
                .sum();
        double from = total * fromPercent / 100;
        double to = total * toPercent / 100;
        double[] sums = new double[STAGES];
        long below = 0;
        for (int band = window * BANDS; band < (window + 1) * BANDS; band++) {
            long count = tally.sum(Figure.TIMED_MESSAGES, band);
            double within = Math.min(to, (double) (below + count)) - Math.max(from, (double) below);
            for (int stage = 0; stage < STAGES && within > 0; stage++) {
                sums[stage] += tally.sum(Figure.STAGE_TIME, band * STAGES + stage) * within / count;
            }
            below += count;
        }
        return Arrays.stream(sums).map(sum -> sum / (to - from)).toArray();
    }
}
