package dev.hopmail.sim.world;

import dev.hopmail.core.link.Exchange;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Eras;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Levels;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One life of a process, with its nodes. */
public final class SimProcess {
    private final World world;
    private final Network network;
    private final SimMachine machine;
    private final Identity identity;
    private long nanosOrigin;
    private final int driftPerThousand;
    private final Map<Integer, SimNode> nodes = new TreeMap<>();
    private final Exchange exchange;
    private final Eras eras;
    private final Levels levels;
    private Predicate<Identity> revoked = _ -> false;
    private boolean misdials;
    private boolean alive = true;
    private long pausedUntil;
    private long sleptNanos;
    private long asleepUntil;
    long handshakesAnswered;

    SimProcess(World world, Network network, SimMachine machine, Identity identity, int driftPerThousand, Era era) {
        this.world = world;
        this.network = network;
        this.machine = machine;
        this.identity = identity;
        this.driftPerThousand = driftPerThousand;
        // Like System.nanoTime, whose origin means nothing.
        nanosOrigin = world.dice().between(0, 1_000_000 * World.SECOND);
        exchange = new Exchange(identity.name());
        levels = new Levels(machine.release());
        eras = new Eras(identity.role());
        eras.onEntered(levels::entered);
        eras.enter(era);
        eras.onEntered(next -> nodes.values().forEach(node -> node.execute(() -> node.enter(next))));
        if (identity.role() == Identity.Role.SERVER) {
            SimNode thread = newNode(Exchange.GROUP);
            thread.run(exchange.open(thread));
        }
    }

    /** Makes the thread for a group's member, or with {@link Link#SUPERVISOR} for any other node. */
    public SimNode newNode(int group) {
        SimNode node = new SimNode(world, network, this, group);
        SimNode replaced = nodes.put(group, node);
        if (replaced != null) {
            replaced.end(true);
        }
        return node;
    }

    public void stopNode(int group) {
        SimNode node = nodes.remove(group);
        if (node != null) {
            node.end(true);
        }
    }

    public SimMachine machine() {
        return machine;
    }

    public Levels levels() {
        return levels;
    }

    public Eras eras() {
        return eras;
    }

    /** For a server: says whom its present map revokes. */
    public void revokes(Predicate<Identity> revoked) {
        this.revoked = revoked;
    }

    /** From now on its own dials reach nobody, as when every address that it knows is out of date. */
    public void misdial() {
        misdials = true;
    }

    boolean misdials() {
        return misdials;
    }

    boolean refuses(SimProcess peer) {
        return revoked.test(peer.identity);
    }

    public boolean alive() {
        return alive;
    }

    /** Freezes every thread while the clocks run on, as a stop signal or a long collection does. */
    public void pause(long nanos) {
        world.trace(() -> machine.name() + " pauses for " + nanos / World.MILLI + " ms");
        pausedUntil = Math.max(pausedUntil, world.now() + nanos);
    }

    /** A pause in which its monotonic clock stands still, as on a suspended machine. */
    public void suspend(long nanos) {
        pause(nanos);
        // Time that two suspensions share counts once, or its clock would go back.
        long from = Math.max(world.now(), asleepUntil);
        asleepUntil = Math.max(from, world.now() + nanos);
        sleptNanos += asleepUntil - from;
    }

    /** Freezes it for that share of the time, about 50 ms at once, as a hypervisor may, until the returned action is run. */
    public Runnable starve(double share) {
        world.trace(() -> machine.name() + " is starved");
        AtomicBoolean starved = new AtomicBoolean(true);
        freezeWhile(starved, share);
        return () -> starved.set(false);
    }

    private void freezeWhile(AtomicBoolean starved, double share) {
        if (alive && starved.get()) {
            long frozen = world.dice().between(25 * World.MILLI, 75 * World.MILLI);
            pausedUntil = Math.max(pausedUntil, world.now() + frozen);
            world.after((long) (frozen / share), () -> freezeWhile(starved, share));
        }
    }

    /** Runs a task on some other thread of this process: late if it is paused, and never if it has ended. */
    public void background(long delayNanos, Runnable task) {
        world.after(delayNanos, () -> {
            if (alive && world.now() < pausedUntil) {
                background(pausedUntil - world.now(), task);
            } else if (alive) {
                task.run();
            }
        });
    }

    /** Breaks each of this process's links with that probability. */
    public void breakLinks(double probability) {
        nodes.values().forEach(node -> node.breakLinks(probability));
    }

    /** The certificate that opened its links runs out. It has a new one. */
    public void expireLinks() {
        nodes.values().forEach(SimNode::expireLinks);
    }

    public int links() {
        return nodes.values().stream().mapToInt(SimNode::links).sum();
    }

    /** The bytes of frames that its nodes have yet to read, or have sent and not got rid of. */
    public long queuedBytes() {
        return nodes.values().stream().mapToLong(SimNode::queuedBytes).sum();
    }

    void end(boolean closingLinks) {
        alive = false;
        nodes.values().forEach(node -> node.end(closingLinks));
        nodes.clear();
    }

    @Nullable
    SimNode node(int group) {
        return nodes.get(group);
    }

    Exchange exchange() {
        return exchange;
    }

    Identity identity() {
        return identity;
    }

    long pausedUntil() {
        return pausedUntil;
    }

    void setNanos(long reading) {
        nanosOrigin += reading - nanos();
    }

    long nanos() {
        long awake = Math.max(world.now(), asleepUntil) - sleptNanos;
        return nanosOrigin + awake + awake * driftPerThousand / 1_000;
    }

    /** The true time in which this process's clock advances by at least that much. */
    long trueDelay(long nanos) {
        return driftPerThousand == 0 ? nanos : (long) (nanos * 1_000.0 / (1_000 + driftPerThousand)) + 2;
    }
}
