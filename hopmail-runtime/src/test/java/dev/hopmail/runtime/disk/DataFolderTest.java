package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataFolderTest {
    @Test
    void mailIsPrivateInAFolderThatWasOpenToAll(@TempDir Path root) throws IOException {
        for (Path open : List.of(root, Files.createDirectory(root.resolve("wal")))) {
            Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rwxr-xr-x"));
        }

        try (DataFolder folder = DataFolder.open(root, "server-0")) {
            for (Path part : List.of(folder.wal(), folder.snapshots())) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(part)))
                        .isEqualTo("rwx------");
            }
        }
    }
}
