package dev.hopmail.sim.register;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Turn;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterState;
import dev.hopmail.sim.Plan;
import dev.hopmail.sim.Report;
import dev.hopmail.sim.check.DepotsAgree;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Fault;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed in which several agents command a few devices, while an operator moves those and removes their hosts. */
public final class RegisterSimulation {
    private static final String TYPE = "Switcher";
    private static final String UNIT = "unit";
    private static final List<String> DEVICES = List.of("tie-1", "tie-2", "tie-3");
    private static final List<String> AGENTS = List.of("crew-1", "crew-2", "crew-3");
    private static final long PATIENCE_NANOS = 180 * World.SECOND;

    /** Those that would make hosts leave or drain beside the operator. */
    private static final Set<Fault> LEFT_OUT = Set.of(Fault.DRAIN, Fault.HOST_MOVE, Fault.CLIENT_CRASH);

    private final long seed;
    private final World world;
    private final Dice dice;
    private final DevicesFollowed check;
    private final List<String> hosts = new ArrayList<>();
    /** By a command's id. */
    private final Map<String, String> triedAt = new HashMap<>();
    /** The outcomes that the operator has yet to resolve. */
    private final List<Consumer<ClientNode>> chores = new ArrayList<>();

    private boolean storm = true;
    private boolean ordering;

    /** What an agent is told to close. */
    public record Job(String host, String device) {}

    public RegisterSimulation(long seed) {
        this.seed = seed;
        world = new World(seed);
        dice = world.dice();
        check = new DevicesFollowed(world);
    }

    public RegisterSimulation tracing(Consumer<String> lines) {
        world.traceTo(lines);
        return this;
    }

