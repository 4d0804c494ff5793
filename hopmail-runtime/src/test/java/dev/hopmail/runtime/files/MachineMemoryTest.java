package dev.hopmail.runtime.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMemoryTest {
    @Test
    void onlyItsOwnContainerTakesAFolderForGone(@TempDir Path folder) throws IOException {
        Path memory = Files.createDirectory(folder.resolve("memory"));
        Path notes = memory.resolve("first");
        MachineMemory.claim(notes, folder.resolve("unseen"), _ -> false, "one container");

        MachineMemory.claim(memory.resolve("second"), folder, _ -> false, "another");
        assertThat(notes).exists();

        MachineMemory.claim(memory.resolve("third"), folder, _ -> false, "one container");
        assertThat(notes).doesNotExist();
    }
}
