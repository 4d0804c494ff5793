package dev.hopmail.core.host;

import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a host's labels, devices and release in the roster. Only the process that has the session reports them, and it does so
 * again in each session, since another process may have had the name in between.
 */
final class Description {
    // By then that process has noticed its loss of the session, and its last report has timed out.
    private static final long REPEAT_NANOS =
            FleetView.CALL_TIMEOUT.plusSeconds(5).toNanos();

    private final Env env;
    private final FleetView fleet;
    private final BooleanSupplier inSession;
    private @Nullable HostProfile profile;
    private CompletableFuture<Void> reported = new CompletableFuture<>();
    private long round;

    Description(Env env, FleetView fleet, BooleanSupplier inSession) {
        this.env = env;
        this.fleet = fleet;
        this.inSession = inSession;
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
            env.schedule(reported.isDone() ? REPEAT_NANOS : 0, () -> report(Objects.requireNonNull(profile), ++round));
        }
    }

    private void report(HostProfile known, long begun) {
        CompletableFuture<Void> done = reported;
        fleet.insist(
                new SupervisorRequest.Describe(known, env.levels().release(), 0),
                "report its labels and devices",
                () -> round == begun && inSession.getAsBoolean(),
                _ -> done.complete(null));
    }
}
