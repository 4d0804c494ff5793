package dev.hopmail.runtime.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** A server's port. Its own threads do the handshakes, so that a fleet dialling at once holds up no node. */
final class Listener {
    private final EventLoopGroup threads;
    private final Channel channel;

    Listener(Network network, SslContext tls, String address) {
        InetSocketAddress local = Addresses.resolve(address);
        int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
        threads = new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory("handshake", true), Sockets.poller());
        ThreadLocal<SocketBuffers> buffers = ThreadLocal.withInitial(SocketBuffers::new);
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(Sockets.listening())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, 8192)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        TlsConnection connection = new TlsConnection(accepted, tls, network.hook(), buffers::get);
                        connection.giveTo(new Reception(network, connection), buffers::get);
                    }
                })
                .bind(local)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            stopThreads();
            String cause = Sockets.describe(bound.cause());
            throw new IllegalArgumentException(
                    "cannot listen on " + address + ": "
                            + (cause.contains("in use")
                                    ? "the port is in use. Stop the process that holds it, or choose another port"
                                    : cause),
                    bound.cause());
        }
        channel = bound.channel();
    }

    int port() {
        return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    void close() {
        if (channel.isOpen()) {
            channel.close().awaitUninterruptibly();
            stopThreads();
        }
    }

    private void stopThreads() {
        var _ = threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
