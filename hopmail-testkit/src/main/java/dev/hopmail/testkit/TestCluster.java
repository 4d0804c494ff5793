package dev.hopmail.testkit;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.ApprovalRequest;
import dev.hopmail.client.Broadcast;
import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.CanaryStatus;
import dev.hopmail.client.Client;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.client.Source;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Revocation;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.step.WaitNames;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCanaries;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole Hopmail cluster inside a test: the production servers, hosts and client, on one thread and in simulated
 * time. Time passes only inside this class's methods, so a test needs no sleeps and does the same on every run. There
 * is nothing to close.
 *
 * <pre>{@code
 * TestCluster cluster = TestCluster.start(Counter.class);
 * cluster.create("c", Counter.class);
 * cluster.send("c", new Add(2));
 * cluster.crash(cluster.hostOf("c"));
 * assertEquals(2, cluster.ask("c", new Total(), Integer.class));
 * }</pre>
 *
 * A handler that throws until its agent is paused fails the test with the handler's exception. A test also fails if it
 * reads a result before a fault that it has arranged has happened.
 */
public final class TestCluster {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
    private static final long FORWARDING_NANOS = 2_500 * World.MILLI;
    private static final long QUIET_NANOS = 100 * World.MILLI;
    /** Longer than a depot waits before it runs a failed turn again. */
    private static final long RETRY_NANOS = 600 * World.MILLI;

    private static final long SETTLE_LIMIT_NANOS = 10 * World.SECOND;

    /** What the client's reads give. */
    private static final List<Class<?>> RESULTS =
            List.of(AgentState.class, AgentInfo.class, FeedPage.class, Optional.class, List.class);

    private final World world;
    private final List<FakeDevice> fakes;
    private final Set<String> assigned = new HashSet<>();
    private final SimCluster cluster;
    private final ClientNode client;
    private final Sender sender;
    private final Mishaps mishaps = new Mishaps(this::expectRetry);
    private final boolean pausesAllowed;
    private @Nullable Ambush ambush;
    private long lastActivity;
    private long retryDue;
    private long skippedMicros;

    private TestCluster(Builder builder) {
        world = new World(builder.seed);
        pausesAllowed = builder.pausesAllowed;
        Map<String, Function<SimHost, Agent>> agents = new HashMap<>();
        builder.agents.forEach((type, maker) -> agents.put(type, _ -> mishaps.watching(maker.get())));
        Map<String, Connector> connectors = Map.copyOf(builder.connectors);
        fakes = new TreeMap<>(connectors)
                .values().stream()
                        .filter(FakeDevice.class::isInstance)
                        .map(FakeDevice.class::cast)
                        .toList();
        fakes.forEach(fake -> fake.beforeEachResult(this::requireFaults));
        Shape shape = new Shape(
                3, 3, 1, builder.hosts, builder.districtSize, World.MILLI, 1 << 20, Tuning.DEFAULT, LogTuning.DEFAULT);
        cluster = new SimCluster(
                world, shape, new Software(agents, _ -> connectors, builder.profiles()), builder.regions);
        builder.devices.values().forEach(assigned::addAll);
        cluster.observe(new Watch());
        cluster.start();
        client = cluster.connect(cluster.addClientMachine(), CALL_TIMEOUT);
        sender = client.sender("ops/test");
    }

    /** Starts hosts {@code host-1} to {@code host-6}, two to a district, that can run these agents. */
    @SafeVarargs
    public static TestCluster start(Class<? extends Agent>... agents) {
        return builder().agents(agents).start();
    }

    public static Builder builder() {
        return new Builder();
    }

    /** Creates an agent on any host. */
    public void create(String name, Class<? extends Agent> type) {
        create(name, type, null, null);
    }

    public void create(String name, Class<? extends Agent> type, String host) {
        create(name, type, host, null);
    }

    public void create(String name, Class<? extends Agent> type, @Nullable String host, @Nullable Object firstMessage) {
        await(client.create(name, type.getSimpleName(), host, firstMessage));
        settle();
    }

