package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.check.NoFalseAlarm;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Fault;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Patrols number their steps, and each step commands a device that its number decides. Under faults the cluster is restored
 * to random cuts, while its old hosts and client run on. An operator then resolves, resumes and unlocks for hours. No step
 * may ever act twice, no device may be locked that was not commanded after the cut, and no host may be locked whole
 * whose process ran through. Hosts are replaced, emptied and put back on older disks, and connectors change.
 */
class RandomRestoresTest {
    private static final List<Fault> FAULTS = List.of(
            Fault.HOST_CRASH,
            Fault.SERVER_CRASH,
            Fault.PARTITION,
            Fault.PAUSE,
            Fault.LINK_BREAK,
            Fault.BLACKOUT,
            Fault.BAD_WEATHER);
    private static final List<String> HOSTS = Shape.numberedHosts(4);
    private static final String HEIR = "host-9";
    private static final List<String> PATROLS =
            IntStream.range(0, 7).mapToObj(i -> "patrol-" + i).toList();
    private static final StateKey<Integer> STEP = StateKey.of("step", Integer.class);

    private boolean everShared;
    private World world;
    private Dice dice;
    private SimCluster cluster;
    private ClientNode client;
    private final List<Act> acts = new ArrayList<>();
    /** When each device's host was last given a command for it. */
    private final Map<Target, Long> lastReleased = new HashMap<>();

    /** By host, since when it has had a session of which the roster has not heard. A backup cannot vouch for those. */
    private final Map<String, Long> unclaimed = new HashMap<>();

    /** Hosts' processes that the roster has answered. A backup need not name any other. */
    private final Set<SimProcess> answered = new HashSet<>();

    private final Set<String> storedIds = new HashSet<>();
    private final List<String> route = new ArrayList<>(HOSTS);
    private final Set<String> sharingHosts = new HashSet<>();
    private final Map<SimHost, Runnable> images = new HashMap<>();

    /** By each command's id, the world's time. */
    private final Map<String, Long> recordedNanos = new HashMap<>();

    private record Act(String patrol, int step, long recordedNanos, Target device, Target narrowestLock) {}

    private record Cut(
            Backup backup,
            long beganNanos,
            long endedNanos,
            Map<String, SimProcess> processes,
            Set<SimProcess> answered,
            Map<String, Long> unclaimed) {}

