package dev.hopmail.core.link;

import dev.hopmail.core.group.Peers;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An {@link Exchange}'s links to the other servers. The circuits' windows bound what waits for them. */
final class Trunks implements Node, Relaying.Lines {
    static final long TICK_NANOS = 20_000_000;

    private static final long ALIVE_NANOS = 500_000_000;

    private final Exchange exchange;
    private final Env env;
    private final Peers peers;
    private final Relaying relaying;
    private final TrunkInbox inbox = new TrunkInbox();
    private final Set<Link> unanswered = new LinkedHashSet<>();
    private final SequencedSet<String> unreached = new LinkedHashSet<>();

    Trunks(Exchange exchange, Env env, String server, Function<String, @Nullable String> addresses) {
        this.exchange = exchange;
        this.env = env;
        peers = new Peers(env, server, addresses);
        relaying = new Relaying(env, server, exchange.relays(), this);
    }

    /** From any thread. */
    void consign(String server, TrunkFrame.OfCircuit frame, long waitNanos) {
        inbox.add(server, frame, waitNanos);
    }

    /** From any thread. */
    void dispatch() {
        env.execute(this::sendQueued);
    }

    private void sendQueued() {
        inbox.drain((server, frame, waitNanos) -> {
            if (!relaying.carry(server, frame, waitNanos)) {
                send(server, frame, waitNanos);
            }
        });
        reportUnreached();
    }

    private void reportUnreached() {
        while (!unreached.isEmpty()) {
            lost(unreached.removeFirst());
        }
    }

    private void lost(String server) {
        relaying.lost(server);
        exchange.lost(server);
    }

    @Override
    public void send(String server, Frame frame, long waitNanos) {
        Peers.Peer peer = peers.peer(server, Exchange.GROUP);
        boolean sent = waitNanos < Frame.LEISURE_NANOS
                ? peers.sendSpaced(peer, frame, waitNanos)
                : peers.send(peer, frame, waitNanos);
        if (sent) {
            unanswered.remove(peers.linkTo(peer));
        } else {
            unreached.add(server);
        }
    }

    @Override
    public @Nullable Link open(String server) {
        return peers.openLink(server, Exchange.GROUP);
    }

    /** The other end adopts a link at its first frame. */
    @Override
    public void dial(String server) {
        Link link = peers.linkTo(peers.peer(server, Exchange.GROUP));
        if (link != null) {
            link.send(new TrunkFrame.Alive());
        }
    }

    @Override
    public void hand(String from, TrunkFrame.OfCircuit frame) {
        if (frame.ends().from() >= 0) {
            exchange.hand(from, frame);
        }
    }

    @Override
    public void start() {
        env.every(TICK_NANOS, () -> {
            peers.tick(this::closed);
            relaying.tick();
            reportUnreached();
        });
        env.every(ALIVE_NANOS, () -> {
            unanswered.forEach(link -> link.send(new TrunkFrame.Alive(), Frame.PATIENCE_NANOS));
            unanswered.clear();
            inbox.trim();
        });
    }

    @Override
    public void receive(Link link, Frame frame) {
        if (!isTrunk(link)) {
            link.close();
            return;
        }
        peers.heard(link);
        if (frame instanceof TrunkFrame.OfCircuit ofCircuit) {
            unanswered.add(link);
            hand(link.peer().name(), ofCircuit);
        } else if (frame instanceof RelayFrame ofRelay) {
            unanswered.add(link);
            relaying.receive(link.peer().name(), ofRelay);
        }
    }

    /** Two servers that dialled at once have two trunks, and either may have held a circuit's frames. */
    @Override
    public void closed(Link link) {
        if (isTrunk(link)) {
            peers.closed(link);
            lost(link.peer().name());
        }
    }

    /** Only a server's link can claim a group. */
    private static boolean isTrunk(Link link) {
        return link.peerGroup() == Exchange.GROUP;
    }
}
