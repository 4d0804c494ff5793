package dev.hopmail.core.depot.leader.effect;

import java.util.HashSet;
import java.util.Set;

/**
 * Makes a gap between the retries of an agent that has to leave. It waits for each attempt under way, and those at many
 * devices would otherwise overlap for ever. If something else still keeps it, they all start again together.
 *
 * <p>Urgent retries are spared freely at first, and then out of a budget of time under way. So retries are under way
 * for at most the free time, the budget, and the one attempt's length by which each of those can be overrun.
 */
final class RetryLull {
    private static final long NANOS = 1_000_000_000;

    // Commands can become urgent one after another, so their retries too must stop.
    private static final long FREE_NANOS = 10_000_000_000L;
    private static final long BUDGET_NANOS = 2_000_000_000;

    /** The effects whose attempts under way are spending the budget. Attempts that overlap count once. */
    private final Set<Long> spending = new HashSet<>();

    private boolean retrying;
    private long startNanos;
    private long endNanos;
    private long spentNanos;
    private long countedNanos;

    RetryLull(long now) {
        endNanos = now;
    }

    /** Whether further retries must wait, given whether any is under way. */
    boolean holds(boolean underWay, long now) {
        if (retrying) {
            endNanos = now + NANOS;
        } else if (endNanos - now <= 0 && spending.isEmpty()) {
            startNanos = now;
            spentNanos = 0;
        }
        retrying = underWay;
        return underWay || endNanos - now > 0;
    }

    /** Whether a retry that is near its deadline may pass. One that is likely to be slow is kept from the budget. */
    boolean sparesUrgent(boolean likelySlow, long now) {
        spend(now);
        return isFree(now) || (!likelySlow && spentNanos < BUDGET_NANOS);
    }

    void retryStarted(long number, long now) {
        if (!isFree(now)) {
            spend(now);
            spending.add(number);
        }
    }

    void attemptEnded(long number, long now) {
        spend(now);
        spending.remove(number);
    }

    private boolean isFree(long now) {
        return now - startNanos < FREE_NANOS;
    }

    private void spend(long now) {
        if (!spending.isEmpty()) {
            spentNanos += now - countedNanos;
        }
        countedNanos = now;
    }
}