    /** Sends a message, and returns once it is saved and all that follows from it at once has happened. */
    public void send(String agent, Object message) {
        await(sender.send(agent, message));
        settle();
    }

    /** A source of the present era, whose messages come from {@code @ops/NAME}. Declare it, and pass its futures to {@link #deliver}. */
    public Source source(String name) {
        return client.source("ops/" + name, await(client.era()));
    }

    /** Lets that host's connectors create agents of that type, as {@code hopmail allow} does. */
    public void allow(String host, Class<? extends Agent> type) {
        await(client.call(
                ClusterMap.ROSTER, new RosterRequest.Allow(new CreationGrant(host, type.getSimpleName(), ""), true)));
    }

    /** Lets that host report a device that is assigned to another, as {@code hopmail allow HOST --source device:NAME} does. */
    public void allowStandby(String host, String device) {
        await(client.call(
                ClusterMap.ROSTER,
                new RosterRequest.Allow(CreationGrant.ofSource(host, DeviceNames.sourceOf(device)), true)));
    }

    private void assignIfNew(String device, String host) {
        if (assigned.add(device)) {
            await(client.call(ClusterMap.ROSTER, new RosterRequest.AssignDevices(host, List.of(device), false)));
        }
    }

    private void assignReportedDevices() {
        fakes.forEach(fake -> fake.firstHosts().forEach(this::assignIfNew));
    }

    /** Waits until an event is spooled, and until all that follows from it at once has happened. */
    public void forward(CompletableFuture<Void> appended) {
        assignReportedDevices();
        await(appended);
        // A device that has only now been assigned is refused for up to a second, and its spool then pauses.
        world.runFor(FORWARDING_NANOS);
        settle();
    }

    /** Gives a record's receipt, once all that follows from the record at once has happened. */
    public Receipt deliver(CompletableFuture<Receipt> sent) {
        assignReportedDevices();
        Receipt receipt = await(sent.exceptionally(Receipt::of));
        settle();
        return receipt;
    }

    /** As {@link #send}, and gives the reply of the turn that handled it. */
    public <T> T ask(String agent, Object message, Class<T> replyType) {
        Optional<Payload> reply = await(sender.ask(agent, message));
        settle();
        return reply.orElseThrow(() -> new AssertionError(agent + " handled " + message + " and gave no reply"))
                .as(replyType);
    }

    /** The names of the agents that match, in order. */
    public List<String> find(AgentFilter filter) {
        return await(client.find(filter));
    }

    /** As {@link #send}, to each agent that matches. A repeat with the same id sends nothing more. */
    public Broadcast broadcast(String id, AgentFilter filter, Object message) {
        await(client.broadcast(id, filter, message));
        settle();
        return await(client.broadcastStatus(id));
    }

    /** One value of an agent's committed state. */
    public <T> Optional<T> get(String agent, StateKey<T> key) {
        return read(agent).get(key);
    }

    /** A copy of one map of an agent's committed state. */
    public <K, V> SortedMap<K, V> get(String agent, StateMap<K, V> map) {
        return read(agent).get(map);
    }

    /** The steps for which an agent waits, in alphabetical order. */
    public List<String> awaitedSteps(String agent) {
        return read(agent).values().keySet().stream()
                .filter(WaitNames::isTag)
                .map(WaitNames::stepOf)
                .sorted()
                .toList();
    }

    /** The values that agents have emitted under that topic, each agent's in order. */
    public <T> List<T> emitted(String topic, Class<T> type) {
        return feed(FeedQuery.of("emits").topic(topic)).stream()
                .map(record -> record.as(type))
                .toList();
    }

    /** The messages that agents have rejected, each agent's in order, with the details {@code sender} and {@code reason}. */
    public List<FeedRecord> rejected() {
        return feed(FeedQuery.of("rejects"));
    }

    /** All the records of a feed that match, each agent's in order. */
    public List<FeedRecord> feed(FeedQuery query) {
        List<FeedRecord> records = new ArrayList<>();
        FeedPage page = new FeedPage(List.of(), FeedPage.START, true);
        while (page.more()) {
            page = await(client.feed(query, page.cursor()));
            records.addAll(page.records());
        }
        return records;
    }

