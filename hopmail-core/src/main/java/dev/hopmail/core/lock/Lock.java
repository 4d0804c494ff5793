package dev.hopmail.core.lock;

import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps commands from devices that may have been operated after the backup that was restored. Only a person ends it.
 *
 * @param lostKnown whether {@code lostCount} counts every command that was sent and that the cluster has forgotten
 * @param lost the latest of those, oldest first
 * @param withheld the repeats of those and the latest of the other commands that it has kept back, oldest first
 * @param except the devices of a whole host that have been unlocked one by one
 */
public record Lock(
        Target target,
        boolean lostKnown,
        long lostCount,
        List<CommandNote> lost,
        long withheldCount,
        List<CommandNote> withheld,
        List<String> except) {
    /** How many commands of each kind a lock shows, and how many a host remembers for each device. */
    public static final int NOTES = 16;

    public static Lock of(Target target, boolean lostKnown, long lostCount, List<CommandNote> lost) {
        return new Lock(target, lostKnown, lostCount, latest(lost, List.of()), 0, List.of(), List.of());
    }

    public long footprint() {
        return Footprint.ENTRY
                + Footprint.ofTexts(target.host(), target.device(), target.connector())
                + Footprint.ofTexts(except.toArray(String[]::new))
                + Stream.concat(lost.stream(), withheld.stream())
                        .mapToLong(CommandNote::footprint)
                        .sum();
    }

    /** For what may have been commanded after the backup, though nobody says so. */
    public static Lock unproved(Target target) {
        return of(target, false, 0, List.of());
    }

    /** This lock, without the word that its count of lost commands is whole. */
    public Lock atLeast() {
        return new Lock(target, false, lostCount, lost, withheldCount, withheld, except);
    }

    /** Its losses as a lock on all of that host's devices. */
    public Lock widenedTo(String host) {
        return of(Target.wholeHost(host), false, lostCount, lost);
    }

    /** Whether each lost command has had a repeat of its own withheld. Counts cannot tell, since new work is withheld too. */
    public boolean balanced() {
        return lostKnown && withoutRepeat() == 0;
    }

    private long withoutRepeat() {
        return lostCount - repeatsAmong(withheld).size();
    }

    /** At most one for each lost command that it shows. */
    private List<CommandNote> repeatsAmong(List<CommandNote> commands) {
        List<CommandNote> repeats = new ArrayList<>();
        for (CommandNote command : commands) {
            if (repeats.stream().filter(command::isLike).count()
                    < lost.stream().filter(command::isLike).count()) {
                repeats.add(command);
            }
        }
        return repeats;
    }

    /** Whether an order to unlock that would end this lock, or take a device out of it. */
    public boolean concerns(Target order) {
        if (order.equals(Target.ALL) || order.equals(target)) {
            return true;
        } else if (order.equals(Target.UNPROVED)) {
            return lostCount == 0 && lost.isEmpty();
        }
        return order.connector().isEmpty()
                && order.host().equals(target.host())
                && !order.host().isEmpty()
                && (order.device().isEmpty() || (target.device().isEmpty() && !except.contains(order.device())));
    }

    /** This lock, with the losses that a later report or restore adds. */
    public Lock and(Lock more) {
        Invariant.check(target.equals(more.target), "losses are added only to the lock that they belong to");
        return new Lock(
                target,
                lostKnown && more.lostKnown,
                lostCount + more.lostCount,
                latest(lost, more.lost),
                withheldCount,
                withheld,
                List.of());
    }

    public Lock withholding(CommandNote command) {
        List<CommandNote> shown = inOrder(withheld, List.of(command));
        if (shown.size() > NOTES) {
            List<CommandNote> others = new ArrayList<>(shown);
            repeatsAmong(shown).forEach(others::remove);
            shown.remove(others.getFirst());
        }
        Invariant.atMost(
                "a lock that withholds another command forgets no repeat",
                repeatsAmong(withheld).size(),
                repeatsAmong(shown).size());
        return new Lock(target, lostKnown, lostCount, lost, withheldCount + 1, List.copyOf(shown), except);
    }

    /**
     * For a restore: nothing that was withheld before a backup is the repeat of what was lost after it.
     *
     * @param recorded the commands whose turns are restored. Any other is yet to come again.
     */
    public Lock withOnlyRepeats(Predicate<CommandNote> recorded) {
        List<CommandNote> repeats =
                repeatsAmong(withheld.stream().filter(recorded).toList());
        return new Lock(target, lostKnown, lostCount, lost, withheldCount, repeats, except);
    }

    public Lock sparing(String device) {
        Invariant.check(target.device().isEmpty(), "only a lock on many devices spares one");
        return new Lock(
                target,
                lostKnown,
                lostCount,
                lost,
                withheldCount,
                withheld,
                Stream.concat(except.stream(), Stream.of(device)).toList());
    }

    /** Such as "2 commands were lost, and 1 withheld". */
    public String tally() {
        String count = lostCount + (lostCount == 1 ? " command was" : " commands were");
        return (lostKnown
                        ? count + " lost"
                        : lostCount == 0 ? "it is not known which commands were lost" : "at least " + count + " lost")
                + ", and " + withheldCount + " withheld"
                + (lostKnown && withheldCount >= lostCount && !balanced()
                        ? ", but " + withoutRepeat() + " of the lost " + (withoutRepeat() == 1 ? "has" : "have")
                                + " had no repeat"
                        : "");
    }

    private static List<CommandNote> latest(List<CommandNote> some, List<CommandNote> more) {
        List<CommandNote> all = inOrder(some, more);
        return List.copyOf(all.subList(Math.max(0, all.size() - NOTES), all.size()));
    }

    private static List<CommandNote> inOrder(List<CommandNote> some, List<CommandNote> more) {
        List<CommandNote> all = new ArrayList<>(some);
        all.addAll(more);
        all.sort(Comparator.comparingLong(CommandNote::micros));
        return all;
    }
}
