package dev.hopmail.bench.breaker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BreakerTest {
    private static Connector.Command command(String id, long incarnation) {
        return new Connector.Command(id, "a-1", incarnation, "breaker", Payload.EMPTY);
    }

    @Test
    void actsOnceForEachIdAndFencesOlderIncarnations() throws IOException {
        Breaker breaker = new Breaker();
        try (BreakerServer server = new BreakerServer(
                breaker, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BreakerServer.Route.PERFECT)) {
            Connector connector = new BreakerConnector(Map.of("address", "127.0.0.1:" + server.port()));
            assertThat(Stream.of(command("x", 1), command("x", 2), command("x", 1), command("y", 1), command("y", 2))
                            .map(command -> connector.perform(command).join().confirmed()))
                    .containsExactly(true, true, true, false, true);
        }
        assertThat(breaker.operations())
                .extracting(Breaker.Operation::command)
                .containsExactly(command("x", 1), command("y", 2));
        assertThat(breaker.fenced()).isEqualTo(1);
    }
}
