package dev.hopmail.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Spool;
import dev.hopmail.client.Source;
import java.lang.reflect.Method;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConnectorThreadTest {
    private final CompletableFuture<Connector.Result> library = new CompletableFuture<>();
    private final List<String> begun = new CopyOnWriteArrayList<>();

    private class Blocking implements Connector {
        @Override
        public boolean storesIds() {
            return false;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            begun.add(command.id());
            return CompletableFuture.completedFuture(library.join());
        }
    }

    private static Connector.Command command(String id, Instant deadline) {
        return new Connector.Command(id, "crew", 1, "breaker", Payload.EMPTY, "host-1", deadline, null);
    }

    @Test
    void noRelayLeavesAMethodToItsDefault() {
        assertThat(ConnectorThread.class.getDeclaredClasses())
                .filteredOn(
                        relay -> Spool.class.isAssignableFrom(relay) || Spool.Connection.class.isAssignableFrom(relay))
                .hasSize(2)
                .allSatisfy(relay -> assertThat(relay.getMethods()).noneMatch(Method::isDefault));
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aConnectorThatBlocksHoldsUpOnlyItsOwnAttemptsAndNoneBeginsLate() {
        try (ConnectorThread connector = new ConnectorThread("yard", new Blocking(), new DeadEvents(null))) {
            var first = connector.perform(command("first", Instant.MAX));
            var late = connector.perform(command("late", Instant.EPOCH));
            var last = connector.perform(command("last", Instant.MAX));
            assertThat(first).isNotDone();

            library.complete(new Connector.Result(true, ""));

            assertThat(last.join().confirmed()).isTrue();
            assertThatThrownBy(late::join).hasCauseInstanceOf(AttemptException.class);
            assertThat(begun).containsExactly("first", "last");
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aConnectorThatFailsToStartCountsAsOutOfReachUntilItStarts() throws InterruptedException {
        BlockingQueue<String> said = new LinkedBlockingQueue<>();
        Connector.Inlet inlet = new Connector.Inlet() {
            @Override
            public String host() {
                return "host-1";
            }

            @Override
            public Source source(String name) {
                throw new IllegalArgumentException("two connectors report " + name);
            }

            @Override
            public void reachable(String device, boolean now) {
                said.add(device + " " + now);
            }
        };
        Connector failsOnce = new Blocking() {
            private int starts;

            @Override
            public void start(Inlet given) {
                if (starts++ == 0) {
                    var _ = given.source("relay");
                }
            }
        };
        try (ConnectorThread connector = new ConnectorThread("yard", failsOnce, new DeadEvents(null))) {
            connector.start(inlet);
            assertThat(said.take()).isEqualTo("the devices of the failed connector yard false");
            connector.start(inlet);
            assertThat(said.take()).isEqualTo("the devices of the failed connector yard true");
        }
    }
}
