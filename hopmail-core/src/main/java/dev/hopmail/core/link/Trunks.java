package dev.hopmail.core.link;

import dev.hopmail.core.group.Peers;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An {@link Exchange}'s links to the other servers. The circuits' windows bound what waits for them. */
final class Trunks implements Node {
    private static final long TICK_NANOS = 20_000_000;
    private static final long ALIVE_NANOS = 500_000_000;

    private record Consignment(String server, TrunkFrame.OfCircuit frame, long waitNanos) {}

    private final Exchange exchange;
    private final Env env;
    private final Peers peers;
    private final Queue<Consignment> queue = new ConcurrentLinkedQueue<>();
    private final Set<Link> unanswered = new LinkedHashSet<>();
    private final Set<String> unreached = new LinkedHashSet<>();

    Trunks(Exchange exchange, Env env, Function<String, @Nullable String> addresses) {
        this.exchange = exchange;
        this.env = env;
        peers = new Peers(env, addresses);
    }

    /** From any thread. */
    void consign(String server, TrunkFrame.OfCircuit frame, long waitNanos) {
        queue.add(new Consignment(server, frame, waitNanos));
    }

    /** From any thread. */
    void dispatch() {
        if (!queue.isEmpty()) {
            env.execute(this::sendQueued);
        }
    }

    private void sendQueued() {
        for (Consignment next = queue.poll(); next != null; next = queue.poll()) {
            if (!peers.send(peers.peer(next.server, Exchange.GROUP), next.frame, next.waitNanos)) {
                unreached.add(next.server);
            }
        }
        unreached.forEach(exchange::lost);
        unreached.clear();
    }

    @Override
    public void start() {
        env.every(TICK_NANOS, () -> peers.tick(this::closed));
        env.every(ALIVE_NANOS, () -> {
            unanswered.forEach(link -> link.send(new TrunkFrame.Alive()));
            unanswered.clear();
        });
    }

    @Override
    public void receive(Link link, Frame frame) {
        if (!isTrunk(link)) {
            link.close();
            return;
        }
        peers.heard(link);
        if (frame instanceof TrunkFrame.OfCircuit ofCircuit && ofCircuit.ends().from() >= 0) {
            unanswered.add(link);
            exchange.hand(link.peer().name(), ofCircuit);
        }
    }

    /** Two servers that dialled at once have two trunks, and either may have held a circuit's frames. */
    @Override
    public void closed(Link link) {
        if (isTrunk(link)) {
            peers.closed(link);
            exchange.lost(link.peer().name());
        }
    }

    /** The leaders that feed it have set the pace already. */
    @Override
    public long paceNanos() {
        return 0;
    }

    /** Only a server's link can claim a group. */
    private static boolean isTrunk(Link link) {
        return link.peerGroup() == Exchange.GROUP;
    }
}
