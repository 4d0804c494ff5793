package dev.hopmail.sim.load;

import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Broadcast;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.broadcast.Coordinator;
import dev.hopmail.core.broadcast.Courier;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.check.MatchesReached;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Searches and broadcasts among {@link Listener}s, from callers that die, race and repeat each other. */
public final class Announcer {
    private static final long PATIENCE = 60 * World.SECOND;

    private final SimCluster cluster;
    private final World world;
    private final Dice dice;
    private final MatchesReached checker;
    private final BooleanSupplier busy;
    private final List<SimMachine> machines;
    private final Map<SimMachine, ClientNode> callers = new HashMap<>();
    private final Map<String, AgentFilter> filters = new LinkedHashMap<>();
    private final Map<String, Broadcast> firstDone = new LinkedHashMap<>();

    public Announcer(SimCluster cluster, MatchesReached checker, BooleanSupplier busy) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
        this.checker = checker;
        this.busy = busy;
        this.machines = Stream.generate(cluster::addClientMachine).limit(3).toList();
    }

    public void start() {
        ClientNode founder = patientClient();
        List<CompletableFuture<?>> created = new ArrayList<>();
        for (int i = dice.between(3, 20); i > 0; i--) {
            created.add(founder.create("agent-" + i + (dice.chance(0.4) ? Listener.FICKLE : ""), Listener.TYPE));
        }
        created.forEach(creation -> world.await(creation, PATIENCE));
        world.repeat(100 * World.MILLI, busy, this::search);
        world.repeat(500 * World.MILLI, busy, this::announce);
        world.repeat(World.SECOND, busy, () -> dice.pick(machines).kill());
    }

    private ClientNode patientClient() {
        return cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(30));
    }

    private ClientNode anyCaller() {
        SimMachine machine = dice.pick(machines);
        if (!machine.up()) {
            callers.remove(machine);
        }
        return callers.computeIfAbsent(
                machine, _ -> cluster.connect(machine, Duration.ofMillis(dice.anyScale(200, 5_000))));
    }

    private void search() {
        String tag = dice.pick(Listener.FEEDERS);
        MatchesReached.Span span = checker.searchBegins(tag);
        hear(pages(anyCaller(), AgentFilter.tagged(Listener.TAG, tag), "", dice.oneOf(1, 3, 1_000)), names -> {
            world.reach("search answered");
            checker.found(span, names);
        });
    }

    private static CompletableFuture<List<String>> pages(
            ClientNode client, AgentFilter filter, String after, int size) {
        return client.find(filter, after, size)
                .thenCompose(page -> page.size() < size
                        ? CompletableFuture.completedFuture(page)
                        : pages(client, filter, page.getLast(), size)
                                .thenApply(rest -> Stream.concat(page.stream(), rest.stream())
                                        .toList()));
    }

    private void announce() {
        String id = "storm-" + filters.size();
        String tag = dice.pick(Listener.FEEDERS);
        AgentFilter filter = AgentFilter.tagged(Listener.TAG, tag);
        filters.put(id, filter);
        checker.broadcastBegins(id, tag);
        for (int left = dice.between(1, 5); left > 0; left--) {
            world.after(dice.anyScale(World.MILLI, 3 * World.SECOND), () -> {
                if (busy.getAsBoolean()) {
                    hear(anyCaller().broadcast(id, filter, id), this::follow);
                }
            });
        }
    }

    private void follow(Broadcast broadcast) {
        checker.acknowledged(broadcast.id());
        if (broadcast.done()) {
            firstDone.putIfAbsent(broadcast.id(), broadcast);
        } else if (busy.getAsBoolean()) {
            world.after(20 * World.MILLI, () -> hear(anyCaller().broadcastStatus(broadcast.id()), this::follow));
        }
    }

    private <T> void hear(CompletableFuture<T> call, Consumer<T> success) {
        var _ = call.thenAccept(success).exceptionally(thrown -> {
            if (!(thrown.getCause() instanceof HopmailException refusal
                    && (refusal.problem() == Problem.TIMEOUT || refusal.problem() == Problem.OVERLOADED))) {
                world.fail(new AssertionError("a call failed with " + thrown, thrown));
            }
            return null;
        });
    }

    /** In a healed cluster. */
    public void finish() {
        ClientNode client = patientClient();
        // Longer than any caller waits.
        world.runFor(6 * World.SECOND);
        machines.forEach(SimMachine::kill);
        // Outboxes need not empty, since a dead caller's courier may have asked after a coordinator that does not
        // exist.
        awaitNone(client, "has mail", agent -> agent.mailbox() > 0);
        List<String> made = list(client).stream()
                .filter(agent -> agent.type().equals(Coordinator.TYPE))
                .map(AgentInfo::name)
                .toList();
        filters.forEach((id, filter) -> {
            if (!made.contains("broadcast/" + id)) {
                world.reach("broadcast made only by its repeat");
                checker.wasNeverMade(id);
            }
            follow(world.await(client.broadcast(id, filter, id), PATIENCE));
        });
        dismissSpareCouriers(client);
        filters.keySet().forEach(id -> follow(world.await(client.broadcastStatus(id), PATIENCE)));
        if (firstDone.size() < filters.size()) {
            throw new Violation("Progress", "only these broadcasts are done: " + firstDone.keySet());
        }
        for (Broadcast broadcast : firstDone.values()) {
            checker.wasDone(broadcast);
            world.reach("broadcast letter sent", broadcast.sent());
            world.reach("broadcast letter returned", broadcast.returned());
        }
    }

    /** Sets the clocks past their patience. */
    private void dismissSpareCouriers(ClientNode client) {
        world.runFor(World.SECOND);
        Predicate<AgentInfo> isCourier = agent -> agent.type().equals(Courier.TYPE);
        world.reach("spare courier", list(client).stream().filter(isCourier).count());
        cluster.machines()
                .forEach(machine -> machine.skewClock(Duration.ofHours(12).toNanos() / 1_000));
        cluster.hosts().forEach(SimHost::allClocksWereSet);
        awaitNone(client, "is a courier or has mail", isCourier.or(agent -> agent.mailbox() > 0));
    }

    private void awaitNone(ClientNode client, String what, Predicate<AgentInfo> which) {
        for (long began = world.now(); list(client).stream().anyMatch(which); world.runFor(World.SECOND)) {
            if (world.now() - began > PATIENCE) {
                throw new Violation(
                        "Progress",
                        "each of these " + what + ": "
                                + list(client).stream().filter(which).toList());
            }
        }
    }

    private List<AgentInfo> list(ClientNode client) {
        return world.await(client.agents(new ServerRequest.ListAgents("", 1_000, "", "", "", null)), PATIENCE);
    }
}
