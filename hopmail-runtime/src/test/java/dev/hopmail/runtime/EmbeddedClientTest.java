package dev.hopmail.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.net.Networks;
import dev.hopmail.runtime.net.NodeLoop;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client ends every call that it takes, and never the application around it. */
@Timeout(60)
final class EmbeddedClientTest {
    private final AtomicReference<Runnable> beforeNextTask = new AtomicReference<>(() -> {});
    private Networks networks;
    private NodeLoop loop;
    private ClientNode client;

    @BeforeEach
    void startClient(@TempDir Path folder) {
        networks = new Networks(folder);
        String silent =
                "127.0.0.1:" + networks.open(Identity.Role.SERVER, "server-0").listen("127.0.0.1:0");
        loop = networks.open(Identity.Role.ADMIN, "admin").loop("client");
        Env env = (Env) Proxy.newProxyInstance(
                Env.class.getClassLoader(), new Class<?>[] {Env.class}, (_, method, arguments) -> {
                    if (method.getName().equals("execute")) {
                        beforeNextTask.getAndSet(() -> {}).run();
                    }
                    return method.invoke(loop, arguments);
                });
        client = new ClientNode(env, List.of(silent), Duration.ofHours(1), null, loop::close);
        loop.onBug(client::close);
        loop.start(client);
    }

    @AfterEach
    void closeNetworks() {
        networks.close();
    }

    @Test
    void aSendEndsIfAnotherThreadClosesTheClientInTheMiddleOfIt() throws InterruptedException {
        Thread closer = new Thread(client::close);
        beforeNextTask.set(() -> {
            closer.start();
            while (closer.isAlive() && closer.getState() != Thread.State.BLOCKED) {
                Thread.onSpinWait();
            }
        });

        CompletableFuture<Receipt> receipt =
                client.sender("admin").send("a", "m").exceptionally(Receipt::of);
        closer.join();

        assertThat(receipt).isCompletedWithValueMatching(given -> given.status() == Receipt.Status.REFUSED);
    }

    @Test
    void aRetryingSourceWaitsForRoomUntilItsClientCloses() {
        String silent =
                "127.0.0.1:" + networks.open(Identity.Role.SERVER, "server-1").listen("127.0.0.1:0");
        ClientNode full =
                Hopmail.client(networks.open(Identity.Role.SEND, "scada"), List.of(silent), Duration.ofHours(1), null);
        full.limitWaitingMail(1);
        Source source = full.source("scada", 1).neverRestarts().retrying((_, _) -> true);
        var _ = source.send("a", 1, "m");
        CompletableFuture<Receipt> second = new CompletableFuture<>();
        Thread reader = Thread.ofPlatform()
                .start(() -> second.complete(
                        source.send("a", 2, "m").exceptionally(Receipt::of).join()));
        while (reader.isAlive() && reader.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }

        full.close();

        assertThat(second.join().problem()).isEqualTo(Problem.TIMEOUT);
    }

    @Test
    void aBugOnItsThreadClosesTheClientAndHaltsNothing() {
        CompletableFuture<?> waiting = client.locate("a");

        loop.execute(() -> loop.schedule(0, () -> {
            throw new IllegalStateException("a bug");
        }));

        assertThatThrownBy(waiting::join).hasCauseInstanceOf(HopmailException.class);
        assertThatThrownBy(client.locate("a")::join).hasMessageContaining("closed");
    }
}
