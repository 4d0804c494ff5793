package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Connector;
import dev.hopmail.api.EventGap;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Location;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * A cluster for one scripted story. Its agents write what happens to them into a diary in their state, and then do
 * whatever the story has set for that event.
 */
final class Rig {
    static final String TYPE = "Diarist";
    /** The diary's line for the notice that a spool gives after each reboot. */
    static final String REBOOT = "reboot";

    static final StateKey<Integer> COUNT = StateKey.of("count", Integer.class);

    private static final long PATIENCE = 60 * World.SECOND;
    private static final long SEED = Long.getLong("rig.seed", 1);

    /** What an agent does about an event. */
    interface Reaction {
        void react(Turn turn, SimHost host);
    }

    final World world = new World(SEED);
    final SimCluster cluster;
    final Network network;
    final ClientNode client;
    final Sender sender;
    final List<Connector.Command> breakerActions = new ArrayList<>();
    long breakerDelay;
    boolean breakerShared = true;

    private final Dice noise = new Dice(SEED);
    private final Map<String, Reaction> reactions = new HashMap<>();
    /** By host, that of its latest process. */
    final Map<String, Connector.Inlet> inlets = new HashMap<>();

    private final Set<String> lackingTheType = new HashSet<>();

    /** Hosts 1 and 2 share a district, as do 3 and 4, and 5 and 6. */
    Rig() {
        this(6, 2, Tuning.DEFAULT);
    }

    Rig(int hosts, int districtSize, Tuning tuning) {
        this(3, hosts, districtSize, tuning);
    }

    Rig(int servers, int hosts, int districtSize, Tuning tuning) {
        this(servers, 3, hosts, districtSize, tuning);
    }

    Rig(int servers, int groupSize, int hosts, int districtSize, Tuning tuning) {
        this(servers, groupSize, hosts, districtSize, tuning, _ -> {});
    }

    Rig(int servers, int groupSize, int hosts, int districtSize, Tuning tuning, Consumer<SimCluster> beforeStart) {
        this(shape(servers, groupSize, hosts, districtSize, tuning), beforeStart);
    }

    /** Hosts 1 and 2 are at the site region-0, 3 and 4 at region-1, and 5 and 6 at neither. Servers alternate. */
    static Rig atTwoSites(int servers) {
        return new Rig(shape(servers, 4, 6, 2, Tuning.DEFAULT).atTwoSites(servers), _ -> {});
    }

    private static Shape shape(int servers, int groupSize, int hosts, int districtSize, Tuning tuning) {
        return new Shape(
                servers,
                groupSize,
                1,
                Shape.numberedHosts(hosts),
                districtSize,
                World.MILLI,
                256 << 10,
                tuning,
                LogTuning.DEFAULT);
    }

    private Rig(Shape shape, Consumer<SimCluster> beforeStart) {
        cluster = new SimCluster(
                world, shape, new Software(Map.of(TYPE, this::instantiate), _ -> Map.of("breaker", new Breaker())));
        network = cluster.network();
        beforeStart.accept(cluster);
        cluster.start();
        client = newClient();
        sender = new ReceiptSender(client.sender("ops/test"));
    }

    /** For turns that must be large. A value that is like the one before it would be sent as a small delta. */
    byte[] noise(int length) {
        return noise.bytes(length);
    }

    /** Lanes and pointers go quickly, and a handler may run for two seconds. */
    static Rig brisk() {
        return new Rig(
                6,
                2,
                new Tuning(
                        1_000, 200, 1_000, 2, 1_500, 2_000, 128 << 10, 1_000, 10_000, 32, 80, 3_000, 16, 0, 64, 0, 33));
    }

    /** For long queues, which the usual pace of snapshots would have the simulator copy again and again. */
    static Rig forBacklogs() {
        Rig rig = new Rig();
        for (int depot : rig.cluster.founding().depots()) {
            rig.leaderOf(depot);
            rig.onDisksOf(depot, disk -> disk.snapshotEvery(16 << 20));
        }
        return rig;
    }

