package dev.hopmail.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.server.Connector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CallerConnectionTest {
    private static final byte[] ORDER = "POST /order HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8);

    private final CompletableFuture<Boolean> waitedAtFirst = new CompletableFuture<>();
    private final CompletableFuture<Void> goOn = new CompletableFuture<>();
    private final CompletableFuture<Boolean> waitedAtLast = new CompletableFuture<>();
    private final Javalin site = Site.start(
            InetSocketAddress.createUnresolved("127.0.0.1", 0),
            null,
            config -> config.routes.post("/order", context -> {
                try (CallerConnection connection = new CallerConnection(context)) {
                    waitedAtFirst.complete(connection.stillWaits());
                    goOn.join();
                    waitedAtLast.complete(connection.stillWaits());
                }
            }));

    @AfterEach
    void stop() {
        site.stop();
    }

    private Socket order() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), site.port());
        socket.getOutputStream().write(ORDER);
        assertThat(waitedAtFirst.join()).isTrue();
        return socket;
    }

    @Test
    void aCallerThatClosesItsConnectionNoLongerWaits() throws IOException {
        order().close();
        goOn.complete(null);

        assertThat(waitedAtLast.join()).isFalse();
    }

    /** Gives the site a clock that only the test moves. */
    private AtomicLong clock() {
        AtomicLong nanos = new AtomicLong();
        Connector connector = site.jettyServer().server().getConnectors()[0];
        connector.removeBean(connector.getBean(FreezeWatch.class));
        connector.addBean(new FreezeWatch(connector, nanos::get), false);
        return nanos;
    }

    @Test
    void oneWhoseConnectionWasOpenDuringAFreezeMayHaveLeftAndIsToldToUseAnother() throws IOException {
        AtomicLong nanos = clock();
        try (Socket socket = order()) {
            nanos.addAndGet(FreezeWatch.FREEZE.toNanos());
            goOn.complete(null);

            assertThat(waitedAtLast.join()).isFalse();
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("Connection: close");
        }
    }

    @Test
    void withoutTlsSoMayOneThatIsAcceptedJustAfterIt() throws IOException {
        AtomicLong nanos = clock();
        nanos.addAndGet(FreezeWatch.FREEZE.toNanos());
        site.jettyServer()
                .server()
                .getConnectors()[0]
                .getBean(FreezeWatch.class)
                .wasFrozen(new ByteArrayEndPoint());

        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), site.port())) {
            socket.getOutputStream().write(ORDER);
            assertThat(waitedAtFirst.join()).isFalse();
        } finally {
            goOn.complete(null);
        }
    }

    @Test
    void oneThatHasSentItsNextRequestsStillDoesAndIsToldToSendThoseAgain() throws IOException {
        try (Socket socket = order()) {
            socket.getOutputStream().write(new String(ORDER, UTF_8).repeat(200).getBytes(UTF_8));
            goOn.complete(null);

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("Connection: close")
                    .containsOnlyOnce("HTTP/1.1");
            assertThat(waitedAtLast.join()).isTrue();
        }
    }
}
