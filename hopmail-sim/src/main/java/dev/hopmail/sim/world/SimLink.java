package dev.hopmail.sim.world;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a connection. It carries encoded frames, so nodes share no objects. */
final class SimLink implements Link {
    private static final Codec<Frame> CODEC = Codec.of(Frame.class);

    /** What one burst sent, and whether the link was closed after it. */
    private record Packet(long due, List<byte[]> frames, boolean last) {}

    private final World world;
    private final Network network;
    private final SimNode owner;
    private final SimMachine remote;
    private final Identity peer;
    private final int peerGroup;
    private final boolean betweenServers;
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    private List<byte[]> unsent = new ArrayList<>();
    private @Nullable SimLink far;
    private boolean open = true;
    private boolean broken;
    private long backlogBytes;

    SimLink(World world, Network network, SimNode owner, SimMachine remote, Identity peer, int peerGroup) {
        this.world = world;
        this.network = network;
        this.owner = owner;
        this.remote = remote;
        this.peer = peer;
        this.peerGroup = peerGroup;
        betweenServers = peer.role() == Identity.Role.SERVER
                && owner.process().identity().role() == Identity.Role.SERVER;
        owner.opened(this);
    }

    @Override
    public Identity peer() {
        return peer;
    }

    @Override
    public int peerGroup() {
        return peerGroup;
    }

    @Override
    public void send(Frame frame) {
        byte[] bytes = CODEC.encode(frame);
        Invariant.atMost("a frame's size", bytes.length, Frame.MAX_BYTES);
        if (!open || broken || !owner.alive()) {
            return;
        }
        owner.processor().charge(bytes.length);
        if (unsent.isEmpty()) {
            owner.flushLater(this);
        }
        unsent.add(bytes);
        backlogBytes += bytes.length;
    }

    @Override
    public long backlogBytes() {
        return backlogBytes;
    }

    @Override
    public void whenDrained(long bytes, Runnable task) {
        owner.schedule(1_000_000, () -> {
            if (open && backlogBytes() <= bytes) {
                task.run();
            } else if (open) {
                whenDrained(bytes, task);
            }
        });
    }

    @Override
    public void close() {
        if (open) {
            flush();
            abandon(true);
        }
    }

    /** Gives the dialling end its other half, and lets what was sent meanwhile go. */
    void join(SimNode acceptor) {
        SimProcess process = owner.process();
        far = new SimLink(world, network, acceptor, process.machine(), process.identity(), owner.group());
        far.far = this;
        pump();
    }

    boolean open() {
        return open;
    }

    void flush() {
        if (unsent.isEmpty()) {
            return;
        }
        List<byte[]> frames = unsent;
        unsent = new ArrayList<>();
        if (betweenServers && far != null && network.unreliable()) {
            backlogBytes -= size(frames);
            frames.forEach(frame -> network.scatter(local(), remote, () -> arrive(List.of(frame), false)));
        } else {
            launch(frames, false);
        }
    }

    /** Ends this side. If the peer is not told, it learns only by sending to a machine that has power. */
    void abandon(boolean tellingPeer) {
        open = false;
        unsent.clear();
        owner.ended(this);
        if (tellingPeer) {
            launch(List.of(), true);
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

    private void launch(List<byte[]> frames, boolean last) {
        long delay = network.delay(local(), remote);
        inFlight.add(new Packet(world.now() + delay, frames, last));
        world.after(delay, this::pump);
    }

    private void pump() {
        while (far != null && !inFlight.isEmpty() && inFlight.element().due <= world.now()) {
            if (network.blocked(local(), remote)) {
                network.whenHealed(this);
                return;
            }
            Packet packet = inFlight.remove();
            backlogBytes -= size(packet.frames);
            arrive(packet.frames, packet.last);
        }
    }

    /** What a partition held up goes on its way, unless the sender's machine has forgotten it. */
    void retransmit() {
        if (owner.alive()) {
            pump();
        } else {
            inFlight.removeIf(packet -> !packet.last);
            pump();
        }
    }

    private void arrive(List<byte[]> frames, boolean last) {
        SimLink target = Objects.requireNonNull(far);
        if (broken) {
            return;
        } else if (!target.open) {
            if (open && remote.powered() && !network.blocked(remote, local())) {
                world.after(network.delay(remote, local()), this::fail);
            }
            return;
        }
        if (!frames.isEmpty()) {
            target.owner.deliver(target, size(frames), () -> frames.forEach(target::receive));
        }
        if (last) {
            target.fail();
        }
    }

    private void receive(byte[] bytes) {
        if (!open || !owner.alive()) {
            return;
        }
        Frame frame = CODEC.decode(bytes);
        world.witness(bytes);
        owner.processor().charge(bytes.length);
        if (network.admit(remote, local(), frame, bytes.length)) {
            world.trace(() -> Objects.requireNonNull(far).owner + " > " + owner + " " + Printer.print(frame));
            owner.node().receive(this, frame);
        }
    }

    private SimMachine local() {
        return owner.process().machine();
    }

    private static long size(List<byte[]> frames) {
        long bytes = 0;
        for (byte[] frame : frames) {
            bytes += frame.length;
        }
        return bytes;
    }
}
