package dev.hopmail.sim.world;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.link.Exchange;
import dev.hopmail.core.link.StreamLink;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Eras;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Release;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a connection. It carries bytes as TCP does: in order, within a window, and taking turns at a narrow line. */
final class SimLink extends StreamLink {
    private static final int WINDOW_FRAGMENTS = 256;
    private static final int PACKET_BYTES = 16 << 10;
    private static final int NARROW_PACKET_BYTES = 1_400;
    private static final byte[] NO_BYTES = {};

    /** Bytes that travel together, and whether the link was closed after them. */
    private record Packet(long due, byte[] bytes, boolean last) {}

    private final World world;
    private final Network network;
    private final SimNode owner;
    private final SimMachine remote;
    private final Identity peer;
    private final int peerGroup;
    private final Era era;
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    private @Nullable SimLink far;
    private boolean open = true;
    private boolean broken;
    private boolean certificateEnding;
    private boolean dirty;
    private boolean awaitsLine;
    // Written, and not yet read by the other end.
    private long windowUsed;
    private long receivedWhilePaused;

    SimLink(World world, Network network, SimNode owner, SimMachine remote, Identity peer, int peerGroup) {
        super(owner);
        this.world = world;
        this.network = network;
        this.owner = owner;
        this.remote = remote;
        this.peer = peer;
        this.peerGroup = peerGroup;
        this.era = owner.era();
        owner.opened(this);
    }

    @Override
    public Identity peer() {
        return peer;
    }

    @Override
    public Release peerRelease() {
        return (far == null ? owner : far.owner).levels().release();
    }

    @Override
    protected void leaveBehind(String cause) {
        world.reach("a link to a process that is too old ends");
        endWithEra();
    }

    @Override
    public int peerGroup() {
        return peerGroup;
    }

    @Override
    public boolean ended() {
        return !open || !owner.alive();
    }

    @Override
    public boolean opening() {
        return open && far == null;
    }

    @Override
    protected void writeSoon() {
        if (!dirty) {
            dirty = true;
            owner.flushLater(this);
        }
    }

    @Override
    protected long unwrittenBytes() {
        return 0;
    }

    @Override
    protected void refuse(String cause) {
        owner.warn("the link with " + peer.name() + ": " + cause);
    }

    @Override
    public void close() {
        if (open) {
            awaitsLine = false;
            flush();
            abandon(true);
        }
    }

    /** Gives the dialling end its other half, and lets what was sent meanwhile go. */
    void join(SimNode acceptor) {
        SimProcess process = owner.process();
        far = new SimLink(world, network, acceptor, process.machine(), process.identity(), owner.group());
        far.far = this;
        resume();
    }

    void flush() {
        dirty = false;
        while (far != null && !ended() && !broken && !awaitsLine && !windowFull() && queue.bytes() > 0) {
            sendPacket();
        }
        backlogFell();
    }

    private boolean windowFull() {
        return windowUsed >= (long) WINDOW_FRAGMENTS * owner.fragmentBytes();
    }

    private void sendPacket() {
        boolean narrow = network.narrow(local(), remote);
        Out packet = new Out(256);
        boolean more = true;
        while (more && packet.size() < (narrow ? NARROW_PACKET_BYTES : PACKET_BYTES)) {
            more = queue.take((_, bytes, offset, length) -> packet.writeRaw(bytes, offset, length));
        }
        windowUsed += packet.size();
        long onLine = narrow ? network.occupy(local(), remote, packet.size()) : 0;
        owner.sentPacket();
        network.countPacket(local(), remote, peerGroup == Exchange.GROUP);
        launch(packet.toBytes(), onLine, false);
        if (narrow) {
            awaitsLine = true;
            world.after(onLine, () -> {
                awaitsLine = false;
                resume();
            });
        }
    }

    private void windowFreed(long bytes) {
        boolean wasFull = windowFull();
        windowUsed -= bytes;
        if (wasFull && !windowFull()) {
            world.after(network.delay(remote, local()), this::resume);
        }
    }

    private void resume() {
        if (queue.bytes() > 0) {
            owner.deliver(() -> writeSoon());
        }
    }

    /** Ends this side. If the peer is not told, it learns only by sending to a machine that has power. */
    void abandon(boolean tellingPeer) {
        open = false;
        owner.ended(this);
        if (tellingPeer) {
            launch(NO_BYTES, 0, true);
        }
    }

