package dev.hopmail.runtime.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapFileTest {
    /** A folder opens as a file does, and then fails every read. */
    @Test
    void anUnreadableMapIsFetchedAgain(@TempDir Path data) throws IOException {
        Files.createDirectory(data.resolve("map"));
        assertThat(new MapFile(data, "hopmail", "server-0").load()).isNull();
    }
}
