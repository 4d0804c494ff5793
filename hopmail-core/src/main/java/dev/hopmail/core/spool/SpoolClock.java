package dev.hopmail.core.spool;

import dev.hopmail.core.node.Env;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Finds out how wrong the host's clock was while no server could check it, as after a start during a cut. */
final class SpoolClock {
    private static final long POLL_NANOS = 20_000_000;
    private static final long CUT_OFF_POLL_NANOS = 250_000_000;
    private static final long PATIENCE_NANOS = 3_000_000_000L;
    private static final long TOLERANCE_MICROS = 1_000_000;

    private final Env env;
    private final SpoolHost host;
    private CompletableFuture<Void> checking = CompletableFuture.completedFuture(null);
    /** How far the clock has been ahead of the monotonic one, while it was unchecked. */
    private long leastLeadMicros = Long.MAX_VALUE;

    private long mostLeadMicros = Long.MIN_VALUE;

    SpoolClock(Env env, SpoolHost host) {
        this.env = env;
        this.host = host;
    }

    private long leadMicros() {
        return host.micros() - env.nanos() / 1_000;
    }

    /** For an event that is taken now. */
    boolean isChecked() {
        if (host.hasCheckedClock()) {
            return true;
        }
        leastLeadMicros = Math.min(leastLeadMicros, leadMicros());
        mostLeadMicros = Math.max(mostLeadMicros, leadMicros());
        check();
        return false;
    }

    /** Completes once servers have checked the clock, or a session has had time to. */
    CompletableFuture<Void> checking() {
        return checking;
    }

    private void check() {
        if (checking.isDone()) {
            checking = new CompletableFuture<>();
            poll(env.nanos());
        }
    }

    private void poll(long sinceNanos) {
        if (!host.inSession()) {
            env.schedule(CUT_OFF_POLL_NANOS, () -> poll(env.nanos()));
        } else if (host.hasCheckedClock() || env.nanos() - sinceNanos >= PATIENCE_NANOS) {
            checking.complete(null);
        } else {
            env.schedule(POLL_NANOS, () -> poll(sinceNanos));
        }
    }

    /** What to add to the times at which this process took events unchecked. It is unknown if the clock jumped between them. */
    OptionalLong correctionMicros() {
        if (!host.hasCheckedClock()
                || leastLeadMicros > mostLeadMicros
                || mostLeadMicros - leastLeadMicros > TOLERANCE_MICROS) {
            return OptionalLong.empty();
        }
        long error = leadMicros() - mostLeadMicros;
        return OptionalLong.of(Math.abs(error) > TOLERANCE_MICROS ? error : 0);
    }
}
