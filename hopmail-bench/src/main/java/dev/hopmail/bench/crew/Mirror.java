package dev.hopmail.bench.crew;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Keeps a copy of a folder that is being written. A pass is exact if nothing writes during it. */
final class Mirror {
    /** File times are coarse, so a file this fresh may change again without showing it. */
    private static final long FRESH_MILLIS = 50;

    private final Path source;
    private final Path copy;
    private final Map<Path, FileTime> copied = new HashMap<>();

    Mirror(Path source, Path copy) {
        this.source = source;
        this.copy = copy;
    }

    /** Copies what has changed since the last pass. */
    void pass() throws IOException {
        pass(source, copy);
    }

    private void pass(Path from, Path to) throws IOException {
        if (!Files.isDirectory(from)) {
            copyFile(from, to);
            return;
        }
        Files.createDirectories(to);
        Set<String> names = names(from);
        for (String name : names(to)) {
            if (!names.contains(name)) {
                Workspace.delete(to.resolve(name));
            }
        }
        for (String name : names) {
            pass(from.resolve(name), to.resolve(name));
        }
    }

    private static Set<String> names(Path folder) {
        return Set.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]));
    }

    private void copyFile(Path from, Path to) throws IOException {
        try {
            FileTime changed = Files.getLastModifiedTime(from);
            if (!changed.equals(copied.get(from)) || !Files.exists(to)) {
                copied.remove(from);
                boolean still = System.currentTimeMillis() - changed.toMillis() > FRESH_MILLIS;
                Files.copy(from, to, StandardCopyOption.REPLACE_EXISTING);
                if (still) {
                    copied.put(from, changed);
                }
            }
        } catch (NoSuchFileException deletedMeanwhile) {
            Files.deleteIfExists(to);
        }
    }
}
