package dev.hopmail.bridges;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** What a bridge notes for its next run, so that this can tell what was lost in between. No delivery rests on it. */
final class Notebook {
    private final Path folder;
    private final Warnings warnings;
    private final Map<String, String> known = new HashMap<>();

    Notebook(Path folder, Warnings warnings) {
        this.folder = folder;
        this.warnings = warnings;
    }

    /** Empty if nothing was noted. */
    String get(String key) {
        return known.computeIfAbsent(key, _ -> {
            try {
                return Files.exists(file(key)) ? Files.readString(file(key)) : "";
            } catch (IOException e) {
                warn(e);
                return "";
            }
        });
    }

    void put(String key, String value) {
        if (!get(key).equals(value)) {
            known.put(key, value);
            write(key, _ -> value);
        }
    }

    /** Adds a line with the time at which the note's file was made, which no copy of it shares. */
    void putOriginal(String key, String value) {
        known.remove(key);
        write(key, made -> value + "\n" + made);
    }

    /** For a note from {@link #putOriginal}. */
    boolean isCopy(String key) {
        try {
            return !get(key).endsWith("\n" + timeMade(file(key)));
        } catch (IOException e) {
            warn(e);
            return true;
        }
    }

    private static FileTime timeMade(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    }

    private void write(String key, Function<FileTime, String> text) {
        try {
            Path draft = Files.createTempFile(Files.createDirectories(folder), "draft", "");
            try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                FileTime made = timeMade(draft);
                Files.writeString(draft, text.apply(made));
                if (!timeMade(draft).equals(made)) {
                    // This file system gives the time of the last write instead.
                    Files.setLastModifiedTime(draft, made);
                }
                channel.force(true);
                Files.move(draft, file(key), StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            syncNames(folder);
        } catch (IOException e) {
            warn(e);
        }
    }

    static void syncNames(Path folder) throws IOException {
        try (FileChannel names = FileChannel.open(folder)) {
            names.force(true);
        }
    }

    /** One for each key, since bridges may share the folder. */
    private Path file(String key) {
        return folder.resolve(
                UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).toString());
    }

    private void warn(IOException cause) {
        warnings.add("notebook", "Cannot use " + folder + ", so a gap between two runs may go untold: " + cause);
    }
}
