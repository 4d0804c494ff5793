import dev.hopmail.api.Payload;
import dev.hopmail.core.cluster.*;
import dev.hopmail.core.codec.*;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.link.*;
import dev.hopmail.core.log.*;
import dev.hopmail.core.node.*;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.*;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.function.*;
import java.util.random.RandomGenerator;
import java.util.regex.*;

/**
 * Three depots' leaders under a load like chains.toml, in one thread, with no sockets, TLS or disks. Each entry is also
 * applied by a follower, so the difference is what leading costs. It runs on bd02d13 too:
 *
 * <pre>java @PROFILES/common.args @PROFILES/server.args -cp 'LIB/*' Leaders.java [MESSAGES_A_MILLISECOND [AGENTS]]</pre>
 */
public class Leaders {
    static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final Codec<Frame> FRAMES = Codec.of(Frame.class);
    static final int HOME = 1, FIRST_DEPOT = 2, DEPOTS = 3, HOSTS = 6, COMMIT_ROUNDS = 2;
    static final Random RANDOM = new Random(1);
    // As bytes, since their records differ between builds.
    static final Frame EMPTY_OFFER = FRAMES.decode(new byte[] {71, 2, 0});
    static final Pattern NAME = Pattern.compile("a-([0-9]+)");
    static final Frame BEAT = FRAMES.read(new In(new byte[] {70, 0, 2, 0, 0}));
    static final Payload PAYLOAD = new Payload("", new byte[280]);
    static final Map<Integer, Place> GROUPS = new TreeMap<>();
    static final Meter LEADING = new Meter(), FOLLOWING = new Meter();
    static Topology topology;
    static long now, messages;
    static int[] hostOf;

    static class Meter {
        long nanos, bytes;

        void run(Runnable work) {
            long before = THREAD.getCurrentThreadCpuTime(), allocated = THREAD.getCurrentThreadAllocatedBytes();
            work.run();
            bytes += THREAD.getCurrentThreadAllocatedBytes() - allocated;
            nanos += THREAD.getCurrentThreadCpuTime() - before;
        }
    }

    static class End extends StreamLink {
        final Identity peer;
        final int group;
        End other;

        End(Place owner, Place peer) { super(owner); this.peer = peer.identity; this.group = peer.group; owner.ends.add(this); }
        public Identity peer() { return peer; }
        public int peerGroup() { return group; }
        public boolean ended() { return false; }
        protected void writeSoon(boolean waited) {}
        protected void writeSoon() {}
        protected long unwrittenBytes() { return 0; }
        protected void refuse(String cause) { throw new IllegalStateException(cause); }
        public void close() {}
        void fill() { while (other.queue.take((_, bytes, at, length) -> reader.append(Arrays.copyOfRange(bytes, at, at + length)))) {} }
        void read() { readFrames(); }
    }

