package dev.hopmail.bridges;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a file of dead letters that was rotated from one that was lost. A file is known by how it begins, which has the time of
 * its first letter, so it may be renamed, copied or moved to another disk.
 */
final class RotationCheck {
    private static final String KEY = "dead letters begin";
    private static final int BEGINNING_BYTES = 128;

    private final Path file;
    private final DeadLetters letters;
    private final Notebook notebook;
    private long checkedBytes = -1;

    RotationCheck(Path file, DeadLetters letters, Notebook notebook) {
        this.file = file.toAbsolutePath();
        this.letters = letters;
        this.notebook = notebook;
    }

    /** Call it once the letters are synced, and before the broker may forget them. */
    void run() {
        long bytes = file.toFile().length();
        if (bytes == checkedBytes) {
            return;
        }
        checkedBytes = bytes;
        String noted = notebook.get(KEY);
        if (!noted.isEmpty() && !noted.equals(beginningOf(file)) && !isBeside(noted)) {
            letters.gap(file.toString(), "its earlier dead letters are in no file of its folder, so they may be lost");
        }
        notebook.put(KEY, beginningOf(file));
    }

    private boolean isBeside(String beginning) {
        try (Stream<Path> files = Files.list(file.resolveSibling("."))) {
            return files.filter(Files::isRegularFile)
                    .map(RotationCheck::beginningOf)
                    .anyMatch(beginning::equals);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Empty for a file that is empty, gone or another user's. */
    private static String beginningOf(Path path) {
        try (InputStream in = Files.newInputStream(path)) {
            return new String(in.readNBytes(BEGINNING_BYTES), StandardCharsets.ISO_8859_1)
                    .lines()
                    .findFirst()
                    .map(line -> Owner.digest(List.of(line)))
                    .orElse("");
        } catch (IOException _) {
            return "";
        }
    }
}
