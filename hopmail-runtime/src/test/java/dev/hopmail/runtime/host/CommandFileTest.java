package dev.hopmail.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.host.CommandStore;
import dev.hopmail.core.host.CommandStore.Line;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Moment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandFileTest {
    private static final Line SINCE = new CommandStore.Since(new Moment(1, 0));

    @TempDir
    private Path folder;

    private static Line sent(String id) {
        return new CommandStore.Sent(
                new Moment(1, 3), new CommandNote(7, "rtu", false, "breaker", "crew", id, "trip", 0));
    }

    private List<Line> load(String owner) {
        try (CommandFile file = new CommandFile(folder, owner)) {
            return file.load();
        }
    }

    @BeforeEach
    void writeThreeBlocks() {
        try (CommandFile file = new CommandFile(folder, "host-0")) {
            file.write(List.of(sent("replaced")), true).join();
            file.write(List.of(SINCE), true).join();
            file.write(List.of(sent("a")), false).join();
            file.write(List.of(sent("b"), sent("c")), false).join();
        }
    }

    @Test
    void itKeepsItsLinesForItsOwnerAlone() {
        assertThat(load("host-0")).containsExactly(SINCE, sent("a"), sent("b"), sent("c"));
        assertThat(load("host-0 of another cluster")).isEmpty();
    }

    @Test
    void afterDamageToAnyByteItGivesOnlyTheBlocksBefore() throws IOException {
        Path file = folder.resolve("commands");
        byte[] whole = Files.readAllBytes(file);
        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 0x40;
            Files.write(file, damaged);
            assertThat(load("host-0")).as("byte %d", at).isIn(List.of(), List.of(SINCE), List.of(SINCE, sent("a")));
        }
        Files.write(file, Arrays.copyOf(whole, whole.length - 1));
        assertThat(load("host-0")).containsExactly(SINCE, sent("a"));
    }

    @Test
    void anAppendDoesNotMakeAFileThatWasDeletedLookWhole() throws IOException {
        try (CommandFile file = new CommandFile(folder, "host-0")) {
            Files.delete(folder.resolve("commands"));
            assertThatThrownBy(file.write(List.of(sent("d")), false)::join)
                    .hasCauseInstanceOf(UncheckedIOException.class);
            assertThat(file.load()).isEmpty();
            file.write(List.of(SINCE, sent("d")), true).join();
            assertThat(file.load()).containsExactly(SINCE, sent("d"));
        }
    }
}
