package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.link.StreamLink;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Release;
import dev.hopmail.runtime.tls.Credentials;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link on one TLS connection. Everything here runs on its node's thread. */
final class SocketLink extends StreamLink implements Conduit.Receiver, TlsConnection.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(SocketLink.class);
    // Longer than a host rests between its beats to a follower.
    private static final int HEARTBEAT_SECONDS = 5;
    // The protocol notices a silent peer far sooner. This only frees what a vanished one leaves behind.
    private static final int DEAD_SECONDS = 12;
    // Added to both on a metered host's link, for its longest rest.
    private static final int QUIET_SECONDS = 30;

    // The peer ends a link by its own clock.
    private static final Duration CLOCK_LEEWAY = Duration.ofMinutes(10);

    // How often a dial that a fault has swallowed tries again, as a repeated SYN would.
    private static final long REDIAL_NANOS = 250_000_000;

    private enum Phase {
        /** Dialled, and not yet welcomed. What the node sends waits. */
        DIALLING,
        /** Accepted, and the welcome is owed. */
        GREETING,
        OPEN,
        ENDED
    }

    /** For its loop, which numbers its bursts. */
    long writtenInBurst;
    /** What the server that it dialled said of itself, even in a refusal. */
    Greeting.@Nullable Standing standing;
    /** Whether the machine that it dialled refused the connection, at each of its addresses. */
    boolean nobodyListens;

    private final NodeLoop loop;
    private final Network network;
    private TlsConnection connection;
    private final String address;
    private final int peerGroup;
    private final SocketWriter writer;
    private final boolean dialled;
    private final @Nullable HostBuffers hostBuffers;
    // Its node's, when it was dialled or accepted.
    private final Era era;
    private Greeting.@Nullable Welcome welcome;
    private Identity peer;
    // Its own, until the greeting says.
    private Release peerRelease = Release.CURRENT;
    private @Nullable X509Certificate certificate;
    private Instant firstExpiry = Instant.MAX;
    private Phase phase;
    private Conduit conduit;
    private boolean welcomed;
    private boolean shunning;
    private boolean closedByNode;
    private boolean dirty;
    // Counted in ticks, not by a clock, so that a process waking from a pause does not blame its peers.
    private int secondsSinceRead;
    private int secondsSinceWrite;
    private int quietSeconds;

    private SocketLink(
            NodeLoop loop, TlsConnection connection, String address, Identity peer, int peerGroup, Phase phase) {
        super(loop);
        this.loop = loop;
        this.network = loop.network();
        this.connection = connection;
        this.address = address;
        this.peer = peer;
        this.peerGroup = peerGroup;
        this.phase = phase;
        this.era = loop.era();
        this.conduit = new Conduit.Direct(connection, this);
        this.dialled = phase == Phase.DIALLING;
        this.hostBuffers = peer.role() == Identity.Role.HOST ? network.buffersOf(peer.name()) : null;
        this.writer = new SocketWriter(queue, loop.buffers, this::transmit);
        connection.giveTo(this, loop.buffers);
    }

    static SocketLink dialled(NodeLoop loop, TlsConnection connection, String server, String address, int group) {
        return new SocketLink(
                loop, connection, address, new Identity(Identity.Role.SERVER, server), group, Phase.DIALLING);
    }

    static SocketLink accepted(NodeLoop loop, TlsConnection connection, Identity peer, int peerGroup) {
        return new SocketLink(
                loop,
                connection,
                String.valueOf(connection.channel().remoteAddress()),
                peer,
                peerGroup,
                Phase.GREETING);
    }

    /** Starts an accepted link. A heartbeat stands in for its hello, so that a fault can hold the welcome back. */
    void greet(Release theirs) {
        peerRelease = theirs;
        certificate = connection.peerCertificate();
        firstExpiry = connection.firstExpiry();
        conduit = network.hook().connected(connection, peer.name(), this);
        conduit.received(ByteBuffer.allocate(Short.BYTES));
    }

    @Override
    public Identity peer() {
        return peer;
    }

    @Override
    public Release peerRelease() {
        return peerRelease;
    }

    @Override
    public int peerGroup() {
        return peerGroup;
    }

    @Override
    public boolean certificateEnding() {
        return firstExpiry.isBefore(Instant.now().plus(CLOCK_LEEWAY));
    }

    @Override
    public boolean ended() {
        return phase == Phase.ENDED;
    }

    /** For dialling another of its peer's addresses, since a channel that has failed to connect is closed. */
    void replaceUnconnected(TlsConnection next) {
        connection.close();
        connection = next;
        conduit = new Conduit.Direct(next, this);
        next.giveTo(this, loop.buffers);
        secondsSinceRead = 0;
    }

    @Override
    public boolean opening() {
        return phase == Phase.DIALLING;
    }

    /** Whether it was dialled and has been open. */
    boolean welcomed() {
        return welcomed;
    }

    @Override
    protected void writeSoon() {
        markDirty();
    }

    private void markDirty() {
        if (!dirty && phase == Phase.OPEN) {
            dirty = true;
            loop.writeLater(this);
        }
    }

    @Override
    public void sendNow(Frame frame) {
        send(frame);
        write();
    }

    /** Hands the socket as much as it will take. */
    void write() {
        dirty = false;
        if (phase == Phase.OPEN) {
            if (writer.write()) {
                loop.execute(this::markDirty);
            }
            if (hostBuffers != null) {
                hostBuffers.noteBacklog(backlogBytes());
            }
            backlogFell();
        }
    }

    private boolean transmit(ByteBuffer bytes) {
        secondsSinceWrite = 0;
        return conduit.write(bytes);
    }

    @Override
    public void writable() {
        writer.drained();
        if (paused()) {
            // Its heartbeats lie unread, but it is taking its answers.
            secondsSinceRead = 0;
        }
        markDirty();
    }

    @Override
    protected long unwrittenBytes() {
        return writer.unwrittenBytes();
    }

    @Override
    protected long mostUnreadBytes() {
        if (hostBuffers == null) {
            return super.mostUnreadBytes();
        }
        hostBuffers.noteBacklog(backlogBytes());
        return hostBuffers.shareOf(super.mostUnreadBytes());
    }

    @Override
    protected void pauseChanged() {
        conduit.pause(paused());
    }

    @Override
    public void close() {
        // What was sent first, such as the reason, still goes out.
        write();
        closedByNode = true;
        shut();
    }

    private void shut() {
        if (phase != Phase.ENDED) {
            phase = Phase.ENDED;
            loop.forget(this);
            if (hostBuffers != null) {
                hostBuffers.release();
            }
            conduit.close();
            connection.close();
        }
    }

    @Override
    protected void refuse(String cause) {
        if (phase != Phase.ENDED) {
            network.warn("closed the " + this + ": " + cause);
            ended(cause);
        }
    }

    /** As {@link #refuse}, when one end does not accept who the other is. */
    private void rebuff(String cause) {
        if (phase == Phase.DIALLING && network.credentials().identity().role() == Identity.Role.HOST) {
            network.rebuffs.refused(address, System.nanoTime());
        }
        refuse(cause);
    }

    /** Ends a link that was never dialled. */
    void spare() {
        ended("its last dials there were refused, so it waits");
    }

    @Override
    public void ended(String cause) {
        if (phase == Phase.ENDED) {
            return;
        }
        LOG.debug("the {} ended: {}", this, cause);
        if (phase == Phase.DIALLING) {
            network.dialFailed(address, cause);
        }
        shut();
        loop.execute(() -> {
            if (!closedByNode && (dialled || heard())) {
                loop.node().closed(this);
            }
        });
    }

    /** The connection itself has ended, which a fault may hide for a while. */
    void lost(String cause) {
        if (phase == Phase.DIALLING && network.hook().silences(peer.name())) {
            loop.schedule(REDIAL_NANOS, () -> lost(cause));
        } else {
            conduit.ended(cause);
        }
    }

    @Override
    public void keepQuiet() {
        quietSeconds = QUIET_SECONDS;
    }

    void everySecond() {
        secondsSinceRead = heldByNode() ? 0 : secondsSinceRead + 1;
        if (phase == Phase.OPEN
                ? secondsSinceRead > DEAD_SECONDS + quietSeconds
                : secondsSinceRead > Network.SETUP_SECONDS) {
            ended("nothing was heard for " + (secondsSinceRead - 1) + " s");
        } else if (certificate != null && Credentials.hasExpired(certificate)) {
            // If it has been renewed, the next link shows the new one.
            ended("the certificate that it was opened with has expired");
        } else if (phase == Phase.OPEN && ++secondsSinceWrite >= HEARTBEAT_SECONDS + quietSeconds) {
            queue.addHeartbeat();
            markDirty();
        }
        trim();
    }

    @Override
    public void handshaken() {
        certificate = connection.peerCertificate();
        firstExpiry = connection.firstExpiry();
        Identity proved = Credentials.identityOf(certificate);
        if (proved.role() != Identity.Role.SERVER || !(peer.name().isEmpty() || peer.equals(proved))) {
            refuse("the peer there is " + proved.name());
            return;
        }
        peer = proved;
        network.generations.put(peer.name(), Credentials.generationOf(certificate));
        shunning = peerIsRevoked();
        if (shunning) {
            network.revokedButRunning.add(peer);
        }
        // A server still greets it, since the era in its greeting stops one that a restore has shut out.
        if (shunning && network.credentials().identity().role() != Identity.Role.SERVER) {
            rebuff(revocation());
        } else {
            conduit = network.hook().connected(connection, peer.name(), this);
            Greeting.Hello hello =
                    new Greeting.Hello(Frame.VERSION, Greeting.clusterOf(network), peerGroup, loop.group());
            transmit(Greeting.encode(
                    Greeting.HELLO,
                    hello,
                    Greeting.Standing.of(network.levels(), era, network.eras().apart())));
        }
    }

    boolean peerIsRevoked() {
        return network.isRevoked(peer)
                || (peer.isPerson() && network.disowns(connection.peerChain()))
                || (certificate != null && network.isSuperseded(peer, Credentials.generationOf(certificate)));
    }

    private String revocation() {
        return "the identity " + peer.name() + " has been revoked"
                + (network.isRevoked(peer)
                        ? ""
                        : ", since its certificate is from before other servers took over, or a restore left it out");
    }

    @Override
    public void received(ByteBuffer bytes) {
        loop.stir();
        secondsSinceRead = 0;
        if (phase == Phase.OPEN) {
            reader.lend(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
        } else if (phase == Phase.GREETING) {
            phase = Phase.OPEN;
            transmit(Greeting.encode(
                    Greeting.WELCOME,
                    Greeting.Welcome.YES,
                    Greeting.Standing.of(network.levels(), era, network.eras().apart())));
        } else if (phase == Phase.DIALLING && shunning) {
            // It has read the greeting. Nothing that it answers counts, least of all its era.
            refuse(revocation());
        } else if (phase == Phase.DIALLING) {
            reader.append(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
            readWelcome();
        }
        try {
            if (phase == Phase.OPEN) {
                readFrames();
                reader.keepRest();
            }
            if (phase == Phase.OPEN && hostBuffers != null && !hostBuffers.charge(reader)) {
                refuse("its host has too many links, or too many large frames on their way");
            }
        } catch (Throwable bug) {
            // Netty would catch it and carry on, with the node half changed.
            loop.failed(bug);
        }
    }

    private void readWelcome() {
        Greeting.Standing theirs;
        try {
            welcome = welcome != null ? welcome : reader.greeting(Greeting.WELCOME, Greeting.MAX_BYTES);
            theirs = welcome == null ? null : reader.greeting(Greeting.STANDING, Greeting.MAX_BYTES);
        } catch (MalformedException e) {
            refuse("it sent a malformed frame: " + e.getMessage());
            return;
        }
        // The refusal of an earlier version has nothing behind it.
        if (welcome == null || (theirs == null && welcome.refusal().isEmpty())) {
            return;
        }
        standing = theirs;
        peerRelease = theirs == null ? peerRelease : theirs.release();
        boolean sameEra =
                theirs != null && network.eras().welcomed(peer.name(), theirs.era(), theirs.aside(), loop.era());
        if (welcome.refusal().isEmpty() && sameEra) {
            phase = Phase.OPEN;
            welcomed = true;
            network.rebuffs.welcomed(address);
            markDirty();
        } else if (welcome.refusal().isEmpty()) {
            ended("the server is in another era");
        } else if (welcome.routine()) {
            ended(welcome.refusal());
        } else {
            rebuff(welcome.refusal());
        }
    }

    @Override
    public void decrypted(ByteBuffer bytes) {
        conduit.received(bytes);
    }

    /** These bytes are not yet authenticated, so they do not put off {@link #DEAD_SECONDS}. */
    @Override
    public void recordArriving() {
        // Any other conduit is a fault's, and may be hiding the peer.
        if (phase == Phase.OPEN && conduit instanceof Conduit.Direct) {
            loop.stir();
            try {
                signOfLife(true);
            } catch (Throwable bug) {
                loop.failed(bug);
            }
        }
    }

    @Override
    public void drained() {
        conduit.drained();
    }

    @Override
    public void closedByPeer() {
        lost(Network.HUNG_UP);
    }

    @Override
    public void failed(Throwable failure) {
        if (Sockets.isRoutine(failure)) {
            lost(Sockets.describe(failure));
        } else {
            rebuff(Sockets.describe(failure));
        }
    }

    @Override
    public String toString() {
        return "link with " + (peer.name().isEmpty() ? "a server" : peer.name()) + " at " + address;
    }
}
