package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Client;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BridgeTest {
    private final List<String> sent = new ArrayList<>();
    private final List<CompletableFuture<Receipt>> receipts = new ArrayList<>();

    /** Its client is its own source, whose receipts the test gives. */
    private Bridge bridge(Path deadLetters) throws IOException {
        Client client = (Client) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Client.class, Source.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "source", "retrying" -> self;
                    case "era" -> CompletableFuture.completedFuture(1L);
                    case "sources" -> CompletableFuture.completedFuture(List.of());
                    case "send" -> {
                        sent.add(new String(
                                ((SourceRecord) arguments[0]).payload().bytes(), StandardCharsets.UTF_8));
                        receipts.add(new CompletableFuture<>());
                        yield receipts.getLast();
                    }
                    default -> new CompletableFuture<>();
                });
        return new Bridge(client, new Bridge.Settings("scada", "f-12", null, null, false, deadLetters));
    }

    @Test
    void unnumberedRecordsAreRepeatedInOrderUpToTheNewest(@TempDir Path home) throws Exception {
        List<String> states = List.of("open", "closed");
        List<String> settled = new ArrayList<>();
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            for (String state : states) {
                bridge.deliver(
                        new Inbound(() -> "test", state.getBytes(StandardCharsets.UTF_8), _ -> null),
                        () -> new Bridge.Place("plain", Bridge.UNNUMBERED, null, false),
                        () -> settled.add(state));
            }
            // So a long batch is answered whose first answer was lost.
            receipts.get(0).complete(new Receipt(Receipt.Status.DUPLICATE, 0, null, "not compared"));
            receipts.get(1).complete(new Receipt(Receipt.Status.DUPLICATE, 0, null, ""));
            bridge.settle(Duration.ZERO);
            assertThat(sent).containsExactly("open", "closed", "open", "closed");
            assertThat(settled).isEmpty();
            receipts.forEach(receipt -> receipt.complete(new Receipt(Receipt.Status.SAVED, 0, null, "")));
            bridge.settle(Duration.ZERO);
            assertThat(settled).isEqualTo(states);
        }
    }

    @Test
    void aTornLineSpoilsNoLaterDeadLetter(@TempDir Path home) throws Exception {
        Path file = Files.writeString(home.resolve("dead"), "{\"ti");
        for (int run = 0; run < 2; run++) {
            try (Bridge bridge = bridge(file)) {
                bridge.deadLetters.gap("test", "lost");
            }
        }
        assertThat(Files.readAllLines(file)).hasSize(3).startsWith("{\"ti");
    }
}
