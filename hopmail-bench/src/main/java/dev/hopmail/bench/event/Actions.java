package dev.hopmail.bench.event;

import dev.hopmail.bench.agent.Cue;
import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.crew.Reply;
import dev.hopmail.bench.crew.Task;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.bench.workload.Range;
import dev.hopmail.bench.workload.Real;
import dev.hopmail.bench.workload.WorkloadEvent;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.cluster.ClusterFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Starts and ends what each action does. */
final class Actions {
    private static final Duration ROSTER_WAIT = Duration.ofMinutes(1);

    /** A fault's hops are drawn from this much of its first second, which leaves the rest for the hop itself. */
    private static final int RALLY_MICROS = 900_000;

    /** The rest of an occurrence, which is run when its time is up. */
    interface Ending {
        void run() throws InterruptedException;
    }

    private final RunContext stage;
    private final Roll roll;
    private final BreakerRoute breaker;
    private final List<Occurrence> all;
    private final Consumer<String> progress;
    private final Sender cues;

    Actions(RunContext stage, Roll roll, BreakerRoute breaker, List<Occurrence> all, Consumer<String> progress) {
        this.stage = stage;
        this.roll = roll;
        this.breaker = breaker;
        this.all = all;
        this.progress = progress;
        cues = stage.admin().sender(ClusterFolder.ADMIN + "/events");
    }

    /** Does the action to the occurrence's target. Its ending is run after the occurrence has been marked as ended. */
    Ending begin(Occurrence occurrence, KeyedRandom dice) throws InterruptedException {
        return switch (occurrence.event().action()) {
            case KILL, BLACKOUT, PAUSE -> stop(occurrence);
            case PARTITION, ONE_WAY, LINK ->
                impair(occurrence, occurrence.target().processes());
            case SLOW_DISK, CLOCK -> {
                afflict(occurrence);
                yield () -> afflict(occurrence);
            }
            case STARVE -> starve(occurrence);
            case ADD_SERVER -> {
                for (String server : occurrence.target().servers()) {
                    tellRoster(new RosterRequest.AddServer(addSpareBeside(server), true));
                }
                yield () -> {};
            }
            case BACKUP -> backUp(occurrence);
            case DRAIN -> {
                drain(occurrence, true);
                yield () -> drain(occurrence, false);
            }
            case FAULT -> {
                rally(occurrence, dice);
                yield () -> {};
            }
        };
    }

    private Ending stop(Occurrence occurrence) throws InterruptedException {
        WorkloadEvent event = occurrence.event();
        List<String> victims = roll.stop(occurrence.target().processes());
        stage.groups().setStopped(victims, true);
        Ending silence = event.action() == WorkloadEvent.Action.BLACKOUT ? impair(occurrence, victims) : () -> {};
        stage.crew().tell(roll.participantsOf(victims), new Task.Stop(victims, event.action()));
        if (occurrence.destroys()) {
            return () -> replace(victims);
        }
        return () -> {
            silence.run();
            stage.crew().tell(roll.participantsOf(victims), new Task.Revive(victims, event.disk()));
            stage.groups().setStopped(victims, false);
            roll.revive(victims);
        };
    }

    private Ending starve(Occurrence occurrence) throws InterruptedException {
        List<String> victims = occurrence.target().processes();
        Set<Integer> told = roll.participantsOf(victims);
        stage.crew()
                .tell(
                        told,
                        new Task.Starve(
                                occurrence.number(), victims, occurrence.event().frozen()));
        return () -> stage.crew().tell(told, new Task.Heal(occurrence.number()));
    }

    private Ending backUp(Occurrence occurrence) {
        CompletableFuture<?> taken = stage.crew()
                .ask(stage.deployment().archivist(), new Task.BackUp())
                .thenRun(() -> progress.accept(
                        "the backup took " + (stage.board().now() - occurrence.landed()) / 1_000 + " ms"));
        return () -> Futures.await("the backup", ROSTER_WAIT, taken);
    }

    private void replace(List<String> lost) throws InterruptedException {
        for (String server : new EventTarget(lost, "").servers()) {
            tellRoster(new RosterRequest.RemoveServer(
                    server, addSpareBeside(server).name()));
            var current = (ServerAnswer.CurrentMap) tellRoster(new RosterRequest.ReadMap());
            stage.groups().setTopology(new Topology(current.map()));
        }
    }

