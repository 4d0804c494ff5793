package dev.hopmail.core.roster;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.Gathering;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.group.OpenEntry;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A roster's leader whose records commit at once, on a clock that the test moves. */
final class LoneLeader implements GroupContext<RosterRecord>, Env {
    /** Just under the ten seconds that a command waits by default. */
    private static final int PATIENCE_SECONDS = 9;

    final Roster roster;
    final Set<String> fullDisks = new HashSet<>();
    final Map<String, RosterFrame.Memory> memories = new TreeMap<>();
    final Map<String, List<Integer>> backedUp = new TreeMap<>();
    /** Unless it is null, bugs are noted here, and fail no test. */
    @Nullable
    List<RuntimeException> bugs;

    long clockAheadMicros;
    private final Topology seed;
    private final Map<String, Wire> stewards = new TreeMap<>();
    private final ArrayDeque<Runnable> due = new ArrayDeque<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final List<Integer> formed = IntStream.range(0, 500).boxed().toList();
    private long nanos;

    /** A link that keeps what is sent over it. */
    record Wire(Identity peer, int peerGroup, List<Frame> sent) implements Link {
        Wire(Identity peer, List<Frame> sent) {
            this(peer, SUPERVISOR, sent);
        }

        @Override
        public void send(Frame frame) {
            sent.add(frame);
        }

        @Override
        public void whenDrained(long bytes, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public void close() {}
    }

    LoneLeader(ClusterMap map) {
        this(map, _ -> {});
    }

    /** {@code early} runs before the first map has committed. */
    LoneLeader(ClusterMap map, Consumer<Roster> early) {
        seed = new Topology(map);
        roster = new Roster(this);
        roster.lead();
        early.accept(roster);
        commit();
        map.servers().forEach(server -> up(server.name()));
    }

    private void commit() {
        while (!due.isEmpty()) {
            due.remove().run();
        }
    }

    void up(String server) {
        stewards.put(server, new Wire(new Identity(Identity.Role.SERVER, server), new ArrayList<>()));
        beat(server, List.of(), version());
    }

    void down(String server) {
        roster.closed(stewards.remove(server));
    }

    void beat(String server, List<Integer> settled, long have) {
        roster.receive(
                stewards.get(server),
                new RosterFrame.Watch(
                        new MapStamp(have, 0),
                        settled,
                        formed,
                        Landmark.NONE,
                        fullDisks.contains(server),
                        memories.get(server),
                        backedUp.getOrDefault(server, List.of())));
        commit();
    }

    void lags(String server, int group) {
        Wire wire = new Wire(new Identity(Identity.Role.SERVER, server), group, new ArrayList<>());
        roster.receive(wire, new GroupFrame.Lagging("it is starved"));
    }

    long mapsSentTo(String server) {
        return stewards.get(server).sent().stream()
                .filter(frame -> frame instanceof RosterFrame.Pulse pulse && pulse.map() != null)
                .count();
    }

    /** Lets time pass, with every supervisor that is up beating. */
    void pass(int seconds) {
        for (int i = 0; i < seconds; i++) {
            nanos += 1_000_000_000;
            due.addAll(timers);
            timers.clear();
            roster.tick();
            commit();
            stewards.keySet().forEach(server -> beat(server, List.of(), version()));
        }
    }

    /** Lets a moment pass, in which no supervisor beats. */
    void passTicks(int ticks) {
        for (int i = 0; i < ticks; i++) {
            nanos += TICK_NANOS;
            roster.tick();
            commit();
        }
    }

    long version() {
        return map().version();
    }

    ClusterMap map() {
        return ((ServerAnswer.CurrentMap) ask(new RosterRequest.ReadMap())).map();
    }

    /** As a client would send it now. */
    RosterRequest.Order order(RosterRequest.Change change) {
        long count = ((RosterAnswer.Count) ask(new RosterRequest.CountOrders())).count();
        return new RosterRequest.Order(change, count, count);
    }

    Answer ask(Request request) {
        if (request instanceof RosterRequest.Change change) {
            return ask(order(change));
        }
        Wire wire = new Wire(new Identity(Identity.Role.ADMIN, "admin"), new ArrayList<>());
        roster.call(wire, 1, wire.peer(), request);
        return answerOn(wire);
    }

