package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Era;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder of 0.3.0 has no anchor, whether it is being upgraded or has been put back from a backup. */
class EarlierReleasesBackupTest {
    @TempDir
    private Path machine;

    private Path folder() {
        return machine.resolve("server-0");
    }

    private FileStorage open() throws IOException {
        return FileStorage.open(folder(), machine.toString(), new DiskFaults());
    }

    @BeforeEach
    void writeAsAnEarlierRelease() throws IOException {
        try (FileStorage files = open()) {
            new TestLog(files, 1).nextTerm().append(3).sync();
        }
        removeWhatThisReleaseAdds();
    }

    private void removeWhatThisReleaseAdds() throws IOException {
        PrivateFiles.deleteTree(folder().resolve("anchors"));
        Files.delete(folder().resolve("wal/last-start"));
        Files.deleteIfExists(folder().resolve("identity"));
    }

    /** Starts as a server does, and has the group vouch for the disk. */
    private boolean startsAsACopy() throws IOException {
        try (FileStorage files = open()) {
            files.adopt(Era.NONE);
            boolean copied = files.group(1).copied();
            files.group(1).vouched();
            return copied;
        }
    }

    @Test
    void anUpgradeIsNoCopyAndNorIsASecondOne() throws IOException {
        assertThat(startsAsACopy()).isFalse();
        assertThat(startsAsACopy()).isFalse();
        removeWhatThisReleaseAdds();
        assertThat(startsAsACopy()).isFalse();
    }

    @Test
    void onANewMachineTheOperatorsMarkSaysSoOnce() throws IOException {
        Files.createFile(folder().resolve("copied"));
        assertThat(startsAsACopy()).isTrue();
        assertThat(startsAsACopy()).isFalse();
    }
}
