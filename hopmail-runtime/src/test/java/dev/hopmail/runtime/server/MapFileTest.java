package dev.hopmail.runtime.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapFileTest {
    private final MapHistory maps = new MapHistory(new ClusterMap(
            "hopmail",
            1,
            List.of(),
            List.of(),
            IntStream.range(0, 2_000)
                    .mapToObj(i -> new ClusterMap.Host("host-" + i, "north", "machine-" + i, 2, false))
                    .toList(),
            List.of(),
            0));

    private void saveWithEdits(Path data, int edits) throws IOException {
        MapFile file = new MapFile(data, "hopmail", "server-0");
        file.save(maps);
        for (int i = 0; i < edits; i++) {
            ClusterMap map = maps.topology().map();
            List<ClusterMap.Host> drained =
                    List.of(map.hosts().get((int) map.version()).withDraining(true));
            maps.edit(map.withLists(List.of(), List.of(), drained, List.of(), List.of())
                    .numbered(map.version() + 1));
            file.save(maps);
            assertThat(MapFile.savedIn(data).map()).isEqualTo(maps.topology().map());
        }
    }

    @Test
    void editsAreAppendedUntilTheyHaveCostAsMuchAsTheMap(@TempDir Path data) throws IOException {
        saveWithEdits(data, 20);
        Files.delete(data.resolve("map-edits"));

        assertThat(MapFile.savedIn(data).map().version()).isBetween(10L, 19L);
    }

    @Test
    void aTornEditLeavesTheMapBeforeItAndHidesNoLaterOne(@TempDir Path data) throws IOException {
        saveWithEdits(data, 3);
        byte[] edits = Files.readAllBytes(data.resolve("map-edits"));
        Files.write(data.resolve("map-edits"), Arrays.copyOf(edits, edits.length - 5));

        assertThat(MapFile.savedIn(data).map().version()).isEqualTo(3);
        saveWithEdits(data, 2);
    }

    /** A folder opens as a file does, and then fails every read. */
    @Test
    void anUnreadableMapIsFetchedAgain(@TempDir Path data) throws IOException {
        Files.createDirectory(data.resolve("map"));
        assertThat(new MapFile(data, "hopmail", "server-0").load()).isNull();
    }
}
