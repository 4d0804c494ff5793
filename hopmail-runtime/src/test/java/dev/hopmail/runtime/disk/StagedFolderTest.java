package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.MembershipEntry;
import dev.hopmail.core.log.Snapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedFolderTest {
    private static final Snapshot FIRST =
            new Snapshot(1, 1, new MembershipEntry(List.of("server-0"), List.of(), Map.of()));

    private static ClusterMap inEra(long era) {
        return new ClusterMap("grid", 1, List.of(), List.of(), List.of(), List.of(), 0, List.of(), List.of(), 0)
                .inEra(era, List.of());
    }

    private static void stage(StagedFolder staged, long era, Runnable midway) {
        staged.begin(inEra(era)).join();
        staged.open(1, FIRST).join();
        staged.write(new byte[1 << 20], false).join();
        midway.run();
        var _ = staged.write(new byte[1 << 20], true);
        staged.seal().join();
    }

    @Test
    void aFullDiskSealsNothingGivesItsRoomBackAndSpoilsNoOtherRestore(@TempDir Path data) {
        DiskFaults faults = new DiskFaults();
        StagedFolder staged = new StagedFolder(data, faults, (folder, _) -> Files.createFile(folder.resolve("map")));
        stage(staged, 100, () -> {});

        assertThatThrownBy(() -> stage(staged, 200, () -> faults.setFull(true))).hasMessageContaining("No space left");

        assertThat(EraFolders.staged(data, 200)).doesNotExist();
        faults.setFull(false);
        stage(staged, 300, () -> {});
        assertThat(EraFolders.ready(data, 300)).isTrue();
        assertThat(EraFolders.ready(data, 100))
                .as("it may have been announced elsewhere")
                .isTrue();
    }
}
