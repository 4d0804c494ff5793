package dev.hopmail.core.flow;

/**
 * The window of one source of new load: a host's timers, or a client's writes to one group. It follows the time that
 * they take to be applied, so an overload waits at its source, and the queues behind it stay short. Sources that share a
 * depot, processors or lines see the same delay, so the one whose work is oldest allows most, and yields last. See
 * journal/sharing-overload.md.
 */
public final class LoadWindow {
    private static final long TARGET_NANOS = 18_000_000;
    private static final long TARGET_NANOS_PER_DOUBLING = 3_000_000;
    private static final double LATE_MICROS = 1_000_000;
    // Sources' delays differ by about this much. So when capacity falls under a usual load, a gentler slope would leave
    // the whole shortfall to a few of them. See journal/storm.md.
    private static final long SHORTFALL_NANOS_PER_DOUBLING = 10_000_000;
    private static final double SHORTFALL_LATE_MICROS = 50_000;
    private static final double GAIN = 0.2;
    // A depot that takes longer than this over little work is slow itself.
    private static final long MOST_JITTER_NANOS = 100_000_000;

    private final DelayWindow window;

    public LoadWindow(long restingSize, long now) {
        window = new DelayWindow(TARGET_NANOS, restingSize, now).dampedTo(GAIN);
    }

    public long size() {
        return window.size();
    }

    /** Notes how much is outstanding. */
    public void used(long amount) {
        window.used(amount);
    }

    /** Notes work that the source has begun, in the window or not. */
    public void begun(long amount) {
        window.begun(amount);
    }

    /**
     * Notes one round trip.
     *
     * @param underWay all that the source has yet to see applied, in the window or not
     * @param busy the source has enough under way to have caused a delay
     * @param lateMicros how long its work has been waiting for room
     */
    public void answeredAfter(long delayNanos, long underWay, boolean busy, long lateMicros) {
        window.underWay(underWay);
        if (busy || lateMicros > 0 || delayNanos > MOST_JITTER_NANOS) {
            window.sample(delayNanos);
        } else {
            window.sampleUnloaded(delayNanos);
        }
        double extra = TARGET_NANOS_PER_DOUBLING * doublings(lateMicros, LATE_MICROS);
        if (!window.surging()) {
            extra += SHORTFALL_NANOS_PER_DOUBLING * doublings(lateMicros, SHORTFALL_LATE_MICROS);
        }
        window.setTarget(TARGET_NANOS + (long) extra);
    }

    private static double doublings(long lateMicros, double fromMicros) {
        return lateMicros > 0 ? Math.log1p(lateMicros / fromMicros) / Math.log(2) : 0;
    }

    /** As {@link DelayWindow#review}. */
    public void review(long now, long least, long most) {
        window.review(now, least, most);
    }

    public void restart() {
        window.restart();
    }

    public boolean shrankWithin(long nanos, long now) {
        return window.shrankWithin(nanos, now);
    }
}
