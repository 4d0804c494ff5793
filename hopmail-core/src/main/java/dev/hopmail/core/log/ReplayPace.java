package dev.hopmail.core.log;

import dev.hopmail.core.node.Env;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * A replay takes every core that it gets. Nobody waits for a follower's, since it votes and acknowledges by its log alone.
 * So it stops while that log is being fetched, which the next failure would wait for. After that it rests between steps
 * on a crowded machine, as long as it keeps gaining on its leader.
 */
final class ReplayPace {
    private static final long REST_NANOS = 15_000_000;

    private final Env env;
    private final Supplier<Role> role;
    private long lagThatEarnsRest = Long.MAX_VALUE;

    ReplayPace(Env env, Supplier<Role> role) {
        this.env = env;
        this.role = role;
    }

    void afterSnapshotPiece(Runnable next) {
        lagThatEarnsRest = Long.MAX_VALUE;
        proceed(role.get().leadersCommit().isPresent() && env.crowded(), next);
    }

    void afterEntries(int count, long applied, Runnable next) {
        OptionalLong commit = role.get().leadersCommit();
        boolean rest = commit.isPresent() && commit.getAsLong() - applied <= lagThatEarnsRest && env.crowded();
        if (rest) {
            lagThatEarnsRest = commit.getAsLong() - applied - Math.ceilDiv(count, 2);
        }
        proceed(rest, next);
    }

    private void proceed(boolean rest, Runnable next) {
        if (rest || role.get().fetching()) {
            env.schedule(REST_NANOS, () -> proceed(false, next));
        } else {
            next.run();
        }
    }
}
