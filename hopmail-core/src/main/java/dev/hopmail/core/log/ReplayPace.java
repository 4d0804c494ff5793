package dev.hopmail.core.log;

import java.util.OptionalLong;

/**
 * Nobody waits for a follower's replay, since it votes and acknowledges by its log alone. So it stops while that log is
 * being fetched, which the next failure would wait for. After that it keeps to its server's {@link ReplayBudget}, unless
 * that would leave it slower than twice the log's own rate. A leader's replay never rests, and is charged all the same.
 */
final class ReplayPace {
    private static final long FETCHING_NANOS = 15_000_000;
    private static final int LEAST_TIMES_THE_LOG = 2;
    private static final long UNSET = Long.MIN_VALUE;

    private final Replica replica;
    private final ReplayBudget budget;
    private long workBeganAt;
    // How far ahead of that least rate it was when its replay of entries began.
    private long firstLead = UNSET;

    ReplayPace(Replica replica) {
        this.replica = replica;
        this.budget = replica.storage.replayBudget();
    }

    void beginWork() {
        workBeganAt = replica.env.nanos();
    }

    void endWork() {
        budget.charge(workBeganAt, replica.env.nanos());
    }

    void afterSnapshotPiece(Runnable next) {
        firstLead = UNSET;
        // After a power cut the preferred member is about to lead.
        boolean awaited = replica.role() instanceof Leader
                || (replica.role() instanceof Candidate && replica.rank(replica.self) == 0);
        endStep(!awaited, next);
    }

    void afterEntries(long applied, Runnable next) {
        OptionalLong commit = replica.role().leadersCommit();
        boolean mayRest = false;
        if (commit.isPresent()) {
            long lead = applied - LEAST_TIMES_THE_LOG * commit.getAsLong();
            firstLead = firstLead == UNSET ? lead : firstLead;
            mayRest = lead >= firstLead;
        }
        endStep(mayRest, next);
    }

    private void endStep(boolean mayRest, Runnable next) {
        long restNanos = budget.restNanos(replica.env.nanos());
        if (mayRest && restNanos > 0) {
            replica.env.schedule(restNanos, () -> afterFetching(next));
        } else {
            afterFetching(next);
        }
    }

    private void afterFetching(Runnable next) {
        if (replica.role().fetching()) {
            firstLead = UNSET;
            replica.env.schedule(FETCHING_NANOS, () -> afterFetching(next));
        } else {
            next.run();
        }
    }
}
