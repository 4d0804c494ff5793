package dev.hopmail.sim.world;

import dev.hopmail.core.link.Circuits;
import dev.hopmail.core.link.LinkOwner;
import dev.hopmail.core.link.StreamLink;
import dev.hopmail.core.link.TrunkFrame;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Eras;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.RelayBoard;
import dev.hopmail.core.node.SpillDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node's thread. Work that comes while it is busy is run as one burst, and sends leave when the burst ends. */
public final class SimNode implements LinkOwner {
    private static final long BURST_NANOS = 40 * World.MICRO;

    private final World world;
    private final Network network;
    private final SimProcess process;
    private final int group;
    private final RandomGenerator random;
    private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
    private final Set<SimLink> links = new LinkedHashSet<>();
    private final List<SimLink> unflushed = new ArrayList<>();
    private final Processor processor;
    private long busyNanos;
    private final Circuits circuits;
    private @Nullable Node node;
    private SpillDisk spill = SpillDisk.NONE;
    private Era era;
    private boolean alive = true;
    private boolean awake;
    private long busyUntil;

    SimNode(World world, Network network, SimProcess process, int group) {
        this.world = world;
        this.network = network;
        this.process = process;
        this.group = group;
        era = process.eras().own();
        random = world.dice().split();
        circuits = new Circuits(this, process.exchange(), group);
        processor = new Processor(world.capacity());
    }

    public void run(Node started) {
        node = started;
        inbox.addFirst(started::start);
        circuits.start();
        wake();
    }

    /** Changes its capacity, until it ends. */
    public void limit(Capacity capacity) {
        processor.limit(capacity);
    }

    long queuedBytes() {
        return processor.unreadBytes()
                + circuits.backlogBytes()
                + links.stream().mapToLong(SimLink::backlogBytes).sum();
    }

    boolean alive() {
        return alive;
    }

    /** Before its node is made. */
    public void spillTo(SpillDisk disk) {
        spill = disk;
    }

    @Override
    public SpillDisk spill() {
        return spill;
    }

    @Override
    public Eras eras() {
        return process.eras();
    }

    @Override
    public long handshakesAnswered() {
        return process.handshakesAnswered;
    }

    @Override
    public Levels levels() {
        return process.levels();
    }

    @Override
    public Era era() {
        return era;
    }

    void enter(Era next) {
        if (next.number() <= era.number()) {
            return;
        }
        boolean endsLinks = eras().endsLinks(era);
        if (era.none() || node().leaveEra()) {
            era = next;
        }
        if (endsLinks) {
            List.copyOf(links).forEach(SimLink::endWithEra);
        }
    }

    @Override
    public long nanos() {
        return process.nanos();
    }

    @Override
    public long micros() {
        return process.machine().micros();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        world.after(process.trueDelay(delayNanos), () -> deliver(task));
    }

    @Override
    public void execute(Runnable task) {
        if (alive) {
            inbox.add(task);
            wake();
        }
    }

    @Override
    public Link connect(String server, String address, int peerGroup) {
        return circuits.reach(peerGroup)
                ? circuits.connect(server, address, peerGroup)
                : network.connect(this, server, address, peerGroup);
    }

    @Override
    public int fragmentBytes() {
        return network.fragmentBytes();
    }

    @Override
    public void sent(Frame frame, int bytes) {
        if (!(frame instanceof TrunkFrame)) {
            processor.charge(frame, bytes);
            network.sent(this, frame);
        }
    }

    void sentPacket() {
        processor.chargePacket();
    }

    /** The network taps and forges decoded frames, and encodes them again for a node that asks. */
    @Override
    public boolean readsInPlace(int tag) {
        return false;
    }

    /** What a trunk carries is charged for, tapped and weathered once, when it reaches its member. */
    @Override
    public void deliver(StreamLink link, Frame frame, int bytes) {
        if (frame instanceof TrunkFrame) {
            node().receive(link, frame);
        } else {
            processor.charge(frame, bytes);
            network.deliver(this, link, frame, bytes);
        }
    }

