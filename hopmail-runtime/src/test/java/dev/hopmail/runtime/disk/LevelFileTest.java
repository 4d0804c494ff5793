package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LevelFileTest {
    @TempDir
    Path data;

    @Test
    void aRaisedLevelNeedsNoNewFileWhichAFullDiskWouldRefuse() throws IOException {
        assertThat(LevelFile.write(data, Release.CURRENT.oldest())).isTrue();
        Path first = Files.createLink(data.resolve("first"), data.resolve("level"));

        assertThat(LevelFile.write(data, Release.CURRENT.newest())).isTrue();

        assertThat(LevelFile.read(data)).isEqualTo(Release.CURRENT.newest());
        assertThat(Files.isSameFile(first, data.resolve("level"))).isTrue();
    }

    @Test
    void aWriteThatFailsSaysSo() throws IOException {
        Path noFolder = Files.createFile(data.resolve("file"));

        assertThat(LevelFile.write(noFolder, Release.CURRENT.newest())).isFalse();
    }
}
