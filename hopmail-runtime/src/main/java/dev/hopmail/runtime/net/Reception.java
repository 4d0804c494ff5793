package dev.hopmail.runtime.net;

import dev.hopmail.core.link.FrameReader;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Eras;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Release;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.runtime.tls.Delegation;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks who has dialled and what they want, then moves the channel to the loop of the node that they asked for. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports a failed write or close through the pipeline.
final class Reception implements TlsConnection.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Reception.class);

    private final Network network;
    private final TlsConnection connection;
    private final Channel channel;
    private final FrameReader reader = new FrameReader();
    private final Future<?> deadline;
    private Greeting.@Nullable Hello hello;
    private Greeting.@Nullable Standing standing;
    private boolean decided;

    Reception(Network network, TlsConnection connection) {
        this.network = network;
        this.connection = connection;
        this.channel = connection.channel();
        deadline = channel.eventLoop().schedule(connection::close, Network.SETUP_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void handshaken() {
        network.handshakesAnswered.incrementAndGet();
    }

    @Override
    public void closedByPeer() {
        deadline.cancel(false);
    }

    @Override
    public void decrypted(ByteBuffer bytes) {
        if (decided) {
            // Nothing may follow the hello until it is answered.
            close();
            return;
        }
        reader.append(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
        hello = hello != null ? hello : reader.greeting(Greeting.HELLO, Greeting.MAX_BYTES);
        if (hello == null) {
            return;
        }
        boolean expectsMore = hello.version() >= Greeting.FIRST_WITH_STANDING;
        standing = expectsMore ? reader.greeting(Greeting.STANDING, Greeting.MAX_BYTES) : null;
        if (standing != null || !expectsMore) {
            decided = true;
            decide(hello);
        }
    }

    private void decide(Greeting.Hello hello) {
        Identity peer = Credentials.identityOf(connection.peerCertificate());
        long generation = Credentials.generationOf(connection.peerCertificate());
        if (network.isRevoked(peer)) {
            bar(hello, network.refusalOf(peer));
        } else if (network.disowns(connection.peerChain())) {
            refuse(Delegation.ENDED, false);
        } else if (network.isSuperseded(peer, generation)) {
            bar(
                    hello,
                    peer.name()
                            + " is not a server of the restored cluster, since its certificate is from before other servers took over; add it with \"hopmail servers add\", and give it a new token");
        } else if (network.leavesOut(peer, generation)) {
            bar(hello, peer.name() + " is not a server of the restored cluster; add it with: hopmail servers add");
        } else if (Credentials.hasExpired(connection.peerCertificate())) {
            refuse("the certificate of " + peer.name() + " has expired", false);
        } else if (standing == null || hello.version() != Frame.VERSION) {
            refuse(
                    "the server speaks protocol version " + Frame.VERSION + ", not " + hello.version()
                            + ": run release " + network.levels().release().name() + " at both ends",
                    false);
        } else if (!belongs(peer, hello, standing)) {
            refuse("the server belongs to another cluster, " + Greeting.clusterOf(network), false);
        } else {
            String refusal = network.levels().admit(peer, standing.release(), standing.level());
            if (refusal.isEmpty()) {
                admit(hello, standing, peer);
            } else if (peer.role() == Identity.Role.SERVER) {
                // A restore may have ended the level that parts them, so each must still hear of the other's era.
                var _ = network.eras().admit(peer, standing.era(), standing.aside());
                refuse(refusal, false, network.eras().highest());
            } else {
                refuse(refusal, false);
            }
        }
    }

    /** One that a restore has held or shut out must not go on in the era that the restore has ended. */
    private void bar(Greeting.Hello hello, String reason) {
        boolean ours = hello.cluster().equals(Greeting.clusterOf(network));
        refuse(reason, false, ours ? network.eras().highest() : Era.NONE);
    }

    /** Clients do not know whether they have come to a drill, nor does a join token, which has no era. */
    private boolean belongs(Identity peer, Greeting.Hello hello, Greeting.Standing theirs) {
        boolean visitor = peer.isClient()
                || (peer.role() != Identity.Role.SERVER && theirs.era().none());
        return hello.cluster().equals(Greeting.clusterOf(network))
                || (visitor && hello.cluster().equals(network.cluster()));
    }

    private void admit(Greeting.Hello hello, Greeting.Standing theirs, Identity peer) {
        Eras eras = network.eras();
        Era own = eras.own();
        String refusal = eras.admit(peer, theirs.era(), theirs.aside());
        NodeLoop loop = network.routeOf(hello.wantedGroup());
        if (!refusal.isEmpty()) {
            // A peer that is only behind learns the era from this, and catches up by itself.
            boolean routine = own.none()
                    ? !eras.highest().restored()
                    : !eras.superseded() && theirs.era().number() < own.number();
            refuse(refusal, routine, eras.highest());
        } else if (loop == null) {
            refuse("the server runs no member of group " + hello.wantedGroup() + " now", true, own);
        } else {
            // Only a server can speak for a group.
            handOver(
                    loop,
                    peer,
                    theirs.release(),
                    peer.role() == Identity.Role.SERVER ? hello.ownGroup() : Link.SUPERVISOR,
                    own);
        }
    }

    private void handOver(NodeLoop loop, Identity peer, Release release, int peerGroup, Era era) {
        deadline.cancel(false);
        channel.config().setAutoRead(false);
        Executor thread = channel.eventLoop();
        // A task later, when this thread has done all that the last read set off.
        channel.deregister()
                .addListener(_ -> thread.execute(() -> loop.adopt(connection, peer, release, peerGroup, era)));
    }

    private void refuse(String reason, boolean routine) {
        refuse(reason, routine, Era.NONE);
    }

    private void refuse(String reason, boolean routine, Era named) {
        if (!routine) {
            network.warn("refused a link from " + machine() + ": " + reason);
        }
        connection.write(Greeting.encode(
                Greeting.WELCOME,
                new Greeting.Welcome(reason, routine),
                standing == null
                        ? null
                        : Greeting.Standing.of(
                                network.levels(), named, network.eras().apart())));
        close();
    }

    @Override
    public void failed(Throwable failure) {
        if (Sockets.isRoutine(failure)) {
            LOG.debug("a link from {} ended before its hello: {}", machine(), Sockets.describe(failure));
        } else {
            network.warn("refused a link from " + machine() + ": " + Sockets.describe(failure));
        }
        close();
    }

    private void close() {
        deadline.cancel(false);
        connection.close();
    }

    private String machine() {
        return channel.remoteAddress() instanceof InetSocketAddress remote
                ? remote.getHostString()
                : "an unknown address";
    }
}
