package dev.hopmail.runtime.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class TraceTest {
    @TempDir
    Path folder;

    @Test
    @Timeout(60)
    void aReaderFollowsWritersAcrossFilesAndDeletesTheFinishedOnes() {
        int turns = 200_000;
        TraceWriter writer = new TraceWriter(folder);
        for (String agent : List.of("a", "b")) {
            Thread.ofPlatform().start(() -> {
                for (int turn = 1; turn <= turns; turn++) {
                    writer.turnCommitted(agent, 1, turn, "host-0", new byte[0]);
                    writer.turnCommitted(agent, 1, turn, "host-0", new byte[1 + turn % 199]);
                }
            });
        }
        Map<String, Long> last = new HashMap<>();
        try (TraceReader reader = new TraceReader(folder)) {
            for (int seen = 0; seen < 2 * turns; ) {
                seen += reader.poll((_, agent, _, turn, _, note) -> {
                    assertThat(turn).isEqualTo(last.merge(agent, 1L, Long::sum));
                    assertThat(note.length).isEqualTo(1 + turn % 199);
                });
            }
        }
        assertThat(folder.toFile().list()).hasSize(2);
    }
}
