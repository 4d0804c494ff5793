package dev.hopmail.runtime.bundle;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Where a host keeps the jars that it runs, since libraries open their resources again by the jar's name. A host needs no
 * disk of its own, so after a failure it tries the temporary folder, and the other way round.
 */
final class JarFolder {
    private final Path own;
    private boolean temporary;

    /** Deletes what an earlier process left there. */
    JarFolder(Path own) {
        this.own = own;
        for (File left : Objects.requireNonNullElse(own.toFile().listFiles(), new File[0])) {
            var _ = left.delete();
        }
    }

    Path newFile() throws IOException {
        Path file = temporary
                ? Files.createTempFile("hopmail-bundle-", ".jar")
                : Files.createTempFile(PrivateFiles.folder(own), "bundle-", ".jar");
        file.toFile().deleteOnExit();
        return file;
    }

    void failed() {
        temporary = !temporary;
    }
}
