package dev.hopmail.core.group;

/**
 * How many times their usual length a leader's gaps are. Packets are much of its work, so it steers its thread's load by
 * them: spare time buys shorter waits, and a full thread stretches them, since mail would otherwise wait for seconds. See
 * journal/stretched-gaps.md and journal/shrinking-gaps.md.
 */
final class GapScale {
    /** Of its thread's time. Past this, a leader's hosts soon hold their timers back. */
    private static final double FULL = 0.85;

    /** The shorter its gaps, the more time it keeps in hand: 10% more at a half, and 17% at a third. */
    private static final double RESERVE = 0.15;

    /** Twice the gaps take at most a fifth off the load, so no step overshoots. */
    private static final double GAIN = 2.2;

    /** At each review. A full thread undoes in half a second what takes eleven. */
    private static final double MOST_SHORTENING = 0.98;

    private double times = 1;

    double times() {
        return times;
    }

    /** {@code busy} is the share of the thread's time that was taken since the last review. */
    void review(double busy, double least, double most) {
        double aim = FULL + RESERVE * Math.log(Math.min(1, times));
        double step = Math.exp(GAIN * (Math.min(1, busy) - aim));
        times = Math.clamp(times * Math.max(MOST_SHORTENING, step), least, most);
    }
}
