package dev.hopmail.runtime.net;

import dev.hopmail.core.node.Frame;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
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
import io.netty.channel.unix.Errors;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Objects;
import javax.net.ssl.SSLException;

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

    static void prepare(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        // What the kernel holds unsent, no control frame can pass. Only epoll's channels know this option.
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) Frame.FRAGMENT_BYTES);
    }

    /** Whether the connection merely broke or closed, which no operator need look into. */
    static boolean isRoutine(Throwable failure) {
        Throwable root = rootOf(failure);
        return root instanceof IOException && !(root instanceof SSLException);
    }

    /** Whether a dial failed because the other machine answered that nothing listens there. */
    static boolean isRefusal(Throwable failure) {
        if (!(failure instanceof ConnectException) || failure instanceof ConnectTimeoutException) {
            return false;
        }
        // Epoll uses this class for a route that drops or forbids packets too, and only its text has the error's
        // number.
        return !EPOLL || String.valueOf(failure.getMessage()).contains("(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")");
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
