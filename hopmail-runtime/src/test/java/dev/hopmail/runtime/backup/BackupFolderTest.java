package dev.hopmail.runtime.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.backup.BackupStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupFolderTest {
    @ParameterizedTest
    @ValueSource(strings = {"moved", "replaced", "emptied"})
    void aFileIsNoLongerInPlaceOnceItIs(String fate, @TempDir Path folder) throws IOException {
        Path file = folder.resolve("a.log");
        try (BackupStore.Writer writer = new BackupFolder(folder).create("a.log")) {
            writer.append(new byte[4], 0, 4);
            assertThat(writer.inPlace(4)).isTrue();

            switch (fate) {
                case "moved" -> Files.move(file, folder.resolve("archived"));
                case "replaced" -> Files.copy(Files.move(file, folder.resolve("archived")), file);
                default -> Files.write(file, new byte[0]);
            }
            writer.append(new byte[4], 0, 4);

            assertThat(writer.inPlace(8)).isFalse();
        }
    }
}
