package dev.hopmail.runtime.disk;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Notes, in {@code repaired-GROUP}, the damage that a group has made good. A damaged file may stay for months, and two servers
 * that still counted as damaged for it would make a power cut wait for an operator.
 */
final class Repairs {
    private final Path folder;
    private final Map<Integer, List<String>> found = new ConcurrentHashMap<>();

    Repairs(Path folder) {
        this.folder = folder;
    }

    /** Clears the holding's damage if all of it has been repaired before. */
    Recovery.Holding review(int group, Recovery.Holding holding) {
        if (!holding.scars.isEmpty()) {
            found.put(group, holding.scars);
            FileStorage.attempt("read what has been repaired", () -> {
                if (Files.exists(note(group)) && Files.readAllLines(note(group)).containsAll(holding.scars)) {
                    holding.damage = "";
                }
            });
        }
        return holding;
    }

    /** The group has vouched for this disk, as it was found at the start. */
    void repaired(int group) throws IOException {
        List<String> scars = found.remove(group);
        if (scars != null) {
            PrivateFiles.replace(note(group), String.join("\n", scars).getBytes(StandardCharsets.UTF_8));
        }
    }

    private Path note(int group) {
        return folder.resolve("repaired-" + group);
    }
}
