package dev.hopmail.core.host;

import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.uplink.HostFrame;

/**
 * Tells a leader how far it may shorten the gaps between this host's packets. That is no further than the host takes to
 * answer, so a slow line or a full machine gets no more packets than usual.
 */
final class GapOffer {
    /** Twice the usual gap of the default budget. From here on, all answers are as good as none. */
    private static final long SLOW_NANOS = 40_000_000;

    private static final long NOTABLE_NANOS = 2_000_000;

    private long toldNanos = SLOW_NANOS;
    private long beatAt;
    private long lateNanos;

    GapOffer(long now) {
        beatAt = now;
    }

    /** Called at each beat, whose lateness shows how long work waits for the host's thread. */
    void beat(long now) {
        long late = Math.clamp(now - beatAt - HostFrame.Beat.INTERVAL_NANOS, 0, SLOW_NANOS);
        lateNanos += (late - lateNanos) / 4;
        beatAt = now;
    }

    void sessionBegins() {
        toldNanos = SLOW_NANOS;
    }

    void tell(Link uplink, long roundTripNanos) {
        long least = Math.min(SLOW_NANOS, roundTripNanos + 2 * lateNanos);
        if (Math.abs(least - toldNanos) > Math.max(NOTABLE_NANOS, toldNanos / 4)
                && uplink.level() >= HostFrame.LeastGap.LEVEL) {
            toldNanos = least;
            uplink.send(new HostFrame.LeastGap(least), Frame.PATIENCE_NANOS);
        }
    }
}
