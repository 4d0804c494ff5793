package dev.hopmail.core.host;

import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a host's labels, devices, release and spool's life in the roster. Only the process that has the session reports them, and it does so
 * again in each session, since another process may have had the name in between.
 */
final class Description {
    // By then that process has noticed its loss of the session, and its last report has timed out.
    private static final long REPEAT_NANOS =
            FleetView.CALL_TIMEOUT.plusSeconds(5).toNanos();

    private static final long LEVEL_NANOS = 250_000_000;

    private final Env env;
    private final FleetView fleet;
    private final BooleanSupplier inSession;
    private final LongSupplier spoolLife;
    private @Nullable HostProfile profile;
    private CompletableFuture<Void> reported = new CompletableFuture<>();
    private long round;
    private long reportedLife;

    Description(Env env, FleetView fleet, BooleanSupplier inSession, LongSupplier spoolLife) {
        this.env = env;
        this.fleet = fleet;
        this.inSession = inSession;
        this.spoolLife = spoolLife;
    }

    /** {@code done} completes once the roster has it. */
    void set(HostProfile next, CompletableFuture<Void> done) {
        profile = next;
        reported = done;
        report(next, ++round);
    }

    void sessionBegan() {
        if (profile != null) {
            // A later session must not call this off, or a run of new leaders would put it off for ever.
            env.schedule(
                    reported.isDone() && !owesLife() ? REPEAT_NANOS : 0,
                    () -> report(Objects.requireNonNull(profile), ++round));
        }
    }

    private void report(HostProfile known, long begun) {
        CompletableFuture<Void> done = reported;
        long life = spoolLife.getAsLong();
        fleet.insist(
                new SupervisorRequest.Describe(
                        env.levels().has(Feature.KNOWN_SPOOLS) ? known : known.leavingStationsTo(Stream.empty()),
                        env.levels().release(),
                        0,
                        life),
                "report its labels and devices",
                () -> round == begun && inSession.getAsBoolean(),
                _ -> {
                    reportedLife = life;
                    done.complete(null);
                    reportLifeOnceKnown(known, begun);
                });
    }

    private void reportLifeOnceKnown(HostProfile known, long begun) {
        if (round == begun && owesLife()) {
            report(known, ++round);
        } else if (round == begun && env.levels().known() == 0) {
            env.schedule(LEVEL_NANOS, () -> reportLifeOnceKnown(known, begun));
        }
    }

    /** A new cluster's first sessions may begin before the host knows a level at which it can tell its spool's life. */
    private boolean owesLife() {
        return reportedLife != spoolLife.getAsLong();
    }
}
