package dev.hopmail.runtime.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
    @TempDir
    Path temp;

    @Test
    void aTreeIsDeletedThoughItsFilesVanishMeanwhile() throws IOException, InterruptedException {
        Path tree = Files.createDirectory(temp.resolve("spill"));
        List<File> files = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            files.add(Files.createFile(tree.resolve("file-" + i)).toFile());
        }
        Thread other = Thread.ofPlatform().start(() -> files.forEach(File::delete));

        PrivateFiles.deleteTree(tree);

        other.join();
        assertThat(tree).doesNotExist();
    }
}