    static class Place implements LinkOwner {
        record Task(long at, Runnable run) {}
        final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::at));
        final List<End> ends = new ArrayList<>();
        final Identity identity;
        final int group;
        Node node;

        Place(Identity.Role role, String name, int group) { identity = new Identity(role, name); this.group = group; }
        public Node node() { return node; }
        public void warn(String problem) { throw new IllegalStateException(problem); }
        // The real clocks are read too, for their cost.
        public long nanos() { return System.nanoTime() == 0 ? 0 : now; }
        public long micros() { return java.time.Instant.now().getNano() < 0 ? 0 : 1_800_000_000_000_000L + now / 1000; }
        public RandomGenerator random() { return RANDOM; }
        public void schedule(long delay, Runnable task) { tasks.add(new Task(now + delay, task)); }
        public void execute(Runnable task) { schedule(0, task); }

        public Link connect(String server, String address, int target) {
            End near = new End(this, GROUPS.get(target)), far = new End(GROUPS.get(target), this);
            near.other = far;
            far.other = near;
            return near;
        }

        void burst() {
            for (int i = 0; i < ends.size(); i++) ends.get(i).read();
            while (!tasks.isEmpty() && tasks.peek().at <= now) tasks.remove().run.run();
            node.flush();
        }
    }

    record Stub(BiConsumer<Link, Frame> frames) implements Node {
        public void start() {}
        public void receive(Link link, Frame frame) { frames.accept(link, frame); }
        public void closed(Link link) {}
    }

    /** A member whose log commits whatever it is given. */
    static class Replica extends Place {
        static final Method APPLY = Arrays.stream(StateMachine.class.getMethods()).filter(m -> m.getName().equals("apply")).findAny().get();
        record Proposed(long at, Object entry) {}
        final ArrayDeque<Proposed> proposed = new ArrayDeque<>();
        StateMachine machine;

        Replica(int group, boolean leads) {
            super(Identity.Role.SERVER, "s" + group, group);
            InvocationHandler log = (_, method, arguments) -> switch (method.getName()) {
                case "propose" -> proposed.add(new Proposed(now, arguments[0] instanceof byte[] ? arguments[0] : arguments[0].getClass().getMethod("copy").invoke(arguments[0])));
                case "elected" -> leads;
                case "term" -> 1L;
                default -> method.getReturnType() == boolean.class ? (Object) false : null;
            };
            node = new Member<>(this, group, identity.name(), topology, (_, _, made) -> {
                machine = made;
                return (ReplicatedLog) Proxy.newProxyInstance(Leaders.class.getClassLoader(), new Class<?>[] {ReplicatedLog.class}, log);
            }, Depot::new, Observer.NONE, Tuning.DEFAULT, new MemoryBudget(1L << 40));
        }

        void apply(Object entry) {
            try { APPLY.invoke(machine, entry); } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }
        }
    }

    static class Host extends Place {
        final Map<Long, long[]> agents = new HashMap<>();
        final List<Long> attachments = new ArrayList<>();
        final Link uplink;

        Host(int number) {
            super(Identity.Role.HOST, "h" + number, Link.SUPERVISOR);
            uplink = connect("", "", FIRST_DEPOT + number % DEPOTS);
            node = new Stub((_, frame) -> {
                if (frame instanceof DepotFrame.Welcome) uplink.send(EMPTY_OFFER);
                else if (frame instanceof DepotFrame.Load load) load(load);
                else if (frame instanceof DepotFrame.Deliver deliver) {
                    messages++;
                    turn(deliver.attachment(), Input.of(deliver.entry()), RANDOM.nextInt(10) > 0);
                } else if (frame instanceof DepotFrame.Evict) throw new IllegalStateException("a turn was fenced");
            });
            every(100_000_000, () -> uplink.send(BEAT));
        }

        void load(DepotFrame.Load load) {
            Matcher name = NAME.matcher(new String(FRAMES.encode(load), StandardCharsets.ISO_8859_1));
            name.find();
            agents.put(load.attachment(), new long[] {Integer.parseInt(name.group(1)), 1});
            attachments.add(load.attachment());
            uplink.send(new HostFrame.Turned(load.attachment(), 1, Input.ARRIVAL, List.of(new Action.Put("0", new byte[64]), timer())));
        }

        Action timer() { return new Action.SetTimer("t", micros() + 1, new Payload("", new byte[0])); }

        void turn(long attachment, Input input, boolean sends) {
            long[] agent = agents.get(attachment);
            List<Action> actions = new ArrayList<>(List.of(new Action.Patch("0", 8, new byte[16]), new Action.Note(new byte[20])));
            if (sends) actions.add(new Action.Send("a-" + (agent[0] ^ (1 + RANDOM.nextInt(7))), PAYLOAD, null, null));
            if (input.kind() == Input.Kind.TIMER) actions.add(timer());
            uplink.send(new HostFrame.Turned(attachment, ++agent[1], input, actions));
        }
    }

    static Frame birth(int agent, long number) {
        Out cargo = new Out(64), piece = new Out(64);
        cargo.writeByte(1);
        List.of("a-" + agent, "T", "h" + hostOf[agent], "@x").forEach(cargo::writeString);
        cargo.writeRaw(new byte[3], 0, 3);
        piece.writeByte(50); piece.writeLong(number); piece.writeInt(0); piece.writeInt(1);
        piece.writeBytes(cargo.toBytes()); piece.writeBoolean(false); piece.writeInt(3);
        return FRAMES.decode(piece.toBytes());
    }

    public static void main(String[] arguments) {
        int rate = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 300;
        hostOf = RANDOM.ints(arguments.length > 1 ? Integer.parseInt(arguments[1]) : 200_000, 0, HOSTS).toArray();
        List<ClusterMap.Server> servers = new ArrayList<>();
        List<ClusterMap.Group> groups = new ArrayList<>();
        List<ClusterMap.Host> district = new ArrayList<>();
        for (int group = HOME; group < FIRST_DEPOT + DEPOTS; group++) {
            servers.add(new ClusterMap.Server("s" + group, "s", "r", "m"));
            groups.add(new ClusterMap.Group(group, group == HOME ? ClusterMap.Kind.HOME : ClusterMap.Kind.DEPOT, List.of("s" + group)));
        }
        for (int i = 0; i < HOSTS; i++) district.add(new ClusterMap.Host("h" + i, "r", "m", FIRST_DEPOT + i % DEPOTS, false));
        topology = new Topology(new ClusterMap("c", 1, servers, groups, district, List.of("T"), 0));

        Place home = new Place(Identity.Role.SERVER, "s" + HOME, HOME);
        GROUPS.put(HOME, home);
        List<Replica> leaders = new ArrayList<>(), followers = new ArrayList<>();
        Link[] fromHome = new Link[DEPOTS];
        for (int i = 0; i < DEPOTS; i++) {
            leaders.add(new Replica(FIRST_DEPOT + i, true));
            followers.add(new Replica(FIRST_DEPOT + i, false));
            GROUPS.put(FIRST_DEPOT + i, leaders.get(i));
            fromHome[i] = home.connect("", "", FIRST_DEPOT + i);
        }
        home.node = new Stub((link, frame) -> {
            if (frame instanceof Envelope envelope) fromHome[hostOf[Integer.parseInt(envelope.to().substring(2))] % DEPOTS].send(envelope.byHome(1));
            if (frame instanceof GroupFrame.Leading) link.send(frame);
        });
        for (Replica leader : leaders) {
            leader.node.start();
            leader.machine.leadershipChanged(true);
        }
        List<Host> hosts = new ArrayList<>();
        for (int i = 0; i < HOSTS; i++) hosts.add(new Host(i));

        long[] parcels = new long[DEPOTS];
        int born = 0, loaded = 300 + hostOf.length / 500, step = 300_000 / rate;
        for (int round = 0; round <= loaded + 10 * step; round++, now += 1_000_000) {
            for (int i = 0; round > 200 && i < 500 && born < hostOf.length; i++, born++) {
                int depot = hostOf[born] % DEPOTS;
                fromHome[depot].send(birth(born, ++parcels[depot]));
            }
            for (int i = 0; round > loaded && i < rate / 10; i++) {
                Host host = hosts.get(RANDOM.nextInt(HOSTS));
                host.turn(host.attachments.get(RANDOM.nextInt(host.attachments.size())), Input.timer("t"), true);
            }
            for (int i = 0; i < DEPOTS; i++) {
                Replica leader = leaders.get(i), follower = followers.get(i);
                List<Object> due = new ArrayList<>();
                while (!leader.proposed.isEmpty() && now - leader.proposed.peek().at >= COMMIT_ROUNDS * 1_000_000L) due.add(leader.proposed.remove().entry);
                List.copyOf(leader.ends).forEach(End::fill);
                LEADING.run(() -> { due.forEach(leader::apply); leader.burst(); });
                FOLLOWING.run(() -> due.forEach(follower::apply));
            }
            for (Place place : hosts) { place.ends.forEach(End::fill); place.burst(); }
            home.ends.forEach(End::fill);
            home.burst();
            if (round == loaded + 5 * step) {
                System.err.println("warm");
                messages = LEADING.nanos = LEADING.bytes = FOLLOWING.nanos = FOLLOWING.bytes = 0;
            }
        }
        System.out.printf("%d messages. For each: leader %d ns, %d B; follower %d ns, %d B; leading %d ns, %d B%n", messages,
                LEADING.nanos / messages, LEADING.bytes / messages, FOLLOWING.nanos / messages, FOLLOWING.bytes / messages,
                (LEADING.nanos - FOLLOWING.nanos) / messages, (LEADING.bytes - FOLLOWING.bytes) / messages);
    }
}
