package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GradualDeleterTest {
    private static final int BYTES = 2 * GradualDeleter.STEP_BYTES + 1;

    private final List<Runnable> later = new ArrayList<>();
    private Path file;
    private GradualDeleter deleter;

    @BeforeEach
    void writeALargeFile(@TempDir Path folder) throws IOException {
        file = Files.write(folder.resolve("large"), new byte[BYTES]);
        deleter = new GradualDeleter(new Disk(file, new DiskFaults()), later::add);
    }

    @Test
    void theNameGoesAtOnceAndTheBlocksLater() throws IOException {
        try (FileChannel watcher = FileChannel.open(file)) {
            deleter.delete(file);
            assertThat(file).doesNotExist();
            assertThat(watcher.size()).isEqualTo(BYTES);

            Files.writeString(file, "its successor");
            later.forEach(Runnable::run);
            assertThat(watcher.size()).isEqualTo(1);
            assertThat(file).hasContent("its successor");
        }
    }

    @Test
    void aFileWithAnotherNameStaysWhole() throws IOException {
        Path link = Files.createLink(file.resolveSibling("link"), file);
        deleter.delete(link);
        deleter.delete(Files.createSymbolicLink(link, file));
        later.forEach(Runnable::run);

        assertThat(link).doesNotExist();
        assertThat(file).hasSize(BYTES);
    }

    @Test
    void aDiskThatIsShortOfRoomGetsItAtOnce() throws IOException {
        deleter.hurry(true);
        deleter.delete(file);

        assertThat(file).doesNotExist();
        assertThat(later).isEmpty();
    }

    @Test
    void aMissingFileIsNoError() throws IOException {
        deleter.delete(file.resolveSibling("missing"));

        assertThat(later).isEmpty();
    }
}
