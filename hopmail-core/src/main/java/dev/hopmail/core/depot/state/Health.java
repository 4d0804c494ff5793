package dev.hopmail.core.depot.state;

import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.uplink.Caution;
import dev.hopmail.core.uplink.Crash;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.stream.Stream;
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
 * @param struck the inputs of those turns, each until it has passed or is gone
 * @param canary the id of the latest that was in force at a turn that failed or is announced, or 0
 * @param hosts null if no death counts against it. From format 7 it takes the place of {@code losses}, {@code strikes} and
 *     {@code struck}, which then only fall
 */
public record Health(
        String paused,
        int attempts,
        @Nullable Input failed,
        int losses,
        @Nullable Input starting,
        int strikes,
        @Since(4) @Nullable Suspicion suspicion,
        @Since(4) @Nullable Input awaited,
        @Since(5) List<Input> struck,
        @Since(Canary.LEVEL) long canary,
        @Since(Crash.LEVEL) @Nullable Deaths hosts) {
    static final Health FINE = new Health("", 0, null, 0, null, 0, null, null, List.of(), 0, null);

    private static final String ORDER = "paused by ";
    private static final int MAX_ATTEMPTS = 3;
    private static final int SUSPECT_LOSSES = 2;
    private static final int MAX_STRIKES = 2;
    private static final int MAX_STRUCK_INPUTS = 4;

    public Health {
        // One bad broadcast gives thousands of agents the same stack trace.
        paused = paused.isEmpty() ? "" : paused.intern();
        canary = failed == null && starting == null ? 0 : canary;
        hosts = Deaths.NONE.equals(hosts) ? null : hosts;
    }

    public @SuppressWarnings("ReferenceEquality") // Nearly every agent has the constant, which then need not be read.
    boolean fine() {
        return this == FINE
                || (paused.isEmpty()
                        && failed == null
                        && awaited == null
                        && starting == null
                        && hosts == null
                        && (attempts | losses | strikes) == 0);
    }

    public boolean isPaused() {
        return !paused.isEmpty();
    }

    /** Whether it waits to run again, since it has lost several hosts in a row. */
    public boolean isResting() {
        return hosts != null && hosts.resting();
    }

    public boolean mayRun() {
        return !isPaused() && !isResting();
    }

    /** How long it rests after its last loss. */
    public long restMicros() {
        return Deaths.restMicros(deaths().losses());
    }

    public long restEndMicros() {
        return suspicion == null ? 0 : suspicion.micros() + restMicros();
    }

    public Deaths deaths() {
        return hosts == null ? Deaths.NONE : hosts;
    }

    Health with(Deaths deaths) {
        return new Health(
                paused, attempts, failed, losses, starting, strikes, suspicion, awaited, struck, canary, deaths);
    }

    /** The input of an announced turn is kept, so that an operator can skip it. */
    Health afterLoss(Deaths deaths, Suspicion inputs) {
        return new Health(
                paused,
                attempts,
                starting == null ? failed : starting,
                0,
                null,
                0,
                inputs,
                awaited,
                List.of(),
                canary,
                deaths);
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
        return caution() != Caution.NONE;
    }

    /** One that the next death would pause runs alone. */
    public Caution caution() {
        if (losses >= SUSPECT_LOSSES) {
            return strikes == 0 ? Caution.ANNOUNCED : Caution.ALONE;
        }
        return hosts == null ? Caution.NONE : hosts.caution();
    }

    /** A canary stays to blame for its share of the attempts, though the last may come after its end. */
    Health blaming(long canaryId) {
        return under(Math.max(canary, canaryId));
    }

    private Health under(long canaryId) {
        return new Health(
                paused, attempts, failed, losses, starting, strikes, suspicion, awaited, struck, canaryId, hosts);
    }

    Health suspecting(@Nullable Suspicion inputs) {
        return new Health(paused, attempts, failed, losses, starting, strikes, inputs, awaited, struck, canary, hosts);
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
                awaited,
                struck,
                canary,
                hosts);
    }

    Health afterFailure(Input input, String error) {
        // Counted across inputs: two that fail in turn must not keep each other under the limit.
        int count = attempts + 1;
        String why =
                count < MAX_ATTEMPTS ? "" : "failed " + count + " times, last on " + input.describe() + ": " + error;
        return new Health(why, count, input, losses, null, strikes, suspicion, awaited, struck, canary, hosts);
    }

    /** Another attempt would end another host. */
    Health afterEndingHost(Input input, String error) {
        String why = "ended its host while it handled " + input.describe() + ": " + error;
        return new Health(why, attempts + 1, input, losses, null, strikes, suspicion, awaited, struck, canary, hosts);
    }

    /** Null when the announced turn no longer runs. */
    Health afterStarting(@Nullable Input input) {
        return new Health(paused, attempts, failed, losses, input, strikes, suspicion, awaited, struck, canary, hosts);
    }

    /**
     * A second death during the same input pauses it. Deaths that merely met it at work do not add up, since each input
     * is cleared as it passes. But a killer may begin with another input each time, so only a few may be left unpassed.
     */
    Health afterHostLossWithoutEvidence() {
        if (starting == null || suspects().contains(starting)) {
            return afterHostLossCountingAnyInput();
        }
        List<Input> all =
                Stream.concat(suspects().stream(), Stream.of(starting)).toList();
        String why = all.size() < MAX_STRUCK_INPUTS
                ? paused
                : "its host died while it handled each of " + all.size() + " different inputs, last "
                        + starting.describe();
        return new Health(
                why, attempts, starting, losses + 1, null, all.size(), suspicion, awaited, all, canary, hosts);
    }

    /** The inputs during which a host has died. Before format 5 only the last was kept. */
    List<Input> suspects() {
        return struck.isEmpty() && strikes > 0 && failed != null ? List.of(failed) : struck;
    }

    /** Those are the only inputs that are still suspected. */
    Health withSuspects(List<Input> inputs) {
        return new Health(
                paused, attempts, failed, losses, starting, inputs.size(), suspicion, awaited, inputs, canary, hosts);
    }

    Health afterHostLossCountingAnyInput() {
        if (starting == null) {
            return new Health(
                    paused, attempts, failed, losses + 1, null, strikes, suspicion, awaited, struck, canary, hosts);
        }
        String why = strikes + 1 < MAX_STRIKES
                ? paused
                : "its host died " + (struck.isEmpty() ? strikes + 1 : MAX_STRIKES) + " times while it handled "
                        + starting.describe();
        return new Health(
                why, attempts, starting, losses + 1, null, strikes + 1, suspicion, awaited, struck, canary, hosts);
    }

    Health pausedBy(String operator) {
        return pausedFor(ORDER + operator);
    }

    /** The end of a canary does not undo it. */
    Health pausedFor(String why) {
        return isPaused()
                ? under(0)
                : new Health(why, attempts, failed, losses, null, strikes, suspicion, awaited, struck, 0, hosts);
    }

    /** A suspected killer stays suspected, so that resuming it risks as few hosts as possible. */
    Health resumed() {
        return withoutFailure().awaiting(null).with(deaths().forgiven());
    }

    /** Crashes before then no longer count, however late their hosts report them. */
    Health closedAt(long micros) {
        return with(deaths().closedAt(micros));
    }

    Health withoutFailure() {
        return new Health("", 0, null, losses, null, 0, suspicion, awaited, List.of(), 0, hosts);
    }

    /** As {@link #resumed}, but {@code failed} stays until its turn has passed. */
    Health retried() {
        return new Health("", 0, failed, losses, null, 0, suspicion, null, List.of(), 0, deaths().forgiven());
    }

    Health awaiting(@Nullable Input input) {
        return new Health(paused, attempts, failed, losses, starting, strikes, suspicion, input, struck, canary, hosts);
    }
}
