package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The files {@code repaired-GROUP}, in which release 0.5.0 noted the damage that a group had made good. It wrote no
 * {@link Statement}, so that damage would count again at the first start after an upgrade.
 */
final class Repairs {
    private static final String PREFIX = "repaired-";

    private final Map<String, List<String>> notes = new HashMap<>();

    Repairs(Path folder) throws IOException {
        for (Path file : Disk.list(folder)) {
            String name = file.getFileName().toString();
            if (name.matches(PREFIX + "[0-9]+")) {
                FileStorage.attempt("read what has been repaired", () -> notes.put(name, Files.readAllLines(file)));
            }
        }
    }

    boolean cover(int group, List<String> scars) {
        return notes.getOrDefault(PREFIX + group, List.of()).containsAll(scars);
    }

    boolean anyCovers(List<String> scars) {
        return notes.values().stream().anyMatch(note -> note.containsAll(scars));
    }
}