    @Override
    public void warn(String problem) {
        throw new IllegalStateException(
                "every simulated peer keeps to the protocol, but " + this + " says: " + problem);
    }

    /** As {@link #execute}, for callers that are inside no node, which saves an event. */
    void deliver(Runnable task) {
        if (alive) {
            inbox.add(task);
            if (!awake) {
                awake = true;
                burst();
            }
        }
    }

    /** As {@link #deliver(Runnable)}, for what arrives on a link. It keeps its order only with that link's. */
    void deliver(SimLink link, long bytes, Runnable read) {
        if (!processor.queues()) {
            deliver(read);
        } else if (alive) {
            processor.add(link, bytes, read);
            wake();
        }
    }

    private void wake() {
        if (!awake) {
            awake = true;
            world.after(0, this::burst);
        }
    }

    private void burst() {
        long wait = Math.max(busyUntil, process.pausedUntil()) - world.now();
        if (alive && wait > 0) {
            world.after(wait, this::burst);
            return;
        }
        for (int left = inbox.size(); left > 0 && alive; left--) {
            node().run(inbox.remove());
        }
        if (alive && processor.hasUnread()) {
            processor.read();
        }
        if (alive) {
            node().flush();
        }
        long spent = (long) (processor.takeSpentNanos() * process.machine().workTimes);
        busyNanos += spent;
        if (spent == 0) {
            endBurst();
        } else {
            world.after(spent, this::endBurst);
        }
    }

    /** Its thread takes no step for that long, while the rest of its process runs. */
    public void stall(long nanos) {
        busyUntil = Math.max(busyUntil, world.now() + nanos);
    }

    @Override
    public RelayBoard relays() {
        return process.exchange().relays();
    }

    @Override
    public long inboxNanos() {
        return circuits.inboxNanos();
    }

    @Override
    public long workNanos() {
        return nanos() + (long) (processor.spentNanos() * process.machine().workTimes);
    }

    @Override
    public boolean warmingUp() {
        return process.machine().warmingUp;
    }

    /** Readings scatter by a fifth either way. They roll no dice, so that a probe changes no seed's story. */
    @Override
    public long probeProcessorNanos() {
        return (long) (process.machine().probeTimes * new SplittableRandom(nanos()).nextLong(400_000, 600_000));
    }

    @Override
    public int stolenPercent() {
        return process.machine().stolenPercent;
    }

    @Override
    public long busyNanos() {
        return busyNanos;
    }

    private void endBurst() {
        if (alive) {
            circuits.flush();
            unflushed.forEach(SimLink::flush);
            unflushed.clear();
            busyUntil = world.now() + world.dice().between(1, BURST_NANOS);
            awake = false;
            if (!inbox.isEmpty() || processor.hasUnread()) {
                wake();
            }
        }
    }

    void end(boolean closingLinks) {
        alive = false;
        inbox.clear();
        circuits.close();
        List.copyOf(links).forEach(link -> link.abandon(closingLinks));
    }

    void expireLinks() {
        List.copyOf(links).forEach(SimLink::expire);
    }

    void breakLinks(double probability) {
        for (SimLink link : List.copyOf(links)) {
            if (world.dice().chance(probability)) {
                link.sever();
            }
        }
    }

    @Override
    public Node node() {
        return Objects.requireNonNull(node);
    }

    SimProcess process() {
        return process;
    }

    int group() {
        return group;
    }

    @Override
    public void canvassHosts() {
        List.copyOf(links).forEach(SimLink::canvassHost);
    }

    int links() {
        return links.size();
    }

    void opened(SimLink link) {
        links.add(link);
    }

    void ended(SimLink link) {
        links.remove(link);
    }

    void flushLater(SimLink link) {
        unflushed.add(link);
    }

    @Override
    public String toString() {
        return name(process.machine(), group);
    }

    static String name(SimMachine machine, int group) {
        return machine.name() + (group == Link.SUPERVISOR ? "" : "/" + group);
    }
}
