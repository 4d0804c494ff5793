package dev.hopmail.sim.world;

import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Who can reach whom, and how well. */
public final class Network {
    private static final long CONNECT_TIMEOUT_NANOS = 2 * World.SECOND;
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

    /** A one-way block. */
    public record Cut(Set<SimMachine> from, Set<SimMachine> to) {}

    private final World world;
    private final long nearNanos;
    private final long farNanos;
    private final Map<String, SimMachine> listeners = new HashMap<>();
    private final List<Cut> cuts = new ArrayList<>();
    private final Set<SimLink> stalled = new LinkedHashSet<>();
    private final List<Tap> taps = new ArrayList<>();
    private Weather weather = Weather.CALM;

    /** The delays are one way, within a region and between regions. */
    public Network(World world, long nearNanos, long farNanos) {
        this.world = world;
        this.nearNanos = nearNanos;
        this.farNanos = farNanos;
    }

    public void listen(String address, SimMachine machine) {
        listeners.put(address, machine);
    }

    public void weather(Weather next) {
        world.trace(next::toString);
        weather = next;
    }

    public void tap(Tap tap) {
        taps.add(tap);
    }

    public void untap(Tap tap) {
        taps.remove(tap);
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

    private static List<String> names(Collection<SimMachine> machines) {
        return machines.stream().map(SimMachine::name).toList();
    }

    Link connect(SimNode caller, String server, String address, int group) {
        SimMachine remote = listeners.computeIfAbsent(address, _ -> new SimMachine(world, address, ""));
        Identity expected = new Identity(Identity.Role.SERVER, server.isEmpty() ? remote.name() : server);
        SimLink link = new SimLink(world, this, caller, remote, expected, group);
        SimMachine local = caller.process().machine();
        long deadline = world.now() + CONNECT_TIMEOUT_NANOS;
        world.after(delay(local, remote) + delay(remote, local), () -> handshake(link, local, remote, deadline));
        return link;
    }

    private void handshake(SimLink link, SimMachine local, SimMachine remote, long deadline) {
        if (!link.open()) {
            return;
        }
        SimProcess process = remote.process();
        boolean silent = !remote.powered()
                || blocked(local, remote)
                || blocked(remote, local)
                || (process != null && process.pausedUntil() > world.now());
        if (silent && world.now() < deadline) {
            world.after(CONNECT_RETRY_NANOS, () -> handshake(link, local, remote, deadline));
            return;
        }
        SimNode acceptor = process == null ? null : process.node(link.peerGroup());
        if (silent || acceptor == null || !acceptor.process().identity().equals(link.peer())) {
            link.fail();
        } else {
            link.join(acceptor);
        }
    }

    boolean blocked(SimMachine from, SimMachine to) {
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
        return base + dice.between(0, base / 2) + late;
    }

    boolean unreliable() {
        return weather.loss > 0 || weather.repeats > 0;
    }

    /** Delivers one frame any number of times, in no particular order with its neighbours. */
    void scatter(SimMachine from, SimMachine to, Runnable arrival) {
        if (blocked(from, to) || world.dice().chance(weather.loss)) {
            return;
        }
        world.after(delay(from, to), arrival);
        if (world.dice().chance(weather.repeats)) {
            // Long enough for a repeat to outlive its lane, its pointer and several incarnations.
            world.after(world.dice().anyScale(100 * World.MICRO, 10 * World.SECOND), arrival);
        }
    }

    boolean admit(SimMachine from, SimMachine to, Frame frame, int bytes) {
        for (int i = 0; i < taps.size(); i++) {
            if (!taps.get(i).admit(from, to, frame, bytes)) {
                return false;
            }
        }
        return true;
    }
}
