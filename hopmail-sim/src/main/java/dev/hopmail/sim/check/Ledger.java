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

/** Tells every checker of each committed turn. */
public final class Ledger implements Observer {
    private final World world;
    private final Map<Long, Letter> letters = new HashMap<>();
    private final Set<String> retiring = new HashSet<>();
    private final List<String> names = new ArrayList<>();
    private final Set<String> named = new HashSet<>();
    private final Purges purges = new Purges();
    private final AppliedOnce appliedOnce;
    private final OneIncarnation oneIncarnation;
    private final NeverLost neverLost;
    private final EffectsOnce effectsOnce;
    private final WholeCuts wholeCuts;
    private final List<Checker> checkers;
    private long lastId;

    public Ledger(World world) {
        this.world = world;
        appliedOnce = new AppliedOnce(world, purges);
        oneIncarnation = new OneIncarnation(world);
        neverLost = new NeverLost(world, letters, retiring, purges);
        effectsOnce = new EffectsOnce(world);
        wholeCuts = new WholeCuts(world, appliedOnce);
        checkers = List.of(
                wholeCuts,
                appliedOnce,
                new SenderOrder(world, letters),
                neverLost,
                new TimersOnce(world, retiring),
                effectsOnce,
                new Stays(world, effectsOnce::mayHaveChosen));
    }

    @Override
    public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
        Step step = Step.CODEC.decode(note);
        if (!oneIncarnation.extend(agent, incarnation, turn, host, step, note)) {
            return;
        }
        world.trace(() -> "turn " + turn + " of " + agent + " commits: " + Printer.print(step));
        checkers.forEach(checker -> checker.turned(agent, step));
        for (Step.Deed deed : step.deeds()) {
            checkers.forEach(checker -> checker.committed(agent, deed));
            if (deed instanceof Step.Retired) {
                retiring(agent);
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

    /** Records that the agent has retired, or that an operator has asked it to. */
    public void retiring(String agent) {
        retiring.add(agent);
    }

    /** An operator is about to purge the agent's mailbox. Returns what is surely in it. */
    public List<Letter> purging(String agent) {
        purges.ordered(agent);
        return appliedOnce.awaitedBy(agent);
    }

    /** None of those letters may be applied from now on, and all later ones must be. */
    public void purged(String agent, List<Letter> saved) {
        purges.done(agent, lastId);
        saved.forEach(neverLost::purged);
    }

    public void purgeRefused(String agent) {
        purges.refused(agent);
    }

    public boolean isRetiring(String agent) {
        return retiring.contains(agent);
    }

    public List<String> living() {
        return names.stream().filter(name -> !retiring.contains(name)).toList();
    }

    /** The first thing that some checker still waits for. */
    public Optional<String> owed() {
        return checkers.stream()
                .flatMap(checker -> checker.owed().map(what -> checker.name() + ": " + what).stream())
                .findFirst()
                // A creation that was recalled is made again by the operator, some seconds later.
                .or(() -> living().stream()
                        .filter(name -> oneIncarnation.turns(name) == 0 && neverLost.creationWasRecalled(name))
                        .map(name -> name + " has had no turn")
                        .findFirst());
    }

    public AppliedOnce appliedOnce() {
        return appliedOnce;
    }

    public OneIncarnation oneIncarnation() {
        return oneIncarnation;
    }

    public WholeCuts wholeCuts() {
        return wholeCuts;
    }

    public NeverLost neverLost() {
        return neverLost;
    }

    public EffectsOnce effectsOnce() {
        return effectsOnce;
    }
}
