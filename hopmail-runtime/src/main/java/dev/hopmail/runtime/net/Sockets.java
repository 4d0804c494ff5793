package dev.hopmail.runtime.net;

import dev.hopmail.core.link.FrameReader;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.tls.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The kind of socket that this machine offers, and the settings that every link shares. */
final class Sockets {
    private static final boolean EPOLL = Epoll.isAvailable();

    private Sockets() {}

    static IoHandlerFactory poller() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static Class<? extends ServerChannel> listening() {
        return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    static Channel open() {
        return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static void prepare(Channel channel, SslContext tls, LinkHook hook) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        // What the kernel holds unsent, no control frame can pass. Only epoll's channels know this option.
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) Frame.FRAGMENT_BYTES);
        // A few reads at a time, so that one busy peer cannot keep the loop from the others.
        channel.config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(2 << 10, 4 << 10, 128 << 10).maxMessagesPerRead(2));
        hook.opened(channel);
        SslHandler handler = tls.newHandler(channel.alloc());
        // The set-up as a whole has a deadline.
        handler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addLast(handler);
    }

    static void copy(ByteBuf bytes, FrameReader reader) {
        int length = bytes.readableBytes();
        reader.append(length, (array, at) -> bytes.readBytes(array, at, length));
    }

    /** Who has completed the handshake on that channel. */
    static Identity peerOf(Channel channel) {
        try {
            return Credentials.identityOf((X509Certificate) channel.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException e) {
            throw new IllegalArgumentException("the peer showed no certificate", e);
        }
    }

    /** Whether the connection merely broke or closed, which no operator need look into. */
    static boolean isRoutine(Throwable failure) {
        Throwable root = rootOf(failure);
        return root instanceof SslClosedEngineException
                || (root instanceof IOException && !(root instanceof SSLException));
    }

    static String describe(Throwable failure) {
        Throwable root = rootOf(failure);
        if (root instanceof NotSslRecordException) {
            return "the peer does not speak TLS";
        }
        String text =
                Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
        boolean inTls = failure instanceof SSLException || failure.getCause() instanceof SSLException;
        return inTls && !isRoutine(failure)
                ? "TLS failed, so check that both ends have current credentials of the same cluster (" + text + ")"
                : text;
    }

    private static Throwable rootOf(Throwable failure) {
        return failure.getCause() == null ? failure : rootOf(failure.getCause());
    }
}
