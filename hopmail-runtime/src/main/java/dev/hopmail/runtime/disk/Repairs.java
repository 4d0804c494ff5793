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
    private static final String PREFIX = "repaired-";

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
                if (covers(note(group), holding)) {
                    holding.damage = "";
                }
            });
        }
        return holding;
    }

    /**
     * For a group that has nothing here, any other group's repair will do, and its disk counts as empty. Otherwise old damage
     * on two servers would keep every new group on them from being founded.
     */
    Recovery.Holding reviewAbsent(int group, Recovery.Holding nothing) {
        if (!review(group, nothing).damage.isEmpty()) {
            FileStorage.attempt("take over another group's repair", () -> {
                for (Path file : Disk.list(folder)) {
                    if (file.getFileName().toString().matches(PREFIX + "[0-9]+") && covers(file, nothing)) {
                        repaired(group);
                        nothing.damage = "";
                    }
                }
            });
        }
        return nothing;
    }

    private static boolean covers(Path note, Recovery.Holding holding) throws IOException {
        return Files.exists(note) && Files.readAllLines(note).containsAll(holding.scars);
    }

    /** The group has vouched for this disk, as it was found at the start. */
    void repaired(int group) throws IOException {
        List<String> scars = found.remove(group);
        if (scars != null) {
            PrivateFiles.replace(note(group), String.join("\n", scars).getBytes(StandardCharsets.UTF_8));
        }
    }

    private Path note(int group) {
        return folder.resolve(PREFIX + group);
    }
}
