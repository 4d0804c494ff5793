package dev.hopmail.runtime.net;

import dev.hopmail.core.group.Peers;
import dev.hopmail.core.node.Carriage;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** One of an {@link Exchange}'s links to each other server, and the thread that serves them. */
final class Trunks implements Node {
    private static final long TICK_NANOS = 20_000_000;
    private static final long RECEIPT_NANOS = 1_000_000_000;

    // Keeps a link that is used in one direction from being taken for dead.
    private static final Carriage RECEIPT = new Carriage(Link.SUPERVISOR, Link.SUPERVISOR, Exchange.NO_FRAMES);

    private static final class Trunk {
        final String server;
        final AtomicLong queuedBytes = new AtomicLong();
        volatile long unwrittenBytes;

        Trunk(String server) {
            this.server = server;
        }
    }

    private record Consignment(Trunk trunk, Carriage carriage) {}

    private final Exchange exchange;
    private final NodeLoop loop;
    private final Map<String, Trunk> trunks = new ConcurrentHashMap<>();
    private final Queue<Consignment> queue = new ConcurrentLinkedQueue<>();
    private final Set<Link> owedReceipt = new HashSet<>();
    private final Peers peers;

    Trunks(Exchange exchange, NodeLoop loop) {
        this.exchange = exchange;
        this.loop = loop;
        peers = new Peers(loop, server -> exchange.addresses.get(server));
    }

    void open() {
        loop.start(this);
    }

    /** From any thread. What is for another server waits for a {@link #dispatch}. */
    void consign(String server, Carriage carriage) {
        if (server.equals(exchange.server)) {
            exchange.hand(server, carriage);
        } else if (backlogBytes(server) < Link.MOST_BACKLOG_BYTES) {
            Trunk trunk = trunks.computeIfAbsent(server, Trunk::new);
            trunk.queuedBytes.addAndGet(carriage.frames().length);
            queue.add(new Consignment(trunk, carriage));
        }
    }

    /** From any thread. */
    void dispatch() {
        if (!queue.isEmpty()) {
            loop.execute(this::sendQueued);
        }
    }

    /** From any thread. */
    long backlogBytes(String server) {
        Trunk trunk = trunks.get(server);
        return trunk == null ? 0 : trunk.queuedBytes.get() + trunk.unwrittenBytes;
    }

    private void sendQueued() {
        for (Consignment next = queue.poll(); next != null; next = queue.poll()) {
            Peers.Peer peer = peer(next.trunk());
            peers.send(peer, next.carriage());
            next.trunk().unwrittenBytes = peers.backlogBytes(peer);
            next.trunk().queuedBytes.addAndGet(-next.carriage().frames().length);
        }
    }

    private Peers.Peer peer(Trunk trunk) {
        return peers.peer(trunk.server, loop.group());
    }

    @Override
    public void start() {
        loop.every(TICK_NANOS, () -> {
            peers.tick(this::closed);
            trunks.values().forEach(trunk -> trunk.unwrittenBytes = peers.backlogBytes(peer(trunk)));
        });
        loop.every(RECEIPT_NANOS, () -> {
            owedReceipt.forEach(link -> link.send(RECEIPT));
            owedReceipt.clear();
        });
    }

    @Override
    public void receive(Link link, Frame frame) {
        // Only a server's link can claim a group.
        if (link.peerGroup() == loop.group() && frame instanceof Carriage carriage) {
            peers.heard(link);
            if (carriage.from() >= 0 && carriage.to() >= 0) {
                owedReceipt.add(link);
                exchange.hand(link.peer().name(), carriage);
            }
        }
    }

    @Override
    public void closed(Link link) {
        if (peers.closed(link) != null) {
            exchange.lost(link.peer().name());
        }
    }
}
