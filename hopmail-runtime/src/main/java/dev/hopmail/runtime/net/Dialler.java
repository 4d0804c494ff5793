package dev.hopmail.runtime.net;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Makes the connection under a link that a node has asked for. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches the link through a listener.
final class Dialler {
    // Room for one repeat of a lost SYN.
    private static final int CONNECT_MILLIS = 2_500;
    private static final AddressChoice CHOICE = new AddressChoice();

    private Dialler() {}

    static SocketLink dial(NodeLoop loop, String server, String address, int group) {
        Channel channel = Sockets.open();
        Network network = loop.network();
        TlsConnection connection = new TlsConnection(channel, network.dialling(), network.hook(), loop.buffers());
        SocketLink link = SocketLink.dialled(loop, connection, server, address, group);
        channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
        loop.execute(() -> {
            if (channel.isOpen()) {
                loop.io().register(channel);
                lookUp(address)
                        .whenCompleteAsync(
                                (remote, failure) -> {
                                    if (failure != null) {
                                        link.refuse(Sockets.describe(failure));
                                    } else {
                                        connect(channel, address, remote, link);
                                    }
                                },
                                loop);
            }
        });
        return link;
    }

    /** A name server may take seconds to answer, so a name is looked up on a thread of its own. */
    private static CompletableFuture<InetSocketAddress> lookUp(String address) {
        boolean literal = Addresses.isLiteral(address.substring(0, Math.max(0, address.lastIndexOf(':'))));
        Executor where = literal
                ? Runnable::run
                : task -> Thread.ofPlatform().daemon().name("look-up").start(task);
        return CompletableFuture.supplyAsync(() -> CHOICE.among(address, Addresses.resolveAll(address)), where);
    }

    private static void connect(Channel channel, String address, InetSocketAddress remote, SocketLink link) {
        // Whatever ended the dial: a refusal, silence, a node that gave up, or another program at that address.
        channel.closeFuture().addListener(_ -> {
            if (!link.welcomed()) {
                CHOICE.failed(address, remote);
            }
        });
        channel.connect(remote).addListener(done -> {
            if (!done.isSuccess()) {
                link.lost(Sockets.describe(done.cause()));
            }
        });
    }
}
