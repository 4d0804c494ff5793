package dev.hopmail.sim.scenario;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Sender;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Six hosts, each with a gateway that stores ids and a unit that does not, and one agent, created on host-1. */
final class Substations {
    static final String GATEWAY = "gateway";
    static final String UNIT = "unit";
    /** A unit's connector that only host-5 has. */
    static final String RARE = "rare";

    static final String CREW = "crew";

    final World world;
    final SimCluster cluster;
    final ClientNode client;
    final List<Connector.Command> attempts = new ArrayList<>();
    /** As "command@host". */
    final List<String> operated = new ArrayList<>();

    final Set<Outcome> outcomes = new LinkedHashSet<>();
    final Set<DeviceReading> readings = new LinkedHashSet<>();
    /** What each host reports from its next start. */
    final Map<String, HostProfile> profiles = new HashMap<>();

    long answerNanos = 20 * World.MILLI;
    long readNanos;
    /** While it is set, each attempt fails with it. */
    @Nullable
    RuntimeException failure;
    /** If it is set, it stands in for the device in the next attempt at a command. */
    @Nullable
    Function<Connector.Command, CompletableFuture<Connector.Result>> nextAttempt;

    boolean shared;
    /** Whether an attempt ends its host, which starts again a second later. */
    Predicate<Connector.Command> deadly = _ -> false;

    private final Sender sender;
    private final List<Consumer<Turn>> turns = new ArrayList<>();
    private final Map<String, Consumer<Turn>> reactions = new HashMap<>();
    private final Set<String> storedIds = new HashSet<>();

    Substations(long seed, int districtSize) {
        this(seed, districtSize, Map.of());
    }

    Substations(long seed, int districtSize, Map<String, String> machines) {
        this(seed, districtSize, machines, _ -> {});
    }

    Substations(long seed, int districtSize, Map<String, String> machines, Consumer<SimCluster> beforeStart) {
        world = new World(seed);
        Shape shape = new Shape(
                machines.isEmpty() ? 3 : 6,
                3,
                1,
                Shape.numberedHosts(6),
                districtSize,
                World.MILLI,
                256 << 10,
                Tuning.DEFAULT,
                LogTuning.DEFAULT,
                machines);
        cluster = new SimCluster(
                world,
                shape,
                new Software(
                        Map.of("Crew", _ -> new Crew()),
                        host -> Map.of(
                                GATEWAY,
                                new Device(host.machine().name(), true),
                                UNIT,
                                new Device(host.machine().name(), false),
                                host.machine().name().equals("host-5") ? RARE : "spare",
                                new Device(host.machine().name(), false)),
                        profiles));
        beforeStart.accept(cluster);
        cluster.start();
        client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(30));
        sender = new ReceiptSender(client.sender("ops"));
        await(client.create(CREW, "Crew", "host-1", null));
        await(client.read(CREW));
        run(turn -> {});
        runSeconds(1);
    }

    /** As {@link #run}, with a handler that then works for that long. */
    void runSlowly(int seconds, Consumer<Turn> handler) {
        cluster.hosts().forEach(host -> host.allowBlocking(true));
        run(turn -> {
            handler.accept(turn);
            Fiber.sleep(seconds * World.SECOND);
        });
    }

    /** Sends the agent a message, on which it does that. */
    void run(Consumer<Turn> turn) {
        var _ = sender.send(CREW, script(turn));
    }

    /** The message on which an agent does that. */
    int script(Consumer<Turn> turn) {
        turns.add(turn);
        return turns.size() - 1;
    }

    /** An event is {@code arrival}, {@code timer}, or the name of a device whose command or read has ended. */
    void on(String event, Consumer<Turn> reaction) {
        reactions.put(event, reaction);
    }

    void runSeconds(double seconds) {
        world.runFor((long) (seconds * World.SECOND));
    }

    void awaitAttempt() {
        world.runUntil(() -> !attempts.isEmpty(), World.SECOND);
    }

    <T> T await(CompletableFuture<T> future) {
        return world.await(future, 60 * World.SECOND);
    }

    AgentInfo inspect() {
        return await(client.inspect(CREW));
    }

    String host() {
        return inspect().location().host();
    }

    List<Outcome.Status> statuses() {
        return outcomes.stream().map(Outcome::status).toList();
    }

    void kill(String host) {
        cluster.host(host).machine().kill();
    }

    void restart(String host) {
        cluster.restart(cluster.host(host).machine());
    }

    private final class Crew implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turns.get(message.as(Integer.class)).accept(turn);
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            outcomes.add(outcome);
            react(turn, outcome.device());
        }

        @Override
        public void onReading(Turn turn, DeviceReading reading) {
            readings.add(reading);
            react(turn, reading.device());
        }

        @Override
        public void onArrival(Turn turn, Arrival arrival) {
            react(turn, "arrival");
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            react(turn, "timer");
        }

        private void react(Turn turn, String event) {
            reactions.getOrDefault(event, _ -> {}).accept(turn);
        }
    }

    private final class Device implements Connector {
        private final String host;
        private final boolean storesIds;

        Device(String host, boolean storesIds) {
            this.host = host;
            this.storesIds = storesIds;
        }

        @Override
        public boolean storesIds() {
            return storesIds;
        }

        @Override
        public boolean shared() {
            return shared;
        }

        /** Gives all that has been operated and the host's name, or as many bytes as the query says. */
        @Override
        public CompletableFuture<Value> read(Command query) {
            attempts.add(query);
            if (deadly.test(query)) {
                return endHost();
            }
            Object value = query.payload().is(Integer.class)
                    ? new byte[query.payload().as(Integer.class)]
                    : operated + " at " + host;
            if (failure != null) {
                return CompletableFuture.failedFuture(failure);
            }
            return readNanos == 0
                    ? CompletableFuture.completedFuture(Value.of(value))
                    : after(readNanos, Value.of(value));
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            attempts.add(command);
            if (deadly.test(command)) {
                return endHost();
            }
            var standIn = nextAttempt;
            if (standIn != null) {
                nextAttempt = null;
                return standIn.apply(command);
            }
            if (failure != null) {
                return CompletableFuture.failedFuture(failure);
            }
            if (!storesIds || storedIds.add(host + command.id())) {
                operated.add(command.payload().as(String.class) + "@" + host);
            }
            return after(answerNanos, new Result(true, ""));
        }

        private <T> CompletableFuture<T> endHost() {
            world.after(0, () -> cluster.host(host).crash());
            world.after(World.SECOND, () -> restart(host));
            return new CompletableFuture<>();
        }

        private <T> CompletableFuture<T> after(long nanos, T result) {
            CompletableFuture<T> answer = new CompletableFuture<>();
            world.after(nanos, () -> answer.complete(result));
            return answer;
        }
    }
}