    /** Loses what is in flight. Each side hears of it in its own time. */
    void sever() {
        if (far != null) {
            for (SimLink side : List.of(this, far)) {
                side.broken = true;
                side.inFlight.clear();
                world.after(world.dice().anyScale(World.MICRO, 500 * World.MILLI), side::fail);
            }
        }
    }

    /** Ends it as the other end does when this one's certificate runs out. */
    void expire() {
        if (far != null) {
            certificateEnding = true;
            far.certificateEnding = true;
            far.fail();
            world.after(network.delay(remote, local()), this::fail);
        }
    }

    @Override
    public boolean certificateEnding() {
        return certificateEnding;
    }

    /** As {@link #close}, but its node hears of it. */
    void endWithEra() {
        if (open) {
            abandon(true);
            owner.execute(() -> owner.node().closed(this));
        }
    }

    /** Exchanges releases and eras with that server's process, and says whether both ends take the link. */
    boolean greet(SimProcess server, @Nullable SimNode acceptor) {
        Levels own = owner.levels();
        if (owner.process().misdials()
                || !server.levels()
                        .admit(owner.process().identity(), own.release(), own.known())
                        .isEmpty()) {
            return false;
        }
        Eras theirs = server.eras();
        if (!theirs.own().equals(era) && shutsOut(server)) {
            return false;
        }
        boolean admitted = theirs.admit(
                        owner.process().identity(), era, owner.eras().apart())
                .isEmpty();
        return owner.eras()
                        .welcomed(
                                server.identity().name(),
                                admitted ? theirs.own() : theirs.highest(),
                                theirs.apart(),
                                owner.era())
                && admitted
                && acceptor != null
                && acceptor.era().equals(theirs.own());
    }

    /** Whether either end revokes the other. It then names its era, and takes no notice of the other's. */
    private boolean shutsOut(SimProcess server) {
        boolean refused = server.refuses(owner.process());
        boolean shunned = owner.process().refuses(server);
        if (refused && !shunned) {
            var _ = owner.eras()
                    .welcomed(
                            server.identity().name(),
                            server.eras().highest(),
                            server.eras().apart(),
                            owner.era());
        } else if (shunned && !refused) {
            var _ = server.eras()
                    .admit(owner.process().identity(), era, owner.eras().apart());
        }
        return refused || shunned;
    }

    /** Tells the owner that the link has ended, after the frames that it has already been handed. */
    void fail() {
        owner.deliver(this, 0, () -> {
            if (open) {
                world.trace(() -> owner + " loses its link to " + peer.name() + "/" + peerGroup);
                abandon(false);
                owner.node().closed(this);
            }
        });
    }

    private void launch(byte[] bytes, long onLineNanos, boolean last) {
        long delay = onLineNanos + network.delay(local(), remote);
        inFlight.add(new Packet(world.now() + delay, bytes, last));
        world.after(delay, this::pump);
    }

    private void pump() {
        while (far != null && !inFlight.isEmpty() && inFlight.element().due <= world.now()) {
            if (network.blocked(local(), remote)) {
                network.whenHealed(this);
                return;
            }
            arrive(inFlight.remove());
        }
    }

    /** What a partition held up goes on its way, unless the sender's machine has forgotten it. */
    void retransmit() {
        if (!owner.alive()) {
            inFlight.removeIf(packet -> !packet.last);
        }
        pump();
    }

    private void arrive(Packet packet) {
        SimLink target = Objects.requireNonNull(far);
        if (broken) {
            return;
        } else if (!target.open) {
            if (open && remote.powered() && !network.blocked(remote, local())) {
                world.after(network.delay(remote, local()), this::fail);
            }
            return;
        }
        if (packet.last) {
            target.fail();
        } else {
            target.owner.deliver(target, packet.bytes.length, () -> target.receive(packet.bytes));
        }
    }

    private void receive(byte[] bytes) {
        if (!ended()) {
            world.witness(bytes);
            receivedWhilePaused += bytes.length;
            reader.append(bytes);
            readFrames();
            pauseChanged();
        }
    }

    @Override
    protected void pauseChanged() {
        if (!paused()) {
            Objects.requireNonNull(far).windowFreed(receivedWhilePaused);
            receivedWhilePaused = 0;
        }
    }

    SimMachine remote() {
        return remote;
    }

    private SimMachine local() {
        return owner.process().machine();
    }
}
