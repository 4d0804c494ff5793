package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.node.SpillDamage;
import dev.hopmail.core.store.SpillFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpillFolderTest {
    private final DiskFaults faults = new DiskFaults();
    private final byte[] bytes = new byte[700_000];

    SpillFolderTest() {
        new SplittableRandom(1).nextBytes(bytes);
    }

    @Test
    void runsComeBackAndNoFileOutlivesItsProcess(@TempDir Path data) throws IOException {
        Path stale = Files.write(Files.createDirectory(data.resolve("spill")).resolve("1-1"), bytes);
        try (SpillFolder folder = SpillFolder.open(data, faults, 1_000)) {
            assertThat(stale).doesNotExist();
            SpillFolder.Share share = folder.share(1, true);
            SpillFile file = new SpillFile(share);
            int first = file.write(bytes, 5, 100);
            int second = file.write(bytes, 0, bytes.length);
            file.readAhead(second);
            assertThat(file.read(first)).isEqualTo(Arrays.copyOfRange(bytes, 5, 105));
            assertThat(file.read(second)).isEqualTo(bytes);
            assertThat(folder.share(2, true).usedBytes()).isEqualTo(100 + bytes.length);
            assertThat(share.sizes().cacheBytes()).isEqualTo(500);
            share.close();
            assertThat(share.usedBytes()).isZero();
        }
        assertThat(data).isEmptyDirectory();
    }

    @Test
    void aFullDiskRefusesAndKeepsWhatItHas(@TempDir Path data) throws IOException {
        try (SpillFolder folder = SpillFolder.open(data, faults, 0)) {
            SpillFile file = new SpillFile(folder.share(1, true));
            int run = file.write(bytes, 0, bytes.length);
            faults.setFull(true);
            assertThat(file.write(bytes, 0, 10)).isEqualTo(SpillFile.NONE);
            assertThat(file.read(run)).isEqualTo(bytes);
            faults.setFull(false);
            assertThat(file.read(file.write(bytes, 0, bytes.length))).isEqualTo(bytes);
        }
    }

    @Test
    void theLastOfTheDiskIsLeftToTheLog(@TempDir Path data) throws IOException {
        faults.reportFree(100 << 20);
        try (SpillFolder folder = SpillFolder.open(data, faults, 0)) {
            SpillFolder.Share share = folder.share(1, true);
            assertThat(new SpillFile(share).write(bytes, 0, 10)).isEqualTo(SpillFile.NONE);
            assertThat(share.quotaBytes()).isEqualTo(20 << 20);
        }
    }

    @Test
    void aFileThatWasCutShortIsDamage(@TempDir Path data) throws IOException {
        try (SpillFolder folder = SpillFolder.open(data, faults, 0)) {
            SpillFile file = new SpillFile(folder.share(1, true));
            int run = file.write(bytes, 0, bytes.length);
            Files.write(Disk.list(data.resolve("spill")).getFirst(), new byte[10]);
            assertThatThrownBy(() -> file.read(run)).isInstanceOf(SpillDamage.class);
        }
    }
}
