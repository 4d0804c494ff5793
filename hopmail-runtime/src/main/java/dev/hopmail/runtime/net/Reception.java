package dev.hopmail.runtime.net;

import dev.hopmail.core.link.FrameReader;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks who has dialled and what they want, then moves the channel to the loop of the node that they asked for. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports a failed write or close through the pipeline.
final class Reception extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Reception.class);

    private final Network network;
    private final FrameReader reader = new FrameReader();
    private @Nullable Future<?> deadline;
    private boolean decided;

    Reception(Network network) {
        this.network = network;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        deadline = context.executor().schedule(() -> context.close(), Network.SETUP_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        Objects.requireNonNull(deadline).cancel(false);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            if (decided) {
                // Nothing may follow the hello until it is answered.
                context.close();
                return;
            }
            Sockets.copy(bytes, reader);
            Greeting.Hello hello = reader.greeting(Greeting.HELLO, Greeting.MAX_BYTES);
            if (hello != null) {
                decided = true;
                decide(context, hello);
            }
        } finally {
            bytes.release();
        }
    }

    private void decide(ChannelHandlerContext context, Greeting.Hello hello) {
        Identity peer = Sockets.peerOf(context.channel());
        NodeLoop loop = network.routeOf(hello.wantedGroup());
        if (network.isRevoked(peer)) {
            refuse(context, "the identity " + peer.name() + " has been revoked", false);
        } else if (hello.version() != Frame.VERSION) {
            refuse(
                    context,
                    "the server speaks protocol version " + Frame.VERSION + ", not " + hello.version()
                            + ": run the same release at both ends",
                    false);
        } else if (!hello.cluster().equals(network.cluster())) {
            refuse(context, "the server belongs to another cluster, " + network.cluster(), false);
        } else if (loop == null) {
            refuse(context, "the server runs no member of group " + hello.wantedGroup() + " now", true);
        } else {
            // Only a server can speak for a group.
            handOver(context, loop, peer, peer.role() == Identity.Role.SERVER ? hello.ownGroup() : Link.SUPERVISOR);
        }
    }

    private void handOver(ChannelHandlerContext context, NodeLoop loop, Identity peer, int peerGroup) {
        Objects.requireNonNull(deadline).cancel(false);
        Channel channel = context.channel();
        channel.config().setAutoRead(false);
        // A task later, when this thread has done all that the last read set off.
        context.deregister().addListener(_ -> context.executor().execute(() -> loop.adopt(channel, peer, peerGroup)));
    }

    private void refuse(ChannelHandlerContext context, String reason, boolean routine) {
        if (!routine) {
            network.warn("refused a link from " + machine(context) + ": " + reason);
        }
        context.writeAndFlush(Greeting.encode(Greeting.WELCOME, new Greeting.Welcome(reason, routine)));
        context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (Sockets.isRoutine(failure)) {
            LOG.debug("a link from {} ended before its hello: {}", machine(context), Sockets.describe(failure));
        } else {
            network.warn("refused a link from " + machine(context) + ": " + Sockets.describe(failure));
        }
        decided = true;
        context.close();
    }

    private static String machine(ChannelHandlerContext context) {
        return context.channel().remoteAddress() instanceof InetSocketAddress remote
                ? remote.getHostString()
                : "an unknown address";
    }
}
