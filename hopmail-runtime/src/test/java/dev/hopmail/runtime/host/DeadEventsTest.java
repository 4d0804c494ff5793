package dev.hopmail.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadEventsTest {
    private static final SourceRecord TRIP = new SourceRecord("f-12", 41, null, Payload.of("trip"), null);
    private static final Receipt RETIRED = new Receipt(Receipt.Status.REFUSED, 41, Problem.RETIRED, "gone");

    @Test
    void aDeadLetterFollowsATornLineWhole(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve(DeadEvents.FILE), "{\"ti");
        DeadEvents dead = new DeadEvents(folder);
        dead.review("h/rtu/r", "", TRIP, new Receipt(Receipt.Status.SAVED, 41, null, ""));
        assertThat(dead.review("h/rtu/r", "", TRIP, RETIRED)).isEqualTo(RETIRED);
        assertThat(Files.readAllLines(file))
                .hasSize(2)
                .last()
                .asString()
                .contains("\"retired\"", "\"never\"", "InRyaXAi");
    }

    @Test
    void oneThatCannotBeKeptStaysUnsettled(@TempDir Path folder) {
        assertThat(Source.settles(new DeadEvents(folder.resolve("missing")).review("h/rtu/r", "", TRIP, RETIRED)))
                .isFalse();
    }
}