    /** Puts devices off limits, and returns once that is in force. */
    public Hold hold(HoldScope scope, String reason) {
        HoldStatus status = await(client().hold(scope, "", reason));
        if (!status.inForce()) {
            throw new AssertionError("the hold is still pending at " + status.pendingHosts());
        }
        settle();
        return status.hold();
    }

    public void release(Hold hold) {
        await(client().releaseHold(hold.id()));
        settle();
    }

    /** Has each command to those devices wait for {@link #approve}. */
    public void requireApproval(String... devices) {
        await(Revocation.ofPolicy(
                client, client.call(ClusterMap.ROSTER, new RosterRequest.RequireApproval(List.of(devices), true))));
        settle();
    }

    /** The commands that wait for approval, the earliest deadline first. */
    public List<ApprovalRequest> approvals() {
        return await(client.approvals()).requests();
    }

    /** Approves it as that person. The test's own messages come from "ops". */
    public void approve(ApprovalRequest request, String person) {
        try (Client approver =
                cluster.connect(cluster.addClientMachine(), CALL_TIMEOUT, new Identity(Identity.Role.ADMIN, person))) {
            await(approver.approve(request.agent(), request.effect()));
        }
        settle();
    }

    public AgentState read(String agent) {
        return await(client.read(agent));
    }

    public AgentInfo inspect(String agent) {
        return await(client.inspect(agent));
    }

    public String hostOf(String agent) {
        return inspect(agent).location().host();
    }

    public void move(String agent, String host) {
        await(client.move(agent, host));
        settle();
    }

    /** The hosts' wall clock. */
    public Instant now() {
        return Instant.EPOCH.plusNanos((SimMachine.trueMicros(world) + skippedMicros) * 1_000);
    }

    /** Lives through that much time, in which timers fire when they are due. An hour takes some seconds. */
    public void advance(Duration time) {
        world.runFor(time.toNanos());
        settle();
    }

    /** Sets every wall clock forward at once. Timers that fall due in between fire late, as after an outage. */
    public void skip(Duration time) {
        skippedMicros += time.toNanos() / 1_000;
        cluster.machines().forEach(machine -> machine.skewClock(skippedMicros));
        cluster.hosts().forEach(SimHost::allClocksWereSet);
        advance(Duration.ofSeconds(1));
    }

    /** Kills a host, and returns once its agents have been recovered on others, or parked. It stays down. */
    public void crash(String host) {
        SimMachine machine = cluster.host(host).machine();
        if (!machine.up()) {
            throw new AssertionError("crash killed nothing, since " + host + " is down already");
        }
        machine.kill();
        settle();
    }

    public void restart(String host) {
        SimHost restarted = cluster.host(host);
        if (restarted.machine().up()) {
            throw new AssertionError("restart did nothing, since " + host + " is up; crash it first");
        }
        cluster.restart(restarted.machine());
        world.runUntil(restarted::ready, SETTLE_LIMIT_NANOS);
        settle();
    }

    /** Drains a host, and returns once its agents have been moved to others, or parked. */
    public void drain(String host) {
        setDraining(host, true);
        world.runUntil(() -> Lull.agentsOn(cluster, host) == 0, SETTLE_LIMIT_NANOS);
        settle();
    }

    /** Ends a drain, and returns once the agents that were parked there have caught up. */
    public void undrain(String host) {
        setDraining(host, false);
        settle();
    }