    Answer relay(String host, SupervisorRequest request) {
        Wire wire = new Wire(new Identity(Identity.Role.SERVER, "server-0"), new ArrayList<>());
        roster.receive(wire, new RosterFrame.Relay(1, new Identity(Identity.Role.HOST, host), request));
        Answer answer = answerOn(wire);
        return answer instanceof RosterAnswer.Count(long count)
                ? relay(host, ((SupervisorRequest.Report) request).following(count))
                : answer;
    }

    /** Those hosts all ask to be drained before anything commits. */
    List<Answer> stopTogether(List<String> hosts) {
        List<Wire> wires = new ArrayList<>();
        for (String name : hosts) {
            Identity host = new Identity(Identity.Role.HOST, name);
            Wire wire = new Wire(new Identity(Identity.Role.SERVER, "server-0"), new ArrayList<>());
            roster.receive(wire, new RosterFrame.Relay(1, host, new SupervisorRequest.Stopping(true)));
            var count = (RosterAnswer.Count) ((CallFrame.Return) wire.sent().removeFirst()).answer();
            roster.receive(wire, new RosterFrame.Relay(2, host, new SupervisorRequest.Stopping(true, count.count())));
            wires.add(wire);
        }
        return wires.stream().map(this::answerOn).toList();
    }

    private Answer answerOn(Wire wire) {
        commit();
        for (int waited = 0; wire.sent().isEmpty(); waited++) {
            if (waited == PATIENCE_SECONDS) {
                throw new AssertionError("the roster gave no answer before a command would time out");
            }
            pass(1);
        }
        return ((CallFrame.Return) wire.sent().getFirst()).answer();
    }

    @Override
    public void propose(RosterRecord record) {
        Codec<RosterRecord> codec = Codec.of(RosterRecord.class);
        due.add(() -> roster.apply(codec.decode(codec.encode(record)), micros()));
    }

    @Override
    public void proposeLazily(RosterRecord record) {
        propose(record);
    }

    @Override
    public void afterCommit(Runnable action) {
        due.add(action);
    }

    @Override
    public void confirm(Runnable action) {
        due.add(action);
    }

    @Override
    public void execute(Runnable task) {
        due.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        timers.add(task);
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long micros() {
        return nanos / 1_000 + clockAheadMicros;
    }

    @Override
    public void survived(RuntimeException bug) {
        if (bugs == null) {
            throw bug;
        }
        bugs.add(bug);
    }

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(1);
    }

    @Override
    public Link connect(String server, String address, int group) {
        throw new AssertionError("the roster dials nobody");
    }

    @Override
    public int group() {
        return ClusterMap.ROSTER;
    }

    @Override
    public String server() {
        return "server-0";
    }

    @Override
    public Env env() {
        return this;
    }

    @Override
    public Topology topology() {
        return seed;
    }

    @Override
    public Observer observer() {
        return Observer.NONE;
    }

    @Override
    public Tuning tuning() {
        return Tuning.DEFAULT;
    }

    @Override
    public boolean leading() {
        return true;
    }

    @Override
    public boolean elected() {
        return true;
    }

    @Override
    public Landmark landmark() {
        return Landmark.NONE;
    }

    @Override
    public long term() {
        return 1;
    }

    long budgetBytes = 1L << 30;
    long agentsBytes;

    @Override
    public Gathering gathering() {
        return new Gathering(Tuning.DEFAULT, 0);
    }

    @Override
    public Headroom headroom() {
        return new Headroom(this, new MemoryBudget(budgetBytes), () -> roster.footprint() + agentsBytes, () -> 0);
    }

    @Override
    public boolean overloaded() {
        return false;
    }

    @Override
    public void send(int group, Frame frame) {
        throw new AssertionError("the roster writes to no other group");
    }

    @Override
    public boolean reachable(int group) {
        return false;
    }

    @Override
    public boolean connected(int target) {
        return reachable(target);
    }

    @Override
    public List<ClusterMap.Group> outOfReach() {
        return List.of();
    }

    @Override
    public boolean hasRoom(int target) {
        return true;
    }

    @Override
    public boolean justChanged(int target) {
        return false;
    }

    @Override
    public Grant grantFrom(int target) {
        return Grant.USUAL;
    }

    @Override
    public boolean reportedDown(int depot, String host) {
        return false;
    }

    @Override
    public void event(String kind, String subject, String text) {}

    @Override
    public void count(Counter counter) {}

    @Override
    public OpenEntry proposeInPlace(boolean awaited) {
        throw new UnsupportedOperationException("the roster proposes only records");
    }
}