    static LongStream seeds() {
        long first = Long.getLong("restores.from", 1);
        return LongStream.range(first, first + Long.getLong("restores", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noStepActsTwiceAndOnlyWhatWasCommandedIsLocked(long seed) {
        begin(seed);
        List<Cut> cuts = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            storm();
            List<String> resting =
                    PATROLS.stream().filter(_ -> dice.chance(0.3)).toList();
            resting.forEach(patrol -> await(client.pause(patrol)));
            long began = world.now();
            Map<String, SimProcess> processes = processes();
            Set<SimProcess> answeredBefore = new HashSet<>(answered);
            Map<String, Long> unclaimedBefore = Map.copyOf(unclaimed);
            cluster.hosts().forEach(host -> images.put(host, host.commands().image()));
            Backup backup = new Backup(cluster);
            cuts.add(new Cut(backup, began, world.now(), processes, answeredBefore, unclaimedBefore));
            resting.stream().filter(_ -> dice.chance(0.7)).forEach(patrol -> await(client.resume(patrol)));
            storm();
            // Often the same as before, or one from before the last restore.
            restore(dice.chance(0.5) ? cuts.getLast() : dice.pick(cuts));
            workThroughTheLocks();
        }
        assertEveryPatrolActs();
        assertThat(locks().locks()).isEmpty();
        assertThat(cluster.servers())
                .extracting(SimServer::era)
                .containsOnly(cluster.hosts().getFirst().era());
    }

    private void begin(long seed) {
        world = new World(seed);
        dice = world.dice();
        Shape shape = new Shape(3, 3, 1, HOSTS, 2, World.MILLI, 256 << 10, Tuning.DEFAULT, LogTuning.DEFAULT, Map.of());
        cluster = new SimCluster(
                world,
                shape,
                new Software(
                        Map.of("Patrol", _ -> new Patrol()),
                        host -> Map.of(
                                "gateway",
                                new Device(host.machine().name(), true, false),
                                "relay",
                                new Device(
                                        host.machine().name(),
                                        true,
                                        sharingHosts.contains(host.machine().name())),
                                "unit",
                                new Device(host.machine().name(), false, false))));
        cluster.network().tap((_, to, frame, _) -> {
            if (frame instanceof DepotFrame.Perform order) {
                lastReleased.put(Target.oneDevice(to.name(), order.effect().device()), world.now());
            } else if (frame instanceof DepotFrame.Keep) {
                unclaimed.putIfAbsent(to.name(), world.now());
            } else if (frame instanceof CallFrame.Return reply && reply.answer() instanceof RosterAnswer.Cleared) {
                unclaimed.remove(to.name());
                answered.add(to.process());
            }
            return true;
        });
        new NoFalseAlarm(cluster).start();
        cluster.start();
        client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(60));
        PATROLS.forEach(patrol -> await(client.create(patrol, "Patrol", HOSTS.getFirst(), "go")));
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await(future, 90 * World.SECOND);
    }

    private void storm() {
        Nemesis nemesis = new Nemesis(cluster, FAULTS);
        nemesis.start(World.SECOND);
        world.runFor(dice.between(World.SECOND, 5 * World.SECOND));
        nemesis.heal();
        if (dice.chance(0.5)) {
            SimHost host = cluster.host(dice.pick(route));
            host.machine().kill();
            alter(host);
            cluster.restart(host.machine());
        }
        if (!route.contains(HEIR) && dice.chance(0.15)) {
            replaceLastHost();
        }
        world.runFor(3 * World.SECOND);
        attend(false);
        world.runFor(dice.between(0, World.SECOND));
    }

    private void alter(SimHost host) {
        String name = host.machine().name();
        switch (dice.between(0, 2)) {
            case 0 -> host.loseDisk();
            case 1 -> images.getOrDefault(host, () -> {}).run();
            default -> {
                if (!sharingHosts.remove(name)) {
                    sharingHosts.add(name);
                }
                everShared = true;
            }
        }
    }

    private void replaceLastHost() {
        cluster.startAdded(addHeir());
        List<String> old = List.of(route.set(route.size() - 1, HEIR));
        await(client.call(ClusterMap.ROSTER, new RosterRequest.Drain(old, true)));
        world.runFor(3 * World.SECOND);
        await(client.call(ClusterMap.ROSTER, new RosterRequest.RemoveHosts(old)));
    }

    private ClusterMap.Host addHeir() {
        ClusterMap.Host old = cluster.founding().host(HOSTS.getLast());
        ClusterMap.Host heir = new ClusterMap.Host(HEIR, old.region(), HEIR, old.depot(), false);
        await(client.call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(heir), false)));
        return heir;
    }

    private Map<String, SimProcess> processes() {
        return route.stream()
                .collect(Collectors.toMap(
                        name -> name, name -> cluster.host(name).machine().process()));
    }

    private void restore(Cut cut) {
        SimMachine absent = cluster.host(dice.pick(route)).machine();
        switch (dice.between(0, 3)) {
            case 0 -> absent.cutPower();
            case 1 -> absent.process().pause(15 * World.SECOND);
            default -> {}
        }
        List<Act> lost = acts.stream()
                .filter(act -> act.recordedNanos() > cut.endedNanos())
                .toList();

        cut.backup().restore();
        Map<Target, Long> releasedBefore = Map.copyOf(lastReleased);
        world.runFor(5 * World.SECOND);
        cluster.restart(absent);
        if (route.contains(HEIR) && await(client.topology()).host(HEIR) == null) {
            addHeir();
            // A restore that could not ask the roster holds it too.
            Answer added = await(client.call(ClusterMap.ROSTER, new RosterRequest.ReadMap()));
            cluster.administrator().admitMembers(((ServerAnswer.CurrentMap) added).map());
        }
        world.runFor(15 * World.SECOND);
        await(client.topology());

        RosterAnswer.Locks locks = locks();
        assertThat(locks.unreported()).isEmpty();
        assertThat(lost)
                .allMatch(
                        act -> locks.locks().stream()
                                .anyMatch(lock -> lock.concerns(act.device()) || lock.concerns(act.narrowestLock())),
                        "locked");
        assertThat(route)
                .filteredOn(host -> processes().get(host) != cut.processes().get(host))
                .map(Target::wholeHost)
                .isSubsetOf(locks.locks().stream().map(Lock::target).toList());
        for (Lock lock : locks.locks()) {
            Target target = lock.target();
            if (!target.connector().isEmpty()) {
                assertThat(everShared).as("%s was shared", target).isTrue();
            } else if (target.device().isEmpty()) {
                assertThat(processes().get(target.host()))
                        .as("the process of %s", target)
                        .matches(
                                process -> process == null
                                        ? cut.processes().containsKey(target.host())
                                        : !cut.answered().contains(process),
                                "unknown to the backup");
            } else {
                assertThat(Math.max(releasedBefore.getOrDefault(target, 0L), frozenWith(target, absent)))
                        .as("when %s was last commanded", target)
                        .isGreaterThanOrEqualTo(cut.unclaimed().getOrDefault(target.host(), cut.beganNanos() + 1));
            }
        }
    }

    /** A host that was frozen reads the old era's orders when it wakes. */
    private long frozenWith(Target target, SimMachine absent) {
        return target.host().equals(absent.name()) ? lastReleased.getOrDefault(target, 0L) : 0;
    }

    private RosterAnswer.Locks locks() {
        return (RosterAnswer.Locks) await(client.call(ClusterMap.ROSTER, new RosterRequest.ListLocks("")));
    }

    /** Unlocks a device as soon as the roster allows it, and writes off any other once its patrol is past the steps that have acted. */
    private void workThroughTheLocks() {
        Map<String, Integer> furthest = new HashMap<>();
        acts.forEach(act -> furthest.merge(act.patrol(), act.step(), Math::max));
        for (int visit = 0; locks().total() > 0 || visit < 3; visit++) {
            assertThat(visit).as("visits before every lock has ended").isLessThan(1_000);
            if (visit < 3) {
                cluster.machines().forEach(machine -> machine.skewClock(machine.skewMicros() + 3_600_000_000L));
                cluster.hosts().forEach(SimHost::allClocksWereSet);
            }
            world.runFor(World.SECOND / 2);
            attend(visit >= 2);
            List<String> past = PATROLS.stream()
                    .filter(patrol -> await(client.peek(patrol)).get(STEP).orElse(0) > furthest.getOrDefault(patrol, 0))
                    .toList();
            for (Lock lock : locks().locks()) {
                String device = lock.target().device();
                boolean safe = past.size() == PATROLS.size()
                        || past.stream().anyMatch(patrol -> device.startsWith(patrol + "/"));
                if ((safe || lock.balanced()) && locks().locks().contains(lock)) {
                    await(client.call(ClusterMap.ROSTER, new RosterRequest.Unlock(lock.target(), safe)));
                }
            }
        }
        assertEveryPatrolActs();
        await(client.call(ClusterMap.ROSTER, new RosterRequest.Unlock(Target.ALL, true)));
    }

    private void assertEveryPatrolActs() {
        int before = acts.size();
        for (int visit = 0; visit < 6; visit++) {
            attend(true);
            world.runFor(World.SECOND);
        }
        assertThat(acts.subList(before, acts.size())).extracting(Act::patrol).containsAll(PATROLS);
    }

    private void attend(boolean resuming) {
        for (String patrol : PATROLS) {
            AgentInfo info = await(client.inspect(patrol));
            info.effects().stream()
                    .filter(AgentInfo.PendingEffect::unknown)
                    .forEach(effect -> await(client.resolve(patrol, effect.id(), true)));
            if (resuming && info.phase() == AgentInfo.Phase.PAUSED) {
                await(client.resume(patrol));
            }
        }
    }

    private final class Patrol implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.setTimer("next", Duration.ZERO);
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            int step = turn.get(STEP, 0) + 1;
            int number = PATROLS.indexOf(turn.self());
            String host = route.get((number + step / 3) % route.size());
            turn.set(STEP, step);
            if (!host.equals(turn.host())) {
                turn.hop(host);
            }
            String device = turn.self() + "/" + step % 5;
            // Without a deadline, a command that a sharing host recorded would wait for another that shares.
            Effect command = number == 6
                    ? Effect.of("relay", device, step).within(Duration.ofSeconds(1))
                    : Effect.of(number % 2 == 0 ? "gateway" : "unit", device, step);
            String id = turn.effect(command.at(host));
            recordedNanos.put(id, world.now());
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            if (outcome.status() != Outcome.Status.UNKNOWN) {
                turn.setTimer("next", Duration.ofMillis(100L + 150L * PATROLS.indexOf(turn.self())));
            }
        }
    }

    private final class Device implements Connector {
        private final String host;
        private final boolean storesIds;
        private final boolean shared;

        Device(String host, boolean storesIds, boolean shared) {
            this.host = host;
            this.storesIds = storesIds;
            this.shared = shared;
        }

        @Override
        public boolean shared() {
            return shared;
        }

        @Override
        public boolean storesIds() {
            return storesIds;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            if (!storesIds || storedIds.add(command.id())) {
                Act act = new Act(
                        command.agent(),
                        command.payload().as(Integer.class),
                        recordedNanos.get(command.id()),
                        Target.oneDevice(host, command.device()),
                        shared ? Target.shared("relay") : Target.oneDevice(host, command.device()));
                acts.stream()
                        .filter(earlier -> earlier.patrol().equals(act.patrol()) && earlier.step() == act.step())
                        .forEach(earlier -> world.fail(new AssertionError(act + " repeats " + earlier)));
                acts.add(act);
            }
            CompletableFuture<Result> answer = new CompletableFuture<>();
            world.after(dice.anyScale(World.MILLI, 300 * World.MILLI), () -> answer.complete(new Result(true, "")));
            return answer;
        }
    }
}