    private ClusterMap.Server addSpareBeside(String server) throws InterruptedException {
        ClusterMap.Server added;
        try {
            added = roll.spareFor(server);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        stage.crew()
                .ask(
                        roll.participantsOf(List.of(added.name())),
                        new Task.StartSpare(added),
                        Reply.Done.class,
                        ROSTER_WAIT);
        return added;
    }

    private Answer tellRoster(RosterRequest request) throws InterruptedException {
        return Futures.await(
                "the roster's " + request.getClass().getSimpleName(),
                ROSTER_WAIT,
                stage.admin().call(ClusterMap.ROSTER, request));
    }

    private Ending impair(Occurrence occurrence, List<String> on) throws InterruptedException {
        boolean blackout = occurrence.event().action() == WorkloadEvent.Action.BLACKOUT;
        Task.Impair impair = new Task.Impair(
                occurrence.number(), occurrence.event(), on, blackout ? List.of() : roll.peers(occurrence.event(), on));
        // Only servers talk to hosts, so nobody else need know that hosts have gone silent.
        List<Integer> told = blackout && on.stream().allMatch(Naming::isHost)
                ? stage.deployment().tracers()
                : stage.deployment().everyone();
        breaker.add(impair);
        stage.crew().tell(told, impair);
        return () -> {
            breaker.remove(occurrence.number());
            stage.crew().tell(told, new Task.Heal(occurrence.number()));
        };
    }

    /** Gives each of the occurrence's processes the sum of the slow disks and wrong clocks now in force on it. */
    private synchronized void afflict(Occurrence changed) throws InterruptedException {
        Map<String, List<WorkloadEvent>> causes = new HashMap<>();
        for (Occurrence other : all) {
            if (other.inForce()
                    && (other.event().action() == WorkloadEvent.Action.SLOW_DISK
                            || other.event().action() == WorkloadEvent.Action.CLOCK)) {
                other.target()
                        .processes()
                        .forEach(name -> causes.computeIfAbsent(name, _ -> new ArrayList<>())
                                .add(other.event()));
            }
        }
        var alike = changed.target().processes().stream()
                .collect(Collectors.groupingBy(name -> causes.getOrDefault(name, List.of())));
        for (var entry : alike.entrySet()) {
            List<WorkloadEvent> events = entry.getKey();
            stage.crew()
                    .tell(
                            roll.participantsOf(entry.getValue()),
                            new Task.Afflict(
                                    entry.getValue(),
                                    events.stream()
                                            .mapToLong(WorkloadEvent::delay)
                                            .sum(),
                                    events.stream()
                                            .mapToLong(WorkloadEvent::skew)
                                            .sum(),
                                    Real.of(events.stream()
                                                    .mapToDouble(event ->
                                                            1 + event.drift().value())
                                                    .reduce(1, (a, b) -> a * b)
                                            - 1)));
        }
        if (changed.event().action() == WorkloadEvent.Action.CLOCK) {
            // Their timers were set by the clock as it was. Woken, they set them again, and the load keeps its
            // schedule.
            stage.census().refresh();
            BitSet stepped = changed.target().hosts();
            int[] hosts = stage.census().hosts();
            IntStream.range(0, hosts.length)
                    .filter(agent -> stepped.get(hosts[agent]))
                    .forEach(agent -> cue(agent, new Cue.Wake(false)));
        }
    }

    private void cue(int agent, Cue cue) {
        var _ = cues.send(stage.script().name(agent), cue.payload());
    }

    private void drain(Occurrence occurrence, boolean draining) throws InterruptedException {
        BitSet hosts = occurrence.target().hosts();
        for (Occurrence other : all) {
            if (!draining && other.inForce() && other.event().action() == WorkloadEvent.Action.DRAIN) {
                hosts.andNot(other.target().hosts());
            }
        }
        Task notice = new Task.NoticeDraining(hosts.stream().boxed().toList(), draining);
        if (draining) {
            stage.crew().tell(stage.deployment().everyone(), notice);
        }
        if (!hosts.isEmpty()) {
            tellRoster(new RosterRequest.Drain(
                    hosts.stream().mapToObj(Naming::host).toList(), draining));
        }
        if (!draining) {
            stage.crew().tell(stage.deployment().everyone(), notice);
        }
    }

    private void rally(Occurrence occurrence, KeyedRandom dice) {
        WorkloadEvent event = occurrence.event();
        Range group = stage.workload().groups().get(event.group()).agents();
        List<Integer> hosts = occurrence.target().hosts().stream().boxed().toList();
        long until = occurrence.landed() + event.timing().length();
        int first = dice.below(group.size());
        BitSet drawn = new BitSet();
        for (int i = 0; i < event.count(); i++) {
            int agent = group.start() + (first + i) % group.size();
            drawn.set(agent);
            long hopAt = occurrence.landed()
                    + dice.below((int) Math.min(RALLY_MICROS, event.timing().length() / 2 + 1));
            cue(agent, new Cue.Rally(hosts, hopAt, until));
        }
        occurrence.hit(drawn);
    }
}
