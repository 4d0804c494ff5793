package dev.hopmail.core.log;

import dev.hopmail.core.node.Env;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * A replay takes every core that it gets. Nobody waits for a follower's, since it votes and acknowledges by its log alone.
 * So on a crowded machine it rests between steps, as long as it keeps gaining on its leader.
 */
final class ReplayPace {
    private static final long REST_NANOS = 15_000_000;

    private final Env env;
    private final Supplier<OptionalLong> leadersCommit;
    private long lagThatEarnsRest = Long.MAX_VALUE;

    /** {@code leadersCommit} is empty unless this member follows a leader. */
    ReplayPace(Env env, Supplier<OptionalLong> leadersCommit) {
        this.env = env;
        this.leadersCommit = leadersCommit;
    }

    void afterSnapshotPiece(Runnable next) {
        lagThatEarnsRest = Long.MAX_VALUE;
        if (leadersCommit.get().isPresent() && env.crowded()) {
            env.schedule(REST_NANOS, next);
        } else {
            next.run();
        }
    }

    void afterEntries(int count, long applied, Runnable next) {
        OptionalLong commit = leadersCommit.get();
        if (commit.isPresent() && commit.getAsLong() - applied <= lagThatEarnsRest && env.crowded()) {
            lagThatEarnsRest = commit.getAsLong() - applied - Math.ceilDiv(count, 2);
            env.schedule(REST_NANOS, next);
        } else {
            next.run();
        }
    }
}
