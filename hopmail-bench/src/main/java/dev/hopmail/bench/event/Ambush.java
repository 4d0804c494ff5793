package dev.hopmail.bench.event;

import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.crew.Reply;
import dev.hopmail.bench.crew.Task;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.bench.workload.Selector;
import dev.hopmail.bench.workload.Units;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Observer.HopStep;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Holds a group's next hop at a drawn step, while an event lands on one of its ends. */
final class Ambush {
    /** The steps that every hop has before it completes. */
    private static final List<HopStep> ANY_HOP = List.of(HopStep.REQUESTED, HopStep.COMMITTED, HopStep.BEFORE_LOAD);

    private static final List<HopStep> BETWEEN_DISTRICTS = List.of(
            HopStep.REQUESTED,
            HopStep.COMMITTED,
            HopStep.PARCEL_PARTLY_SENT,
            HopStep.PARCEL_COMMITTED,
            HopStep.BEFORE_LOAD);

    /** Lands the event. {@code traveller} is the agent that is hopping. */
    interface Blow {
        void land(EventTarget target, int traveller) throws InterruptedException;
    }

    private final RunContext stage;
    private final Chooser chooser;

    Ambush(RunContext stage, Chooser chooser) {
        this.stage = stage;
        this.chooser = chooser;
    }

    /** One at a time, since a server has one trap. */
    synchronized void spring(Occurrence occurrence, KeyedRandom dice, Blow blow) throws InterruptedException {
        Selector.Kind end = occurrence.event().on().kind();
        List<HopStep> steps = end.betweenDistricts() ? BETWEEN_DISTRICTS : ANY_HOP;
        HopStep step = steps.get(dice.below(steps.size()));
        Task trap = new Task.Trap(
                occurrence.number(), step, Naming.prefix(occurrence.event().group()), end.betweenDistricts());
        Task release = new Task.Release(occurrence.number());
        List<Integer> held = stage.deployment().tracers();
        CompletableFuture<Map.Entry<Integer, Reply.Trapped>> first = new CompletableFuture<>();
        for (int participant : held) {
            Futures.handle(stage.crew().ask(participant, trap), (reply, _) -> {
                if (reply instanceof Reply.Trapped trapped) {
                    first.complete(Map.entry(participant, trapped));
                }
            });
        }
        try {
            Map.Entry<Integer, Reply.Trapped> caught =
                    first.get(stage.workload().duration() - stage.board().now(), TimeUnit.MICROSECONDS);
            List<Integer> others = held.stream()
                    .filter(participant -> !participant.equals(caught.getKey()))
                    .toList();
            held = List.of(caught.getKey());
            stage.crew().tell(others, release);
            blow.land(
                    endOf(caught.getValue(), step, end),
                    Naming.number(caught.getValue().hop().agent()));
        } catch (TimeoutException | ExecutionException e) {
            throw new IllegalStateException("no such hop came before the end of the run", e);
        } finally {
            stage.crew().tell(held, release);
        }
    }

    private EventTarget endOf(Reply.Trapped trapped, HopStep step, Selector.Kind end) throws InterruptedException {
        Observer.Hop hop = trapped.hop();
        boolean heldAtSource = step.compareTo(HopStep.COMMITTED) <= 0;
        String process = switch (end) {
            case HOP_SOURCE -> hop.fromHost();
            case HOP_DEST -> hop.toHost();
            case HOP_SOURCE_DEPOT -> heldAtSource ? trapped.server() : chooser.leaderOf(hop.fromDepot());
            default -> heldAtSource ? chooser.leaderOf(hop.toDepot()) : trapped.server();
        };
        return new EventTarget(
                List.of(process),
                hop.agent() + " from " + hop.fromHost() + " to " + hop.toHost() + ", at " + Units.word(step));
    }
}