    ClientNode newClient() {
        return cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(30));
    }

    /** An event is a message's text, {@code timer NAME}, {@code arrival} or {@code hop failed}. */
    void on(String event, Reaction reaction) {
        reactions.put(event, reaction);
    }

    /** Lets handlers call {@link Fiber#sleep}. */
    void allowBlocking() {
        cluster.hosts().forEach(host -> host.allowBlocking(true));
    }

    /** Keeps its handler busy until the returned action is run, so that its mailbox can fill. A pause would lift the cap. */
    Runnable block(String agent) {
        AtomicBoolean blocked = new AtomicBoolean(true);
        allowBlocking();
        on("block", (turn, _) -> {
            turn.set(COUNT, turn.get(COUNT, 0) - 1);
            while (blocked.get()) {
                Fiber.sleep(10 * World.MILLI);
            }
        });
        send(agent, "block");
        return () -> blocked.set(false);
    }

    /** For an agent whose state should not grow. Its count still rises. */
    static void forgetLastLine(Turn turn) {
        turn.remove(line(turn.get(COUNT, 0) - 1));
    }

    /** How many lines its diary has had. */
    int handled(String agent) {
        return await(client.peek(agent)).get(COUNT).orElse(0);
    }

    void removeTypeFrom(String host) {
        lackingTheType.add(host);
    }

    void create(String agent, String host) {
        await(client.create(agent, TYPE, host, null));
        await(client.read(agent));
    }

    void send(String agent, String text) {
        assertThat(await(sender.send(agent, text))).matches(Receipt::acknowledged);
    }

    Location move(String agent, String host) {
        return await(client.move(agent, host));
    }

    AgentInfo inspect(String agent) {
        return await(client.inspect(agent));
    }

    String hostOf(String agent) {
        return inspect(agent).location().host();
    }

    /** The messages, timers and failed hops that the agent has committed. */
    List<String> diary(String agent) {
        AgentState state = await(client.peek(agent));
        return IntStream.range(0, state.get(COUNT).orElse(0))
                .mapToObj(i -> state.get(line(i)).orElseThrow())
                .toList();
    }

    /** Waits for that many lines, and then a little longer in case one too many comes. */
    List<String> awaitDiary(String agent, int lines) {
        until(() -> await(client.peek(agent)).get(COUNT).orElse(0) >= lines);
        runSeconds(3);
        return diary(agent);
    }

    <T> T await(CompletableFuture<T> future) {
        return world.await(future, PATIENCE);
    }

    void until(BooleanSupplier condition) {
        for (long began = world.now(); !condition.getAsBoolean(); world.runFor(50 * World.MILLI)) {
            assertThat(world.now() - began).as("simulated time spent waiting").isLessThan(PATIENCE);
        }
    }

    void runSeconds(double seconds) {
        world.runFor((long) (seconds * World.SECOND));
    }

    SimMachine machine(String host) {
        return cluster.host(host).machine();
    }

    int depotOf(String host) {
        return cluster.founding().host(host).depot();
    }

    int home() {
        return cluster.founding().homes().getFirst();
    }

    SimServer leaderOf(int group) {
        until(() -> cluster.leadingServer(group).isPresent());
        return cluster.leadingServer(group).orElseThrow();
    }

    /** Slows or stops one group's disks, and no other's. */
    void onDisksOf(int group, Consumer<MemoryStorage> action) {
        cluster.servers()
                .forEach(server -> action.accept(server.folder().disks().get(group)));
    }

    /** Loses every frame that matches, until the returned action is run. */
    Runnable drop(Predicate<Frame> which) {
        Network.Tap tap = (_, _, frame, _) -> !which.test(frame);
        network.tap(tap);
        return () -> network.untap(tap);
    }

    Runnable isolate(SimMachine machine) {
        List<SimMachine> others = new ArrayList<>(cluster.machines());
        others.remove(machine);
        return network.partition(List.of(machine), others, true);
    }

    List<DepotStatus> depots() {
        return cluster.founding().depots().stream()
                .map(depot -> leaderOf(depot).members().get(depot).depotStatus())
                .toList();
    }

    long sum(ToLongFunction<DepotStatus> figure) {
        return depots().stream().mapToLong(figure).sum();
    }

    List<String> alerts() {
        return depots().stream()
                .flatMap(depot -> depot.alerts().stream())
                .map(alert -> alert.kind() + " " + alert.subject())
                .toList();
    }

    long count(Counter counter) {
        return cluster.servers().stream()
                .flatMap(server -> server.members().values().stream())
                .mapToLong(running -> running.member().counters().get(counter.name()))
                .sum();
    }

    /** How many copies of agents the depots hold. */
    long copies() {
        return cluster.founding().depots().stream()
                .mapToLong(
                        depot -> leaderOf(depot).members().get(depot).agents().count())
                .sum();
    }

    static List<String> numbered(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    }

    static boolean carries(Frame frame, Class<? extends Body> body) {
        return frame instanceof Envelope envelope
                ? body.isInstance(envelope.body())
                : frame instanceof RouteFrame.Saved && body == Body.Response.class;
    }

    private static StateKey<String> line(int number) {
        return StateKey.of("line " + number, String.class);
    }

    private Agent instantiate(SimHost host) {
        if (lackingTheType.contains(host.machine().name())) {
            throw new IllegalArgumentException("no agent type is named " + TYPE);
        }
        return new Diarist(host);
    }

    private final class Diarist implements Agent {
        private final SimHost host;

        Diarist(SimHost host) {
            this.host = host;
        }

        @Override
        public void onMessage(Turn turn, Message message) {
            write(turn, message.is(EventGap.class) ? lineOf(message.as(EventGap.class)) : message.as(String.class));
        }

        private static String lineOf(EventGap gap) {
            return gap.cause().contains("rebooted") ? REBOOT : "gap " + gap.missed();
        }

        @Override
        public void onArrival(Turn turn, Arrival arrival) {
            react(turn, "arrival");
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            write(turn, "timer " + timer.name());
        }

        @Override
        public void onHopFailed(Turn turn, HopFailure failure) {
            write(turn, "hop failed");
        }

        @Override
        public void onUndeliverable(Turn turn, Undeliverable mail) {
            write(turn, "returned " + mail.payload().as(String.class));
        }

        private void write(Turn turn, String event) {
            int count = turn.get(COUNT, 0);
            turn.set(line(count), event);
            turn.set(COUNT, count + 1);
            react(turn, event);
        }

        private void react(Turn turn, String event) {
            reactions.getOrDefault(event, (_, _) -> {}).react(turn, host);
        }
    }

    private final class Breaker implements Connector {
        @Override
        public void start(Inlet inlet) {
            inlets.put(inlet.host(), inlet);
        }

        @Override
        public boolean storesIds() {
            return true;
        }

        @Override
        public boolean shared() {
            return breakerShared;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            if (breakerActions.stream().noneMatch(done -> done.id().equals(command.id()))) {
                breakerActions.add(command);
            }
            CompletableFuture<Result> answer = new CompletableFuture<>();
            world.after(breakerDelay, () -> answer.complete(new Result(true, "")));
            return answer;
        }
    }

    /** Trusts the boot that answers now, as an operator's command does. */
    void trustDisk(String server, int group, boolean acceptLoss) {
        var status = (ServerAnswer.MemberStatus) await(client.callMember(server, group, new ServerRequest.GetStatus()));
        await(client.callMember(
                server, group, new ServerRequest.TrustDisk(status.log().boot(), acceptLoss)));
    }
}
