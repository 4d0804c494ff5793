package dev.hopmail.sim.world;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.link.StreamLink;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Who can reach whom, and how well. */
public final class Network {
    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);
    private static final ClassValue<Integer> TAGS = new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
            return type.getAnnotation(Tag.class).value();
        }
    };
    private static final long CONNECT_TIMEOUT_NANOS = 2 * World.SECOND;
    private static final long SETUP_TIMEOUT_NANOS = 10 * World.SECOND;
    private static final long CONNECT_RETRY_NANOS = 250 * World.MILLI;

    /**
     * How the network misbehaves. Loss, repeats and reordering happen only between servers: other links keep their
     * order until they break.
     */
    public record Weather(double loss, double repeats, double lateness, long lateByNanos) {
        public static final Weather CALM = new Weather(0, 0, 0, World.MILLI);
    }

    /** Sees each frame as it is about to be received. */
    public interface Tap {
        /** Returns false to lose the frame. */
        boolean admit(SimMachine from, SimMachine to, Frame frame, int bytes);
    }

    /** Sees each frame that a node has just handled. */
    public interface Receipts {
        void handled(SimNode node, Link link, Frame frame);
    }

    /** A one-way block. */
    public record Cut(Set<SimMachine> from, Set<SimMachine> to) {}

    private record Hold(Predicate<Frame> which, List<Runnable> arrivals) {}

    private final World world;
    private final long nearNanos;
    private final long farNanos;
    private final Map<String, SimMachine> listeners = new HashMap<>();
    private final List<SimMachine> withoutNewLinks = new ArrayList<>();
    private final Map<SimMachine, Long> handshakeNanos = new HashMap<>();
    private final Map<SimMachine, Long> shakingHandsUntil = new HashMap<>();
    private final List<Cut> cuts = new ArrayList<>();
    private final Set<SimLink> stalled = new LinkedHashSet<>();
    private final Map<SimMachine, Long> detours = new HashMap<>();
    private final Map<String, Long> regionDetours = new HashMap<>();
    private final Map<SimMachine, Double> losses = new HashMap<>();
    private final List<Tap> taps = new ArrayList<>();
    private final List<Hold> holds = new ArrayList<>();
    private final Map<String, SimMachine> servers = new HashMap<>();
    private final Map<SimMachine, AccessLine> lines = new HashMap<>();
    private final Map<SimMachine, Long> trunkPackets = new HashMap<>();
    private BiFunction<SimMachine, Frame, Frame> forger = (_, frame) -> frame;
    private final List<Receipts> receipts = new ArrayList<>();
    private final List<BiConsumer<SimNode, Frame>> senders = new ArrayList<>();
    private int fragmentBytes = Frame.FRAGMENT_BYTES;
    private Weather weather = Weather.CALM;

    /** The delays are one way, within a region and between regions. */
    private long packets;

    public Network(World world, long nearNanos, long farNanos) {
        this.world = world;
        this.nearNanos = nearNanos;
        this.farNanos = farNanos;
    }

    public void listen(String address, SimMachine machine) {
        listeners.put(address, machine);
        servers.put(machine.name(), machine);
    }

    public void weather(Weather next) {
        world.trace(next::toString);
        weather = next;
    }

    /** Sets the size of a large frame's fragments, before any process starts. */
    public void fragments(int bytes) {
        fragmentBytes = bytes;
    }

    /** Limits what each of those machines sends, and what it receives, until the returned action is run. */
    public Runnable bandwidth(Collection<SimMachine> machines, long bitsPerSecond) {
        world.trace(() -> names(machines) + " have " + bitsPerSecond + " bit/s");
        List<AccessLine> narrowed = machines.stream().map(this::line).toList();
        narrowed.forEach(line -> line.limits.add(bitsPerSecond));
        return () -> narrowed.forEach(line -> line.limits.remove(bitsPerSecond));
    }

    /** Adds a delay, each way, to all that a machine exchanges with others, until the returned action is run. */
    public Runnable lengthen(SimMachine machine, long nanos) {
        world.trace(() -> machine.name() + " is " + nanos / World.MILLI + " ms further away");
        detours.merge(machine, nanos, Long::sum);
        return () -> detours.merge(machine, -nanos, Long::sum);
    }

    /** Adds a delay, each way, to all that a region exchanges with others. */
    public void lengthen(String region, long nanos) {
        regionDetours.merge(region, nanos, Long::sum);
    }

    /** Loses that share of the packets on a machine's line. Each comes 200 ms late, when its stream repeats it. */
    public void lose(SimMachine machine, double share) {
        losses.put(machine, share);
    }

    public void tap(Tap tap) {
        taps.add(tap);
    }

    /** Replaces each frame, given its sender, after the taps have seen it. */
    public void forge(BiFunction<SimMachine, Frame, Frame> replacement) {
        forger = replacement;
    }

    public void onHandled(Receipts listener) {
        receipts.add(listener);
    }

    /** Sees each frame that a node gives to a link, though it may never arrive. */
    public void onSent(BiConsumer<SimNode, Frame> listener) {
        senders.add(listener);
    }

    void sent(SimNode node, Frame frame) {
        for (int i = 0; i < senders.size(); i++) {
            senders.get(i).accept(node, frame);
        }
    }

    public void untap(Tap tap) {
        taps.remove(tap);
    }

    /** Keeps back each frame that matches, while others pass it, until the returned action is run. */
    public Runnable hold(Predicate<Frame> which) {
        Hold hold = new Hold(which, new ArrayList<>());
        holds.add(hold);
        return () -> {
            if (holds.remove(hold)) {
                hold.arrivals().forEach(Runnable::run);
            }
        };
    }

    /** Blocks traffic until the returned action is run. */
    public Runnable partition(Collection<SimMachine> from, Collection<SimMachine> to, boolean bothWays) {
        world.trace(() -> "cut " + names(from) + (bothWays ? " <-> " : " -> ") + names(to));
        Cut forward = new Cut(new HashSet<>(from), new HashSet<>(to));
        List<Cut> made = bothWays ? List.of(forward, new Cut(forward.to, forward.from)) : List.of(forward);
        cuts.addAll(made);
        return () -> {
            world.trace(() -> "mend " + names(from) + " and " + names(to));
            made.forEach(cuts::remove);
            stalled.forEach(link -> world.after(world.dice().between(0, 50 * World.MILLI), link::retransmit));
            stalled.clear();
        };
    }

    /** No new link to or from that machine is made, while those that are open work, until the returned action is run. */
    public Runnable blockNewLinks(SimMachine machine) {
        world.trace(() -> machine.name() + " gets no new links");
        withoutNewLinks.add(machine);
        return () -> withoutNewLinks.remove(machine);
    }

    /** That machine answers its callers' handshakes one after another, and each takes so long. Its nodes run as ever. */
    public void slowHandshakes(SimMachine machine, long nanos) {
        handshakeNanos.put(machine, nanos);
    }

    private long queueForHandshake(SimMachine machine) {
        long done = Math.max(world.now(), shakingHandsUntil.getOrDefault(machine, 0L))
                + handshakeNanos.getOrDefault(machine, 0L);
        shakingHandsUntil.put(machine, done);
        return done - world.now();
    }

    private static List<String> names(Collection<SimMachine> machines) {
        return machines.stream().map(SimMachine::name).toList();
    }

    Link connect(SimNode caller, String server, String address, int group) {
        SimMachine remote = listeners.computeIfAbsent(address, _ -> new SimMachine(world, address, ""));
        Identity expected = new Identity(Identity.Role.SERVER, server.isEmpty() ? remote.name() : server);
        SimLink link = new SimLink(world, this, caller, remote, expected, group);
        SimMachine local = caller.process().machine();
        long deadline = world.now() + CONNECT_TIMEOUT_NANOS;
        long queuedNanos = queueForHandshake(remote);
        if (queuedNanos > SETUP_TIMEOUT_NANOS) {
            world.after(SETUP_TIMEOUT_NANOS, link::fail);
        } else {
            world.after(
                    delay(local, remote) + delay(remote, local) + queuedNanos,
                    () -> handshake(link, local, remote, deadline));
        }
        return link;
    }

    private void handshake(SimLink link, SimMachine local, SimMachine remote, long deadline) {
        if (link.ended()) {
            return;
        }
        SimProcess process = remote.process();
        boolean silent = !remote.powered()
                || blocked(local, remote)
                || blocked(remote, local)
                || withoutNewLinks.contains(local)
                || withoutNewLinks.contains(remote)
                || (process != null && process.pausedUntil() > world.now());
        if (silent && world.now() < deadline) {
            world.after(CONNECT_RETRY_NANOS, () -> handshake(link, local, remote, deadline));
            return;
        }
        SimNode acceptor = process == null ? null : process.node(link.peerGroup());
        if (silent
                || process == null
                || !process.identity().equals(link.peer())
                || !link.greet(process, acceptor)
                || acceptor == null) {
            link.fail();
        } else {
            process.handshakesAnswered++;
            link.join(acceptor);
        }
    }

    public boolean blocked(SimMachine from, SimMachine to) {
        for (int i = 0; i < cuts.size(); i++) {
            if (cuts.get(i).from.contains(from) && cuts.get(i).to.contains(to)) {
                return true;
            }
        }
        return false;
    }

    void whenHealed(SimLink link) {
        stalled.add(link);
    }

    long delay(SimMachine from, SimMachine to) {
        Dice dice = world.dice();
        long base = from.region().equals(to.region()) ? nearNanos : farNanos;
        long late = dice.chance(weather.lateness) ? dice.anyScale(World.MILLI, weather.lateByNanos) : 0;
        long detour = from.equals(to) ? 0 : detours.getOrDefault(from, 0L) + detours.getOrDefault(to, 0L);
        if (!from.region().equals(to.region())) {
            detour += regionDetours.getOrDefault(from.region(), 0L) + regionDetours.getOrDefault(to.region(), 0L);
        }
        double loss = from.equals(to) ? 0 : Math.max(losses.getOrDefault(from, 0.0), losses.getOrDefault(to, 0.0));
        if (loss > 0 && dice.chance(loss)) {
            late += 200 * World.MILLI;
        }
        return base + dice.between(0, base / 2) + late + detour;
    }

    void countPacket(SimMachine from, SimMachine to, boolean onTrunk) {
        packets++;
        if (onTrunk) {
            trunkPackets.merge(from, 1L, Long::sum);
            trunkPackets.merge(to, 1L, Long::sum);
        }
    }

    /** Those that this server has sent or been sent on trunks. */
    public long trunkPackets(SimMachine server) {
        return trunkPackets.getOrDefault(server, 0L);
    }

    /** All that any link has sent so far. */
    public long packets() {
        return packets;
    }

    int fragmentBytes() {
        return fragmentBytes;
    }

    private AccessLine line(SimMachine machine) {
        return lines.computeIfAbsent(machine, _ -> new AccessLine());
    }

    boolean narrow(SimMachine from, SimMachine to) {
        return !lines.isEmpty()
                && !from.equals(to)
                && !(line(from).limits.isEmpty() && line(to).limits.isEmpty());
    }

    /** Returns how long a packet that is sent now waits for, and takes on, both machines' lines. */
    long occupy(SimMachine from, SimMachine to, int bytes) {
        return Math.max(line(from).send(world.now(), bytes), line(to).receive(world.now(), bytes)) - world.now();
    }

    /** Gives a node a frame that its link has carried. Between servers, bad weather does so any number of times. */
    void deliver(SimNode to, StreamLink link, Frame frame, int bytes) {
        for (Hold hold : holds) {
            if (hold.which().test(frame)) {
                world.trace(() -> "holding " + Printer.print(frame));
                hold.arrivals().add(arrival(to, link, frame, bytes));
                return;
            }
        }
        boolean betweenServers = link.peer().role() == Identity.Role.SERVER
                && to.process().identity().role() == Identity.Role.SERVER;
        if (!betweenServers || (weather.loss == 0 && weather.repeats == 0)) {
            hand(to, link, frame, bytes);
        } else if (!world.dice().chance(weather.loss)) {
            Runnable arrival = arrival(to, link, frame, bytes);
            world.after(delay(sender(link), to.process().machine()) / 2, arrival);
            if (world.dice().chance(weather.repeats)) {
                // Long enough for a repeat to outlive its lane, its pointer and several incarnations.
                world.after(world.dice().anyScale(100 * World.MICRO, 10 * World.SECOND), arrival);
            }
        }
    }

    private Runnable arrival(SimNode to, StreamLink link, Frame frame, int bytes) {
        byte[] encoded = FRAMES.encode(frame);
        return () -> to.deliver(() -> hand(to, link, FRAMES.decode(encoded), bytes));
    }

    private SimMachine sender(StreamLink link) {
        return link instanceof SimLink direct
                ? direct.remote()
                : Objects.requireNonNull(servers.get(link.peer().name()));
    }

    private void hand(SimNode to, StreamLink link, Frame frame, int bytes) {
        if (!link.ended() && admit(sender(link), to.process().machine(), frame, bytes)) {
            world.trace(() -> SimNode.name(sender(link), link.peerGroup()) + " > " + to + " " + Printer.print(frame));
            to.node().receive(link, asWanted(to.node(), forger.apply(sender(link), frame)));
            for (int i = 0; i < receipts.size(); i++) {
                receipts.get(i).handled(to, link, frame);
            }
        }
    }

    private static Frame asWanted(Node node, Frame frame) {
        if (!node.readsInPlace(TAGS.get(frame.getClass()))) {
            return frame;
        }
        byte[] bytes = FRAMES.encode(frame);
        return new FrameBytes().at(bytes, 0, bytes.length);
    }

    private boolean admit(SimMachine from, SimMachine to, Frame frame, int bytes) {
        for (int i = 0; i < taps.size(); i++) {
            if (!taps.get(i).admit(from, to, frame, bytes)) {
                return false;
            }
        }
        return true;
    }
}
