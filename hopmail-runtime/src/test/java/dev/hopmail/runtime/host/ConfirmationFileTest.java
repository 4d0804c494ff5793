package dev.hopmail.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfirmationFileTest {
    /** Runs a process that notes those, and gives what it knew from earlier ones. */
    private static Set<String> run(Path folder, String... ids) {
        try (ConfirmationFile file = new ConfirmationFile(folder, 3)) {
            List.of(ids).forEach(file.confirmations().note());
            return file.confirmations().earlier();
        }
    }

    @Test
    void laterProcessesKnowTheLatest(@TempDir Path folder) {
        assertThat(run(folder, "a", "b")).isEmpty();
        assertThat(run(folder, "c", "d", "e", "f", "g")).contains("a", "b");
        assertThat(run(folder)).contains("e", "f", "g").doesNotContain("a");
    }
}
