package dev.hopmail.connectors;

import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.Socket;
import java.nio.channels.Selector;
import java.security.NoSuchAlgorithmException;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;

/**
 * Initialises what connectors need as they are made. It opens files, and the JVM never repeats an initialiser that has
 * failed, so a first command in a spell with no descriptors would fail all later ones too.
 */
final class FirstUse {
    private FirstUse() {}

    /** The loop's selector, and the native libraries behind its sockets. */
    static void ofHttp() {
        var _ = HttpPost.LOOP
                .register(new NioSocketChannel())
                .syncUninterruptibly()
                .channel()
                .close();
    }

    /** The trust store. */
    static void ofTls() {
        try {
            SSLContext.getDefault();
        } catch (NoSuchAlgorithmException _) {
            // Each attempt says why, and the host's other connectors work.
        }
    }

    /** The native libraries behind sockets, and the pollers by which virtual threads wait for them. */
    static void ofBlockingSockets() {
        Runnable use = () -> {
            try (Socket socket = new Socket(Proxy.NO_PROXY);
                    Selector selector = Selector.open()) {
                socket.setSoLinger(true, 0);
                selector.select(1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        CompletableFuture.runAsync(use, Thread::startVirtualThread).join();
    }
}
