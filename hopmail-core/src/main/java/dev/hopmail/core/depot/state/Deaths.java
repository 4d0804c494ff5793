package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.uplink.Caution;
import dev.hopmail.core.uplink.Crash;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What hosts' deaths say of an agent. A loss may be a power cut, so it makes the agent wait, and counts only if hosts
 * keep outliving those waits to die as it runs again. A crash, in which a process ended itself while the agent was at work, is
 * evidence at once.
 *
 * @param losses of hosts under it, since the work that it had then has passed
 * @param relapses the latest of those in a row that each came in an announced turn, after a whole rest that cost no host
 * @param resting it may not run yet, after the last of those
 * @param implicated its handler was running in a crash among them
 * @param handledMail since the last of them
 * @param crashes the latest, whatever has passed since
 * @param excused losses since its last, each of which came in the announced turn of another suspect
 */
public record Deaths(
        int losses,
        int relapses,
        boolean resting,
        boolean implicated,
        boolean handledMail,
        List<Witnessed> crashes,
        @Since(9) int excused) {
    static final Deaths NONE = new Deaths(0, 0, false, false, false, List.of(), 0);

    /** How many hosts an agent may end. */
    static final int MOST_HOSTS = 4;

    /** Time for the hosts that it has lost to start again, and say whether they crashed. */
    private static final long FIRST_REST_MICROS = 5_000_000;

    private static final long LONGEST_REST_MICROS = 600_000_000;

    /** The rests before that many add up to ten minutes, and a turn lasts half a minute at most. */
    private static final int MOST_RELAPSES = 5;

    /** A host that is lost more often than this in the longest of those rests could meet a turn each time by chance. */
    private static final int MOST_EXCUSED = 8;

    /** Running apart is slow, so it ends that long after the last crash. */
    private static final long APART_MICROS = 600_000_000;

    private static final long CRASHES_KEPT_MICROS = 3_600_000_000L;
    private static final int CRASHES_KEPT = 2 * MOST_HOSTS;

    /** Hosts' clocks are kept within a second of their depots'. */
    private static final long CLOCK_DOUBT_MICROS = 1_000_000;

    private static final long NO_BOOT = 0;

    /**
     * A {@link Crash}, with when it was heard of. With {@link #NO_BOOT}, all before then that are yet to be heard of.
     *
     * @param shared its handler was running, beside other work or while it was kept apart from that
     * @param struck what its handler was running on, if it was singled out, until that has passed or is gone
     */
    public record Witnessed(
            long boot,
            long micros,
            boolean onlyHandler,
            boolean attempt,
            @Nullable Input struck,
            @Since(9) boolean shared) {
        private Witnessed keeping(Predicate<Input> waiting) {
            return struck == null || waiting.test(struck)
                    ? this
                    : new Witnessed(boot, micros, onlyHandler, attempt, null, shared);
        }

        private Witnessed notAgainstHandler() {
            return new Witnessed(boot, micros, false, attempt, struck, shared);
        }

        private Witnessed unshared() {
            return new Witnessed(boot, micros, onlyHandler, attempt, struck, false);
        }
    }

    /** How long work waits after that many hosts were lost under it. */
    public static long restMicros(int losses) {
        int rests = losses - (MOST_HOSTS - 1);
        return rests < 0 ? 0 : (long) Math.min(FIRST_REST_MICROS * StrictMath.pow(3, rests), LONGEST_REST_MICROS);
    }

    /** Announcing costs a commit for each turn, so at first it ends with one message if nothing speaks against the agent. */
    Caution caution() {
        if (relapses > 1 || (implicated && losses >= MOST_HOSTS - 1)) {
            return Caution.ALONE;
        }
        if (isKeptApart()) {
            return Caution.APART;
        }
        return losses >= MOST_HOSTS - (handledMail ? 0 : 1) ? Caution.ANNOUNCED : Caution.NONE;
    }

    /** Whether crashes keep finding it at work beside others, so that only running them one at a time can tell them apart. */
    boolean isKeptApart() {
        return crashes.stream().filter(Witnessed::shared).count() >= MOST_HOSTS - 1;
    }

    public boolean knows(Crash crash) {
        return crashes.stream().anyMatch(known -> known.boot() == crash.boot());
    }

    /** Whether it was long ago, or before an operator dealt with the agent. */
    boolean outdates(Crash crash, long micros) {
        return crash.micros() <= Math.max(0, micros - CRASHES_KEPT_MICROS)
                || crashes.stream()
                        .anyMatch(all -> all.boot() == NO_BOOT && crash.micros() < all.micros() - CLOCK_DOUBT_MICROS);
    }

    /**
     * Whether enough crashes, of which that is the last, have struck inputs that have yet to pass. Whatever else was at work
     * may be a killer that is not yet suspected, so it takes more than such a one could share with this agent.
     */
    boolean inputsEndHosts(Crash last) {
        int byChance = last.othersHandler() ? 2 : last.othersAttempt() ? 1 : 0;
        return crashes.stream().filter(crash -> crash.struck() != null).count() > byChance;
    }

    /** Inputs that are no longer {@code waiting} are cleared. */
    Deaths keeping(Predicate<Input> waiting) {
        return changing(crash -> crash.keeping(waiting));
    }

    private Deaths changing(UnaryOperator<Witnessed> change) {
        return new Deaths(
                losses,
                relapses,
                resting,
                implicated,
                handledMail,
                crashes.stream().map(change).toList(),
                excused);
    }

    /** Its host was lost while it did nothing, so those that it shared may have come in its turns by chance. */
    Deaths withoutSharedCrashes() {
        return changing(crash -> crash.shared() ? crash.notAgainstHandler() : crash);
    }

    boolean mayBeExcused() {
        return relapses > 0 && excused < MOST_EXCUSED;
    }

    Deaths afterExcusedLoss() {
        return new Deaths(losses, relapses, resting, implicated, handledMail, crashes, excused + 1);
    }

    boolean handlersEndHosts() {
        return crashes.stream().filter(Witnessed::onlyHandler).count() >= MOST_HOSTS;
    }

    /** One may be chance, since attempts are never run alone. */
    boolean attemptsEndHosts() {
        return crashes.stream().filter(Witnessed::attempt).count() > 1;
    }

    boolean relapsesEndHosts() {
        return relapses >= MOST_RELAPSES;
    }

    Deaths withoutRelapses() {
        return new Deaths(losses, 0, resting, implicated, handledMail, crashes, 0);
    }

    Deaths afterLoss() {
        return new Deaths(
                losses + 1,
                restMicros(losses) > 0 ? relapses + 1 : 0,
                restMicros(losses + 1) > 0,
                implicated,
                false,
                crashes,
                0);
    }

    Deaths after(Crash crash, @Nullable Input struck, long micros, boolean mayShare) {
        boolean shared = mayShare && crash.input() != null && (!crash.onlyHandler() || caution() == Caution.APART);
        return with(
                new Witnessed(crash.boot(), micros, crash.onlyHandler(), crash.attempt(), struck, shared),
                crash.input() != null);
    }

    /** An operator lets it run again. With no crash known and so few losses, late reports could not pause it. */
    Deaths closedAt(long micros) {
        return crashes.isEmpty() && losses < MOST_HOSTS - 1
                ? this
                : with(new Witnessed(NO_BOOT, micros, false, false, null, false), false);
    }

    private Deaths with(Witnessed latest, boolean inHandler) {
        List<Witnessed> kept = at(latest.micros()).crashes;
        return new Deaths(
                losses,
                relapses,
                resting,
                implicated || inHandler,
                handledMail,
                Stream.concat(kept.stream().skip(Math.max(0, kept.size() + 1 - CRASHES_KEPT)), Stream.of(latest))
                        .toList(),
                excused);
    }

    Deaths rested() {
        return new Deaths(losses, relapses, false, implicated, handledMail, crashes, excused);
    }

    Deaths afterMail() {
        return new Deaths(losses, relapses, resting, implicated, losses > 0, crashes, excused);
    }

    Deaths afterHeadway() {
        return new Deaths(0, 0, false, false, false, crashes, 0);
    }

    /** Without its crashes, if the last is long ago. */
    Deaths at(long micros) {
        long age = crashes.isEmpty() ? 0 : micros - crashes.getLast().micros();
        if (age >= CRASHES_KEPT_MICROS) {
            return new Deaths(losses, relapses, resting, implicated, handledMail, List.of(), excused);
        }
        return age >= APART_MICROS && isKeptApart() ? changing(Witnessed::unshared) : this;
    }

    /** An operator has dealt with it, so the crashes that are known no longer add up against its handlers. A rest that is cut short shows nothing. */
    Deaths forgiven() {
        return new Deaths(
                losses,
                resting ? 0 : relapses,
                false,
                implicated,
                handledMail,
                crashes.stream()
                        .map(old -> new Witnessed(old.boot(), old.micros(), false, old.attempt(), null, false))
                        .toList(),
                0);
    }
}
