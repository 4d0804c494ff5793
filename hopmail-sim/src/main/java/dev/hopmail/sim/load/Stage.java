package dev.hopmail.sim.load;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.sim.check.HoldsStop;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.Letter;
import dev.hopmail.sim.check.LocksHold;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all of a run's load shares. */
public final class Stage {
    final World world;
    final Dice dice;
    final Ledger ledger;
    final LocksHold locks;
    final HoldsStop holds;
    final Habits habits;
    final Extras extras;
    final List<String> hosts;
    private final Set<String> failing = new HashSet<>();
    private boolean busy = true;

    /** How likely a worker is to emit in a turn. */
    double emit;
    /** The device that a host was last given a command for. */
    String lastDevice = "none";

    /** Whether an operator is running a restore. */
    boolean restoring;

    /** The latest that a restore has announced. */
    long era;
    /** Rises as a restore announces its era, and again once no earlier era can answer. So it is odd in between. */
    int eraChanges;

    public Stage(World world, Ledger ledger, Habits habits, Extras extras, List<String> hosts) {
        this.world = world;
        this.dice = world.dice();
        this.ledger = ledger;
        this.locks = new LocksHold(world);
        this.holds = new HoldsStop(world);
        this.habits = habits;
        this.extras = extras;
        this.hosts = hosts;
    }

    /** From now on nothing new is started, so that all work runs out. */
    public void windDown() {
        busy = false;
    }

    boolean busy() {
        return busy;
    }

    /** Whether the agent's last handler threw. The next probably will too, so that some agents are paused. */
    boolean failing(String agent) {
        return failing.contains(agent);
    }

    void failed(String agent, boolean failed) {
        var _ = failed ? failing.add(agent) : failing.remove(agent);
    }

    String anyAgent() {
        String agent = dice.pick(ledger.names());
        return ledger.isRetiring(agent) ? dice.pick(ledger.names()) : agent;
    }

    byte[] payload(long id) {
        return Letter.encode(id, dice.chance(0.02) ? dice.between(0, 2_000) : 0);
    }

    /**
     * Handles a call's result or its refusal. A future would swallow any other exception, so that ends the run. Also
     * checks what every call about an agent may be told.
     */
    <T extends @Nullable Object> void call(
            String agent, Supplier<CompletableFuture<T>> call, Consumer<T> success, Consumer<Problem> failure) {
        hear(agent, ledger.oneIncarnation().turns(agent) > 0, call.get(), success, failure);
    }

    /** As {@link #call}, where {@code existed} says whether "no such agent" would be a wrong answer. */
    <T extends @Nullable Object> void hear(
            String agent, boolean existed, CompletableFuture<T> call, Consumer<T> success, Consumer<Problem> failure) {
        int changesAtStart = eraChanges;
        var _ = call.whenComplete((value, thrown) -> {
            Throwable error = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            try {
                if (eraChanges != changesAtStart || eraChanges % 2 == 1) {
                    // The answer may be from a future that has been taken back.
                    failure.accept(Problem.TIMEOUT);
                } else if (error == null) {
                    success.accept(value);
                } else if (error instanceof HopmailException refusal) {
                    told(agent, existed, refusal.problem());
                    failure.accept(refusal.problem());
                } else {
                    world.fail(new AssertionError("a call about " + agent + " failed with " + error, error));
                }
            } catch (RuntimeException e) {
                world.fail(new AssertionError(e));
            }
        });
    }

    void told(String agent, boolean existed, Problem problem) {
        world.reach("client told " + problem);
        if (problem == Problem.RETIRED) {
            ledger.neverLost().toldRetired(agent);
        } else if (problem == Problem.UNKNOWN_AGENT && existed) {
            ledger.neverLost().toldUnknown(agent);
        }
    }
}