    private void setDraining(String host, boolean draining) {
        await(client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of(host), draining)));
        world.runFor(2 * QUIET_NANOS);
    }

    /** Arranges that the agent's next hop loses its destination, just after the hop has committed. */
    public void crashMidHop(String agent) {
        crashMidHop(agent, Observer.HopStep.COMMITTED, SimCluster.Party.TARGET_HOST);
    }

    /** Arranges to kill that party when the agent's next hop reaches that step. It stays down. The test fails if that hop ends without the crash, or if it reads a result first. */
    public void crashMidHop(String agent, Observer.HopStep step, SimCluster.Party party) {
        requireCrash();
        ambush = new Ambush(agent, step, party);
    }

    /**
     * Begins a canary deploy, in which a growing share of the agents of that type run {@code candidate}. It widens or is withdrawn as
     * time passes. A pause under it does not fail the test.
     */
    public CanaryStatus startCanary(Class<? extends Agent> type, Class<? extends Agent> candidate, CanaryPlan plan) {
        if (!cluster.founding().map().agentTypes().contains(type.getSimpleName())) {
            throw new IllegalArgumentException("the cluster was not started with " + type.getSimpleName());
        }
        Supplier<Agent> maker = Builder.constructorOf(candidate);
        CanaryStatus begun = new SimCanaries(cluster, client)
                .start(plan, Map.of(type.getSimpleName(), _ -> mishaps.watching(maker.get())));
        // From its host's next beat on, each turn of the candidate counts.
        world.runFor(HostFrame.Beat.INTERVAL_NANOS + QUIET_NANOS);
        return begun;
    }

    /** How the latest canary deploy stands, or how it ended. */
    public CanaryStatus canary() {
        requireFaults();
        return new SimCanaries(cluster, client).latest();
    }

    public boolean isUp(String host) {
        requireFaults();
        return cluster.host(host).machine().up();
    }

    /** The whole client API. Pass its futures to {@link #await}: time stands still while a test blocks on one. */
    public Client client() {
        return client;
    }

    /** Lets time pass until the future completes, and gives its value or throws its failure. */
    public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        world.runUntil(future::isDone, 2 * CALL_TIMEOUT.toNanos());
        failIfPaused();
        T value = world.await(future, 0);
        if (RESULTS.stream().anyMatch(type -> type.isInstance(value))) {
            requireFaults();
        }
        return value;
    }

    /** Nothing tells the kit that a test has ended, but each test reads a result. */
    private void requireFaults() {
        if (awaitsCrash() || fakes.stream().anyMatch(FakeDevice::awaitsFault)) {
            settle();
            requireCrash();
            fakes.forEach(FakeDevice::requireFaults);
        }
    }

    private boolean awaitsCrash() {
        return ambush != null && !ambush.struck();
    }

    private void requireCrash() {
        if (ambush != null && !ambush.struck()) {
            throw ambush.missed();
        }
    }

    /**
     * Lets time pass until no agent has had a turn for a tenth of a second and no mail, effect, hop, retry or recovery is
     * under way, or for ten seconds if that never happens.
     */
    public void settle() {
        runUntilQuiet();
        Ambush set = ambush;
        if (set != null && set.wasPassed()) {
            // A home is told some time after the hop.
            world.runUntil(set::struck, SETTLE_LIMIT_NANOS);
            if (!set.struck()) {
                ambush = null;
                throw set.missed();
            }
            runUntilQuiet();
        }
    }

    private void runUntilQuiet() {
        long limit = world.now() + SETTLE_LIMIT_NANOS;
        lastActivity = world.now();
        while (world.now() < limit
                && (world.now() - lastActivity < QUIET_NANOS || world.now() < retryDue || !Lull.in(cluster))) {
            world.runFor(QUIET_NANOS / 5);
        }
        failIfPaused();
    }

    private void expectRetry() {
        retryDue = world.now() + RETRY_NANOS;
    }

    private void failIfPaused() {
        if (!pausesAllowed) {
            Lull.alerts(cluster)
                    .filter(alert -> alert.kind().equals("paused") && !Lull.pausedUnderCanary(cluster, alert.subject()))
                    .forEach(mishaps::report);
        }
    }

    private final class Watch implements Observer {
        @Override
        public void hopReached(HopStep step, Hop hop) {
            lastActivity = world.now();
            if (ambush != null) {
                ambush.hopReached(step, hop, cluster);
            }
        }

        @Override
        public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
            lastActivity = world.now();
        }
    }

    /** Describes a cluster that differs from the usual one. */
    public static final class Builder {
        private final Map<String, Class<?>> classes = new HashMap<>();
        private final Map<String, Supplier<? extends Agent>> agents = new HashMap<>();
        private final Map<String, Connector> connectors = new HashMap<>();
        private final Map<String, String> regions = new HashMap<>();
        private final Map<String, List<String>> labels = new HashMap<>();
        private final Map<String, List<String>> devices = new HashMap<>();
        private List<String> hosts = Shape.numberedHosts(6);
        private int districtSize = 2;
        private long seed = 1;
        private boolean pausesAllowed;

        private Builder() {}

        @SafeVarargs
        public final Builder agents(Class<? extends Agent>... types) {
            for (Class<? extends Agent> type : types) {
                Class<?> clash = classes.put(type.getSimpleName(), type);
                if (clash != null && !clash.equals(type)) {
                    throw new IllegalArgumentException(clash.getName() + " and " + type.getName()
                            + " would both be the type " + type.getSimpleName() + "; rename one");
                }
                agents.put(type.getSimpleName(), constructorOf(type));
            }
            return this;
        }

        public Builder hosts(String... names) {
            hosts = List.of(names);
            return this;
        }

        /** Puts hosts in a region. The others are in {@code region-0}, {@code region-1} or {@code region-2}. */
        public Builder region(String name, String... members) {
            List.of(members).forEach(host -> regions.put(host, Names.checkRegion(name)));
            return this;
        }

        /** Gives a host labels, as {@code hopmail host --label} does. */
        public Builder labels(String host, String... names) {
            labels.computeIfAbsent(host, _ -> new ArrayList<>()).addAll(List.of(names));
            return this;
        }

        /** Says which devices a host has, and assigns it those that no other host has. */
        public Builder devices(String host, String... names) {
            devices.computeIfAbsent(host, _ -> new ArrayList<>()).addAll(List.of(names));
            return this;
        }

        private Map<String, HostProfile> profiles() {
            Stream.of(regions, labels, devices)
                    .flatMap(byHost -> byHost.keySet().stream())
                    .forEach(host -> {
                        if (!hosts.contains(host)) {
                            throw new IllegalArgumentException(
                                    "there is no host named " + host + "; there are " + hosts);
                        }
                    });
            List<String> everywhere =
                    HostProfile.of(Set.of(), connectors.values()).devices();
            Map<String, HostProfile> profiles = new HashMap<>();
            for (String host : hosts) {
                List<String> own = Stream.concat(everywhere.stream(), devices.getOrDefault(host, List.of()).stream())
                        .toList();
                profiles.put(host, new HostProfile(labels.getOrDefault(host, List.of()), own).checked());
            }
            profiles.values().removeIf(HostProfile.NONE::equals);
            return profiles;
        }

        /** Hosts are put into districts in their order. A hop between districts moves the mailbox. */
        public Builder districtSize(int size) {
            if (size < 1) {
                throw new IllegalArgumentException("a district needs at least one host, not " + size);
            }
            districtSize = size;
            return this;
        }

        /** Gives every host this connector. It must complete its futures on the test's thread. */
        public Builder connector(String name, Connector connector) {
            connectors.put(name, connector);
            return this;
        }

        /** Chooses another interleaving of events. */
        public Builder seed(long value) {
            seed = value;
            return this;
        }

        /** Lets failing agents be paused, as in production, instead of failing the test. */
        public Builder allowPauses() {
            pausesAllowed = true;
            return this;
        }

        public TestCluster start() {
            return new TestCluster(this);
        }

        private static Supplier<Agent> constructorOf(Class<? extends Agent> type) {
            Supplier<Agent> maker = () -> {
                try {
                    return type.getConstructor().newInstance();
                } catch (ReflectiveOperationException e) {
                    throw new IllegalArgumentException(
                            type.getName()
                                    + " must be a public class with a public constructor that takes no arguments",
                            e);
                }
            };
            // Once now, so that a mistake is reported here and not as a paused agent.
            var _ = maker.get();
            return maker;
        }
    }
}
