package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.runtime.fault.Impairer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link on one TLS connection. Everything here runs on its node's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports a failed write or close through the pipeline.
final class SocketLink extends ChannelInboundHandlerAdapter implements Link, Impairer.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(SocketLink.class);
    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);
    private static final long MAX_BACKLOG_BYTES = 2L * Frame.MAX_BYTES;
    private static final int HEARTBEAT_SECONDS = 3;
    // The protocol notices a silent peer far sooner. This only frees what a vanished one leaves behind.
    private static final int DEAD_SECONDS = 12;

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

    private final NodeLoop loop;
    private final Network network;
    private final Channel channel;
    private final String address;
    private final int peerGroup;
    private final FrameReader reader = new FrameReader();
    private final FrameWriter writer = new FrameWriter();
    private Identity peer;
    private Phase phase;
    private @Nullable Impairer impairer;
    private boolean knownToNode;
    private boolean dirty;
    // Counted in ticks, not by a clock, so that a process waking from a pause does not blame its peers.
    private int secondsSinceRead;
    private int secondsSinceWrite;

    private SocketLink(NodeLoop loop, Channel channel, String address, Identity peer, int peerGroup, Phase phase) {
        this.loop = loop;
        this.network = loop.network();
        this.channel = channel;
        this.address = address;
        this.peer = peer;
        this.peerGroup = peerGroup;
        this.phase = phase;
        this.knownToNode = phase == Phase.DIALLING;
    }

    static SocketLink dialled(NodeLoop loop, Channel channel, String server, String address, int group) {
        return new SocketLink(
                loop, channel, address, new Identity(Identity.Role.SERVER, server), group, Phase.DIALLING);
    }

    static SocketLink accepted(NodeLoop loop, Channel channel, Identity peer, int peerGroup) {
        return new SocketLink(loop, channel, String.valueOf(channel.remoteAddress()), peer, peerGroup, Phase.GREETING);
    }

    /** Starts an accepted link. A heartbeat stands in for its hello, so that a fault can hold the welcome back. */
    void greet() {
        impairer = network.faults().impairer(channel, peer.name(), this);
        take(Unpooled.wrappedBuffer(new byte[FrameReader.HEADER_BYTES]));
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
        if (phase == Phase.ENDED) {
            return;
        }
        int length = writer.add(FRAMES, frame);
        if (length > Frame.MAX_BYTES) {
            refuse("its " + frame.getClass().getSimpleName() + " of " + length + " bytes is too big to send");
        } else if (writer.size() > MAX_BACKLOG_BYTES) {
            refuseBacklog();
        } else {
            markDirty();
        }
    }

    private void markDirty() {
        if (!dirty && phase == Phase.OPEN) {
            dirty = true;
            loop.writeLater(this);
        }
    }

    /** Hands the socket all that this burst has sent. */
    void write() {
        dirty = false;
        if (phase != Phase.OPEN || writer.size() == 0) {
            return;
        }
        writer.drainTo(this::transmit);
        if (backlogBytes() > MAX_BACKLOG_BYTES) {
            refuseBacklog();
        }
    }

    private void transmit(ByteBuf bytes) {
        secondsSinceWrite = 0;
        if (impairer == null) {
            channel.writeAndFlush(bytes, channel.voidPromise());
        } else {
            impairer.write(bytes);
        }
    }

    private void refuseBacklog() {
        refuse("it is more than " + (MAX_BACKLOG_BYTES >> 20) + " MiB behind");
    }

    @Override
    public long backlogBytes() {
        ChannelOutboundBuffer unwritten = channel.unsafe().outboundBuffer();
        return writer.size()
                + (unwritten == null ? 0 : unwritten.totalPendingWriteBytes())
                + (impairer == null ? 0 : impairer.unwrittenBytes());
    }

    @Override
    public void whenDrained(long bytes, Runnable task) {
        loop.schedule(1_000_000, () -> {
            if (phase != Phase.ENDED && backlogBytes() <= bytes) {
                task.run();
            } else if (phase != Phase.ENDED) {
                whenDrained(bytes, task);
            }
        });
    }

    @Override
    public void close() {
        // What was sent first, such as the reason, still goes out.
        write();
        knownToNode = false;
        shut();
    }

    private void shut() {
        if (phase != Phase.ENDED) {
            phase = Phase.ENDED;
            loop.forget(this);
            writer.drainTo(ByteBuf::release);
            if (impairer != null) {
                impairer.close();
            }
            if (channel.isRegistered()) {
                channel.close();
            } else {
                channel.unsafe().closeForcibly();
            }
        }
    }

    /** Ends the link for a reason that an operator should hear of. */
    void refuse(String cause) {
        if (phase != Phase.ENDED) {
            network.warn("closed the " + this + ": " + cause);
            ended(cause);
        }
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
            if (knownToNode) {
                loop.node().closed(this);
            }
        });
    }

    /** The connection itself has ended, which a fault may hide for a while. */
    void lost(String cause) {
        if (impairer != null) {
            impairer.ended(cause);
        } else if (phase == Phase.ENDED || !network.faults().isCutOffFrom(peer.name())) {
            ended(cause);
        } else {
            loop.schedule(REDIAL_NANOS, () -> lost(cause));
        }
    }

    void everySecond() {
        secondsSinceRead++;
        if (phase == Phase.OPEN ? secondsSinceRead > DEAD_SECONDS : secondsSinceRead > Network.SETUP_SECONDS) {
            ended("nothing was heard for " + (secondsSinceRead - 1) + " s");
        } else if (phase == Phase.OPEN && ++secondsSinceWrite >= HEARTBEAT_SECONDS) {
            writer.addHeartbeat();
            markDirty();
        }
        reader.trim();
        writer.trim();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (phase == Phase.DIALLING && event instanceof SslHandshakeCompletionEvent done && done.isSuccess()) {
            Identity proved = Sockets.peerOf(channel);
            if (proved.role() != Identity.Role.SERVER || !(peer.name().isEmpty() || peer.equals(proved))) {
                refuse("the peer there is " + proved.name());
            } else if (network.isRevoked(proved)) {
                refuse("the identity " + proved.name() + " has been revoked");
            } else {
                peer = proved;
                impairer = network.faults().impairer(channel, peer.name(), this);
                Greeting.Hello hello = new Greeting.Hello(Frame.VERSION, network.cluster(), peerGroup, loop.group());
                FrameWriter.single(Greeting.HELLO, hello, this::transmit);
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        take((ByteBuf) message);
    }

    private void take(ByteBuf bytes) {
        if (impairer == null) {
            received(bytes);
        } else {
            impairer.received(bytes);
        }
    }

    @Override
    public void received(ByteBuf bytes) {
        secondsSinceRead = 0;
        if (phase != Phase.ENDED) {
            reader.append(bytes);
        }
        bytes.release();
        if (phase == Phase.GREETING) {
            phase = Phase.OPEN;
            writer.add(Greeting.WELCOME, Greeting.Welcome.YES);
            markDirty();
        }
        for (Frame frame = nextFrame(); frame != null; frame = nextFrame()) {
            knownToNode = true;
            loop.deliver(this, frame);
        }
    }

    private @Nullable Frame nextFrame() {
        try {
            if (phase == Phase.DIALLING) {
                readWelcome();
            }
            In frame = phase == Phase.OPEN ? reader.next(Frame.MAX_BYTES) : null;
            return frame == null ? null : FrameReader.decode(FRAMES, frame);
        } catch (MalformedException e) {
            refuse("it sent a malformed frame: " + e.getMessage());
            return null;
        }
    }

    private void readWelcome() {
        In frame = reader.next(Greeting.MAX_BYTES);
        if (frame == null) {
            return;
        }
        Greeting.Welcome welcome = FrameReader.decode(Greeting.WELCOME, frame);
        if (welcome.refusal().isEmpty()) {
            phase = Phase.OPEN;
            markDirty();
        } else if (welcome.routine()) {
            ended(welcome.refusal());
        } else {
            refuse(welcome.refusal());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        lost("the peer closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (Sockets.isRoutine(failure)) {
            lost(Sockets.describe(failure));
        } else {
            refuse(Sockets.describe(failure));
        }
    }

    @Override
    public String toString() {
        return "link with " + (peer.name().isEmpty() ? "a server" : peer.name()) + " at " + address;
    }
}
