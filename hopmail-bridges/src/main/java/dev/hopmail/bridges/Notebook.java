package dev.hopmail.bridges;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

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
            write(key, value);
        }
    }

    private void write(String key, String text) {
        try {
            Path draft = Files.createTempFile(
                    Files.isDirectory(folder) ? folder : PrivateFiles.makeFolder(folder), "draft", "");
            try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                Files.writeString(draft, text);
                channel.force(true);
                Files.move(draft, file(key), StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            PrivateFiles.syncNames(folder);
        } catch (IOException e) {
            warn(e);
        }
    }

    /** One for each key, since bridges may share the folder. */
    private Path file(String key) {
        return folder.resolve(
                UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).toString());
    }

    private void warn(IOException cause) {
        warnings.add("notebook", "Cannot use " + folder + ", so the next run may report a gap: " + cause);
    }
}
