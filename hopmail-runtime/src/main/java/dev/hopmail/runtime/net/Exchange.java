package dev.hopmail.runtime.net;

import dev.hopmail.core.group.Peers;
import dev.hopmail.core.node.Carriage;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries all that a server's members say to other groups, on one link to each other server. So they share packets and
 * handshakes, and a leader's thread is spared the sockets. Each member sees only its own {@link Circuit}s.
 */
final class Exchange implements Node {
    /** Stands in for a group's number. */
    static final int GROUP = -2;

    private static final long TICK_NANOS = 20_000_000;

    /** The way to one server. Any thread may use it. */
    static final class Trunk {
        final Identity server;
        volatile @Nullable String address;
        volatile long backlogBytes;

        private Trunk(String server) {
            this.server = new Identity(Identity.Role.SERVER, server);
        }
    }

    record Consignment(Trunk trunk, Carriage carriage) {}

    private final Network network;
    private final NodeLoop loop;
    private final Map<String, Trunk> trunks = new ConcurrentHashMap<>();
    private final Trunk own;
    private final Peers peers;

    Exchange(Network network, NodeLoop loop) {
        this.network = network;
        this.loop = loop;
        own = trunk(network.credentials().identity().name());
        peers = new Peers(loop, server -> trunk(server).address);
    }

    /** From any thread. */
    Trunk trunk(String server) {
        return trunks.computeIfAbsent(server, Trunk::new);
    }

    /** Takes what one member's burst has sent, on that member's thread. */
    void dispatch(List<Consignment> consignments) {
        consignments.removeIf(each -> {
            if (each.trunk().equals(own)) {
                hand(own, each.carriage());
            }
            return each.trunk().equals(own);
        });
        if (!consignments.isEmpty()) {
            loop.execute(() -> consignments.forEach(each -> peers.send(peer(each.trunk()), each.carriage())));
        }
    }

    private Peers.Peer peer(Trunk trunk) {
        return peers.peer(trunk.server.name(), GROUP);
    }

    private void hand(Trunk from, Carriage carriage) {
        NodeLoop member = carriage.to() < 0 ? null : network.routeOf(carriage.to());
        if (member != null) {
            member.circuits().post(from, carriage);
        }
    }

    @Override
    public void start() {
        loop.every(TICK_NANOS, () -> {
            peers.tick();
            trunks.values().forEach(trunk -> trunk.backlogBytes = peers.backlogBytes(peer(trunk)));
        });
    }

    @Override
    public void receive(Link link, Frame frame) {
        // Only a server's link can claim a group.
        if (link.peerGroup() == GROUP && frame instanceof Carriage carriage && carriage.from() >= 0) {
            peers.heard(link);
            hand(trunk(link.peer().name()), carriage);
        }
    }

    @Override
    public void closed(Link link) {
        if (peers.closed(link) != null) {
            Trunk lost = trunk(link.peer().name());
            network.routes()
                    .forEach(member -> member.execute(() -> member.circuits().lost(lost)));
        }
    }
}
