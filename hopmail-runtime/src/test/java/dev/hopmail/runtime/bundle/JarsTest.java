package dev.hopmail.runtime.bundle;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JarsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"1, 9", "40, 7"})
    void aJarThatUnpacksToTooMuchIsRefused(int classes, int mebibytes) throws IOException {
        Path jar = folder.resolve("app.jar");
        byte[] zeros = new byte[mebibytes << 20];
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(jar))) {
            zip.setLevel(1);
            for (int i = 0; i < classes; i++) {
                zip.putNextEntry(new ZipEntry("plant/Damaged" + i + ".class"));
                zip.write(zeros);
            }
        }

        assertThatThrownBy(() -> Jars.typesIn(jar, "app.jar")).hasMessageContaining("when unpacked");
    }
}
