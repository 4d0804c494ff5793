package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.restore.LogCopy;
import dev.hopmail.core.restore.Remains;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A salvage of real folders, whose snapshots have no digests, as below level 7. In a log's story a letter is an entry, {@code |} a
 * snapshot and {@code +} a new term, and {@code <} gives up the last entry.
 */
class ForkedFoldersTest {
    @TempDir
    private Path root;

    private List<LogCopy> copies(String stories) throws IOException {
        List<LogCopy> copies = new ArrayList<>();
        for (String story : stories.split(" ", -1)) {
            String server = "s" + (copies.size() + 1);
            Path folder = root.resolve(server);
            try (FileStorage files = FileStorage.open(folder, server, new DiskFaults(), ShortenedLogTest.SMALL)) {
                write(new TestLog(files, 1).nextTerm(), story);
            }
            copies.add(new FolderCopy(folder, server).logs().getFirst());
        }
        return copies;
    }

    private static void write(TestLog log, String story) {
        List<Long> terms = new ArrayList<>(List.of(0L));
        story.chars().forEach(step -> {
            switch (step) {
                case '+' -> log.nextTerm();
                case '<' -> terms.removeLast();
                case '|' -> ShortenedLogTest.install(log, terms.size() - 1, terms.getLast());
                default -> {
                    log.storage.append(terms.size(), terms.getLast(), new LogEntry(log.term, false, new byte[] {
                        Codec.FORMAT, (byte) step
                    }));
                    terms.add(log.term);
                    log.sync();
                }
            }
        });
    }

    @ParameterizedTest
    @CsvSource({
        "abc abX, s1, s2",
        "abcde aXc, s1, s2",
        "a|bcde a|bX, s1, s2",
        "abcde| abX, s1, s2",
        "abcde| aXc|, s1, s2",
        "ab abc abX, s2, s3",
        "abz<+cd| ab+X, s1, s2"
    })
    void aForkIsRefusedUntilASideIsChosen(String stories, String one, String other) throws IOException {
        List<LogCopy> copies = copies(stories);

        assertThatThrownBy(() -> Remains.salvaged(copies, Map.of(), null))
                .hasMessageContaining("group 1 has one history on " + one + " and another on " + other + ".");
        assertThatCode(() -> Remains.salvaged(copies, Map.of(), null, other)).doesNotThrowAnyException();
        assertThatThrownBy(() -> Remains.salvaged(copies, Map.of(), null, other, "misspelt"))
                .hasMessageContaining("--prefer names misspelt");
    }

    @ParameterizedTest
    @ValueSource(strings = {"abc abc", "abcde| ab a|bc", "abz ab+cd|", "abz<+cd| ab+c abz"})
    void laggardsAndDeposedLeadersAreNoFork(String stories) throws IOException {
        List<LogCopy> copies = copies(stories);

        assertThatCode(() -> Remains.salvaged(copies, Map.of(), null)).doesNotThrowAnyException();
    }
}
