package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.uplink.Caution;
import dev.hopmail.core.uplink.Input;
import org.jspecify.annotations.Nullable;

/**
 * An agent's record of failures, which decides when it is paused.
 *
 * @param paused why, with any stack trace, or empty
 * @param attempts how often its handler has failed on {@code failed}
 * @param losses hosts that died under it since it last made headway
 * @param starting the announced turn that is running now
 * @param strikes hosts that died during such a turn
 * @param suspicion what has to pass for that headway
 * @param awaited the turn that an operator has retried, until it has passed or is gone
 */
public record Health(
        String paused,
        int attempts,
        @Nullable Input failed,
        int losses,
        @Nullable Input starting,
        int strikes,
        @Since(4) @Nullable Suspicion suspicion,
        @Since(4) @Nullable Input awaited) {
    static final Health FINE = new Health("", 0, null, 0, null, 0, null, null);

    private static final String ORDER = "paused by ";
    private static final int MAX_ATTEMPTS = 3;
    private static final int SUSPECT_LOSSES = 2;
    private static final int MAX_STRIKES = 2;

    public @SuppressWarnings("ReferenceEquality") // Nearly every agent has the constant, which then need not be read.
    boolean fine() {
        return this == FINE
                || (paused.isEmpty()
                        && failed == null
                        && awaited == null
                        && starting == null
                        && (attempts | losses | strikes) == 0);
    }

    public boolean isPaused() {
        return !paused.isEmpty();
    }

    /** Why it is paused, without the stack trace. */
    public String reason() {
        int trace = paused.indexOf("\n\tat ");
        return trace < 0 ? paused : paused.substring(0, trace);
    }

    /** Whether that {@link #reason} is an operator's order, and no failure. */
    public static boolean isOrder(String reason) {
        return reason.startsWith(ORDER);
    }

    public boolean careful() {
        return losses >= SUSPECT_LOSSES;
    }

    /** One that the next death would pause runs alone. */
    public Caution caution() {
        return !careful() ? Caution.NONE : strikes == 0 ? Caution.ANNOUNCED : Caution.ALONE;
    }

    Health suspecting(@Nullable Suspicion inputs) {
        return new Health(paused, attempts, failed, losses, starting, strikes, inputs, awaited);
    }

    /** {@code headway} means that whatever might have killed a host has now been handled. */
    Health afterTurn(Input input, boolean headway) {
        boolean cured = failed == null || input.equals(failed);
        if (cured && headway && awaited == null) {
            return FINE;
        }
        return new Health(
                paused,
                cured ? 0 : attempts,
                cured ? null : failed,
                losses,
                null,
                cured ? 0 : strikes,
                suspicion,
                awaited);
    }

    Health afterFailure(Input input, String error) {
        // Counted across inputs: two that fail in turn must not keep each other under the limit.
        int count = attempts + 1;
        String why =
                count < MAX_ATTEMPTS ? "" : "failed " + count + " times, last on " + input.describe() + ": " + error;
        return new Health(why, count, input, losses, null, strikes, suspicion, awaited);
    }

    /** Another attempt would end another host. */
    Health afterEndingHost(Input input, String error) {
        String why = "ended its host while it handled " + input.describe() + ": " + error;
        return new Health(why, attempts + 1, input, losses, null, strikes, suspicion, awaited);
    }

    /** Null when the announced turn no longer runs. */
    Health afterStarting(@Nullable Input input) {
        return new Health(paused, attempts, failed, losses, input, strikes, suspicion, awaited);
    }

    Health afterHostLoss() {
        if (starting == null) {
            return new Health(paused, attempts, failed, losses + 1, null, strikes, suspicion, awaited);
        }
        String why = strikes + 1 < MAX_STRIKES
                ? paused
                : "its host died " + (strikes + 1) + " times while it handled " + starting.describe();
        return new Health(why, attempts, starting, losses + 1, null, strikes + 1, suspicion, awaited);
    }

    Health pausedBy(String operator) {
        return pausedFor(ORDER + operator);
    }

    Health pausedFor(String why) {
        return isPaused() ? this : new Health(why, attempts, failed, losses, null, strikes, suspicion, awaited);
    }

    /** A suspected killer stays suspected, so that resuming it risks as few hosts as possible. */
    Health resumed() {
        return withoutFailure().awaiting(null);
    }

    Health withoutFailure() {
        return new Health("", 0, null, losses, null, 0, suspicion, awaited);
    }

    /** As {@link #resumed}, but {@code failed} stays until its turn has passed. */
    Health retried() {
        return new Health("", 0, failed, losses, null, 0, suspicion, null);
    }

    Health awaiting(@Nullable Input input) {
        return new Health(paused, attempts, failed, losses, starting, strikes, suspicion, input);
    }
}