    public Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(dice))).replayedWith("--devices");
    }

    private void play(Plan plan) {
        SimCluster cluster = new SimCluster(
                world,
                plan.shape(),
                new Software(Map.of(TYPE, _ -> new Switcher()), process -> Map.of(UNIT, new Unit(process))));
        hosts.addAll(plan.shape().hosts());
        Nemesis nemesis = new Nemesis(
                cluster,
                plan.faults().stream()
                        .filter(fault -> !LEFT_OUT.contains(fault))
                        .toList());
        new DepotsAgree(cluster).start();
        cluster.start();
        ClientNode client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(10));
        world.runFor(3 * World.SECOND);
        AGENTS.forEach(agent -> world.await(client.create(agent, TYPE, null, null), PATIENCE_NANOS));
        nemesis.start(2 * plan.faultGapNanos());
        world.repeat(100 * World.MILLI, () -> storm, () -> command(client));
        world.repeat(300 * World.MILLI, () -> storm, () -> rewire(client));
        world.repeat(4 * World.SECOND, () -> storm, () -> hold(client, cluster));
        world.repeat(World.SECOND, () -> storm, () -> {
            if (!chores.isEmpty()) {
                chores.removeFirst().accept(client);
            }
        });
        world.runFor(3 * plan.stormNanos());
        storm = false;
        nemesis.heal();
        if (!world.runUntil(() -> !ordering, PATIENCE_NANOS)) {
            throw new Violation("Progress", "an order about devices has had no answer");
        }
    }

    private void command(ClientNode client) {
        String device = dice.pick(DEVICES);
        String host = check.hostOf(device);
        if (!host.isEmpty()) {
            var _ = client.sender("ops").send(dice.pick(AGENTS), new Job(host, device));
        }
    }

    private void hold(ClientNode client, SimCluster cluster) {
        String owner = check.hostOf(dice.pick(DEVICES));
        String host = owner.isEmpty() ? dice.pick(hosts) : owner;
        HoldScope scope = dice.chance(0.7)
                ? HoldScope.ofHost(host)
                : HoldScope.ofRegion(cluster.founding().regionOfHost(host));
        Map<String, Long> before = check.changes();
        then(client.hold(scope, "dispatcher", "work"), (status, _) -> {
            if (status != null) {
                check.held(status, before, cluster.founding());
                world.after(dice.between(2 * World.SECOND, 5 * World.SECOND), () -> release(client, status));
            }
        });
    }

    private void release(ClientNode client, HoldStatus status) {
        check.ending(status.hold().id());
        then(client.releaseHold(status.hold().id()), (_, problem) -> {
            if (problem != null && storm) {
                world.after(World.SECOND, () -> release(client, status));
            }
        });
    }

    /** One order at a time. */
    private void rewire(ClientNode client) {
        if (ordering) {
            return;
        }
        String device = dice.pick(DEVICES);
        String host = dice.pick(hosts);
        if (hosts.size() > 2 && check.isBarred(device) && !check.hostOf(device).isEmpty() && dice.chance(0.15)) {
            remove(client, check.hostOf(device));
        } else if (dice.chance(0.2)) {
            order(client, new RosterRequest.UnassignDevices(List.of(device)), List.of(device), "", () -> {});
        } else {
            order(client, new RosterRequest.AssignDevices(host, List.of(device), true), List.of(device), host, () -> {
                world.reach(check.isBarred(device) ? "a barred device moved" : "a device moved");
                var _ = client.sender("ops").send(dice.pick(AGENTS), new Job(host, device));
            });
        }
    }

    private void remove(ClientNode client, String host) {
        List<String> devices = DEVICES.stream()
                .filter(device -> check.hostOf(device).equals(host))
                .toList();
        Runnable removed = () -> {
            hosts.remove(host);
            world.reach("a host was removed");
        };
        if (dice.chance(0.5)) {
            order(client, new RosterRequest.Revoke(RosterState.revocationOfHost(host)), devices, "", removed);
        } else {
            order(
                    client,
                    new RosterRequest.Drain(List.of(host), true),
                    List.of(),
                    "",
                    () -> order(client, new RosterRequest.RemoveHosts(List.of(host)), devices, "", removed));
        }
    }

    /** If it is obeyed, those devices are at that host. */
    private void order(ClientNode client, RosterRequest request, List<String> devices, String host, Runnable obeyed) {
        List<String> before = devices.stream().map(check::hostOf).toList();
        ordering = true;
        devices.forEach(check::ordering);
        world.trace(() -> "order " + request);
        insist(client, request, done -> {
            world.trace(() -> (done ? "obeyed " : "refused ") + request);
            ordering = false;
            for (int i = 0; i < devices.size(); i++) {
                check.ordered(devices.get(i), done ? host : before.get(i));
            }
            if (done) {
                obeyed.run();
            } else {
                world.reach("an order about devices was refused");
            }
        });
    }

    private void insist(ClientNode client, RosterRequest request, Consumer<Boolean> answered) {
        then(client.call(ClusterMap.ROSTER, request), (_, problem) -> {
            if (problem == null || problem == Problem.CONFLICT) {
                answered.accept(problem == null);
            } else {
                world.after(200 * World.MILLI, () -> insist(client, request, answered));
            }
        });
    }

    private <T> void then(CompletableFuture<T> call, BiConsumer<@Nullable T, @Nullable Problem> action) {
        var _ = call.whenComplete((value, error) -> world.after(0, () -> action.accept(value, problemOf(error))));
    }

    private static @Nullable Problem problemOf(@Nullable Throwable error) {
        return error == null
                ? null
                : error instanceof HopmailException known ? known.problem() : problemOf(error.getCause());
    }

    private final class Switcher implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            Job job = message.as(Job.class);
            if (hosts.contains(job.host())) {
                if (!turn.host().equals(job.host())) {
                    turn.hop(job.host());
                }
                turn.effect(Effect.at(job.host(), UNIT, job.device(), "close").within(Duration.ofSeconds(2)));
            }
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            if (outcome.status() == Outcome.Status.UNKNOWN) {
                if (turn.host().equals(triedAt.get(outcome.id()))) {
                    check.unknown(outcome.id(), outcome.device(), turn.host());
                }
                String agent = turn.self();
                chores.add(client -> {
                    check.ending(outcome.id());
                    var _ = client.resolve(agent, outcome.id(), true);
                });
            }
        }
    }

    /** It stores no ids, and some of its answers are lost. */
    private final class Unit implements Connector {
        private final SimProcess host;

        Unit(SimProcess host) {
            this.host = host;
        }

        @Override
        public boolean storesIds() {
            return false;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            CompletableFuture<Result> answer = new CompletableFuture<>();
            if (host.alive()) {
                triedAt.put(command.id(), command.host());
                check.attempted(command);
                boolean lost = dice.chance(0.03);
                host.background(10 * World.MILLI, () -> {
                    var _ = lost
                            ? answer.completeExceptionally(new TimeoutException())
                            : answer.complete(new Result(true, ""));
                });
            }
            return answer;
        }
    }
}
