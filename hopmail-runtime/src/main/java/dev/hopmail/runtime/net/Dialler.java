package dev.hopmail.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.local.LocalChannel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Makes the connection under a link that a node has asked for. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches the link through a listener.
final class Dialler {
    // Room for one repeat of a lost SYN.
    private static final int CONNECT_MILLIS = 2_500;
    // So that a node which dials again at once does not spin.
    private static final long NO_SOCKET_NANOS = 50_000_000;
    private static final AddressChoice CHOICE = new AddressChoice();

    private final NodeLoop loop;
    private final String address;
    private final SocketLink link;
    private boolean allRefused = true;

    private Dialler(NodeLoop loop, String address, SocketLink link) {
        this.loop = loop;
        this.address = address;
        this.link = link;
    }

    static SocketLink dial(NodeLoop loop, String server, String address, int group) {
        if (!loop.network().rebuffs.admits(address, System.nanoTime())) {
            SocketLink spared = unused(loop, server, address, group);
            loop.schedule(NO_SOCKET_NANOS, spared::spare);
            return spared;
        }
        TlsConnection connection;
        try {
            connection = over(Sockets.open(), loop);
        } catch (ChannelException noSocket) {
            SocketLink failed = unused(loop, server, address, group);
            loop.schedule(NO_SOCKET_NANOS, () -> failed.refuse(Sockets.describe(noSocket)));
            return failed;
        }
        SocketLink link = SocketLink.dialled(loop, connection, server, address, group);
        loop.execute(() -> new Dialler(loop, address, link).start(connection.channel()));
        return link;
    }

    /** A local channel takes no file descriptor. It is never used, and the link ends as any failed dial does. */
    private static SocketLink unused(NodeLoop loop, String server, String address, int group) {
        return SocketLink.dialled(loop, over(new LocalChannel(), loop), server, address, group);
    }

    private static TlsConnection over(Channel channel, NodeLoop loop) {
        channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
        return new TlsConnection(
                channel, loop.network().dialling(), loop.network().hook(), loop.buffers);
    }

    private void start(Channel channel) {
        if (channel.isOpen()) {
            loop.io().register(channel);
            lookUp().whenCompleteAsync(
                            (remotes, failure) -> {
                                if (failure != null) {
                                    link.refuse(Sockets.describe(failure));
                                } else if (!link.ended()) {
                                    connect(channel, remotes);
                                }
                            },
                            loop);
        }
    }

    /** A name server may take seconds to answer, so a name is looked up on a thread of its own. */
    private CompletableFuture<List<InetSocketAddress>> lookUp() {
        boolean literal = Addresses.isLiteral(address.substring(0, Math.max(0, address.lastIndexOf(':'))));
        Executor where = literal
                ? Runnable::run
                : task -> Thread.ofPlatform().daemon().name("look-up").start(task);
        return CompletableFuture.supplyAsync(() -> CHOICE.order(address, Addresses.resolveAll(address)), where);
    }

    /** Tries each of those in turn. */
    private void connect(Channel channel, List<InetSocketAddress> remotes) {
        // Whatever ended the dial: a refusal, silence, a node that gave up, or another program at that address.
        channel.closeFuture().addListener(_ -> {
            if (!link.welcomed()) {
                CHOICE.failed(address, remotes.getFirst());
            }
        });
        channel.connect(remotes.getFirst()).addListener(done -> {
            if (done.isSuccess()) {
                return;
            }
            allRefused &= Sockets.isRefusal(done.cause());
            if (remotes.size() == 1 || link.ended()) {
                loop.network().rebuffs.unreached(address);
                link.nobodyListens = allRefused && remotes.size() == 1;
                link.lost(Sockets.describe(done.cause()));
                return;
            }
            TlsConnection next;
            try {
                next = over(Sockets.open(), loop);
            } catch (ChannelException noSocket) {
                link.refuse(Sockets.describe(noSocket));
                return;
            }
            link.replaceUnconnected(next);
            loop.io().register(next.channel());
            connect(next.channel(), remotes.subList(1, remotes.size()));
        });
    }
}
