package dev.hopmail.sim.check;

import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.world.Printer;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells every checker of each committed turn. */
public final class Ledger implements Observer {
    private final World world;
    private final Map<Long, Letter> letters = new HashMap<>();
    private final Set<String> retiring = new HashSet<>();
    private final List<String> names = new ArrayList<>();
    private final Set<String> named = new HashSet<>();
    private final Purges purges = new Purges();
    private final Set<String> toldToRetire = new HashSet<>();
    /** Each committed turn and placing, in order. */
    private final List<Event> events = new ArrayList<>();

    /** True time goes on through a restore. */
    private final Deadlines deadlines;

    private final RosterSilences silences;

    private @Nullable LongSupplier cuts;
    private Checkers checkers;
    private long lastId;

    private record Event(long cut, Runnable tell) {}

    /** What a backup that begins now must have. */
    public record Mark(int events, List<Letter> saved) {}

    /** Those of one era. */
    private final class Checkers {
        final AppliedOnce appliedOnce = new AppliedOnce(world, purges);
        final OneIncarnation oneIncarnation = new OneIncarnation(world);
        final NeverLost neverLost = new NeverLost(world, letters, retiring, purges);
        final EffectsOnce effectsOnce = new EffectsOnce(world, deadlines, silences);
        final HistoryOnce historyOnce = new HistoryOnce(world);
        final WholeCuts wholeCuts = new WholeCuts(world, appliedOnce);
        final RejectsOnRecord rejects = new RejectsOnRecord(world);
        final List<Checker> all = List.of(
                wholeCuts,
                appliedOnce,
                new SenderOrder(world, letters),
                neverLost,
                rejects,
                new TimersOnce(world, retiring),
                historyOnce,
                effectsOnce,
                new Stays(world, effectsOnce::mayHaveChosen));
    }

    public Ledger(World world) {
        this.world = world;
        deadlines = new Deadlines(world);
        silences = new RosterSilences(world);
        checkers = new Checkers();
    }

    @Override
    public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
        byte[] kept = note.clone();
        record(() -> committed(agent, incarnation, turn, host, kept));
    }

    @Override
    public void placed(String agent, long turns, long micros, String host) {
        record(() -> checkers.effectsOnce.placed(agent, turns, micros, host));
    }

    /** Keeps what it is told from now on, for {@link #rewind}. {@code cut} gives that of the entry that is being applied. */
    public void keepHistory(LongSupplier cut) {
        cuts = cut;
    }

    private void record(Runnable tell) {
        if (cuts != null) {
            events.add(new Event(cuts.getAsLong(), tell));
        }
        tell.run();
    }

    public Mark mark() {
        return new Mark(events.size(), checkers.appliedOnce.awaited());
    }

    /**
     * Forgets all that the backup with that cut lacks. The checkers go on from what is left, and from what devices did.
     *
     * @param begun taken when the backup began
     * @param unborn the host of each agent that is still at its home in the backup
     */
    public void rewind(long cut, Mark begun, Map<String, String> unborn) {
        if (events.subList(0, begun.events()).stream().anyMatch(event -> event.cut() > cut)) {
            throw new Violation("WholeBackup", "cut " + cut + " lacks a turn that had committed when its backup began");
        }
        events.removeIf(event -> event.cut() > cut);
        letters.values().removeIf(letter -> !letter.sender().startsWith("@"));
        retiring.retainAll(toldToRetire);
        Checkers earlier = checkers;
        checkers = new Checkers();
        checkers.neverLost.inherit(earlier.neverLost);
        checkers.effectsOnce.inheritResolutions(earlier.effectsOnce);
        checkers.all.forEach(checker -> checker.muted = true);
        unborn.forEach((agent, host) -> checkers.effectsOnce.placed(agent, 0, 0, host));
        events.forEach(event -> event.tell().run());
        checkers.all.forEach(checker -> checker.muted = false);
        checkers.effectsOnce.inherit(earlier.effectsOnce);
        begun.saved().forEach(checkers.appliedOnce::acknowledged);
    }

    private void committed(String agent, long incarnation, long turn, String host, byte[] note) {
        Step step = Step.CODEC.decode(note);
        if (!checkers.oneIncarnation.extend(agent, incarnation, turn, host, step, note)) {
            return;
        }
        world.trace(() -> "turn " + turn + " of " + agent + " commits: " + Printer.print(step));
        checkers.all.forEach(checker -> checker.turned(agent, step));
        for (Step.Deed deed : step.deeds()) {
            checkers.all.forEach(checker -> checker.committed(agent, deed));
            if (deed instanceof Step.Retired) {
                retiring.add(agent);
            } else if (deed instanceof Step.Created created && created.knownType()) {
                expect(created.name());
            }
        }
    }

    /** An id for a letter, a timer or a command, above all earlier ones. */
    public long nextId() {
        return ++lastId;
    }

    /** Records a letter that a client is about to send. */
    public Letter outsideLetter(String sender, String stream, String receiver) {
        Letter letter = new Letter(nextId(), "@" + sender, stream, receiver);
        letters.put(letter.id(), letter);
        return letter;
    }

    /** Records that an agent of this name will exist. */
    public void expect(String agent) {
        if (named.add(agent)) {
            names.add(agent);
        }
    }

    /** Every agent that exists, has existed or is sure to. */
    public List<String> names() {
        return Collections.unmodifiableList(names);
    }

    /** Records that an operator has asked the agent to retire. */
    public void retiring(String agent) {
        toldToRetire.add(agent);
        retiring.add(agent);
    }

    /** An operator is about to purge the agent's mailbox. Returns what is surely in it. */
    public List<Letter> purging(String agent) {
        purges.ordered(agent);
        return checkers.appliedOnce.awaitedBy(agent);
    }

    /** None of those letters may be applied from now on, and all later ones must be. */
    public void purged(String agent, List<Letter> saved) {
        purges.done(agent, lastId);
        saved.forEach(checkers.neverLost::purged);
    }

    public void purgeRefused(String agent) {
        purges.refused(agent);
    }

    public List<String> toldToRetire() {
        return toldToRetire.stream().sorted().toList();
    }

    public boolean isRetiring(String agent) {
        return retiring.contains(agent);
    }

    public List<String> living() {
        return names.stream().filter(name -> !retiring.contains(name)).toList();
    }

    /** The first thing that some checker still waits for. */
    public Optional<String> owed() {
        return checkers.all.stream()
                .flatMap(checker -> checker.owed().map(what -> checker.name() + ": " + what).stream())
                .findFirst()
                // The operator may still be repeating a creation that was refused or recalled.
                .or(() -> living().stream()
                        .filter(name -> checkers.oneIncarnation.turns(name) == 0)
                        .map(name -> name + " has had no turn")
                        .findFirst());
    }

    public AppliedOnce appliedOnce() {
        return checkers.appliedOnce;
    }

    public OneIncarnation oneIncarnation() {
        return checkers.oneIncarnation;
    }

    public HistoryOnce historyOnce() {
        return checkers.historyOnce;
    }

    public WholeCuts wholeCuts() {
        return checkers.wholeCuts;
    }

    public RejectsOnRecord rejects() {
        return checkers.rejects;
    }

    public NeverLost neverLost() {
        return checkers.neverLost;
    }

    public RosterSilences silences() {
        return silences;
    }

    public EffectsOnce effectsOnce() {
        return checkers.effectsOnce;
    }
}
