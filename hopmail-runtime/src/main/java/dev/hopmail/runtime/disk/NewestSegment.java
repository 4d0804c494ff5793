package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Notes which segment was written last, since no later one can show that it is missing. The note is an empty file,
 * {@code wal-reached-NUMBER}, beside the log's folder. It is made only once it is true, so it needs no sync.
 */
final class NewestSegment {
    private static final String PREFIX = "wal-reached-";

    private NewestSegment() {}

    /** 0 if there is no note. */
    static long read(Path walFolder) throws IOException {
        return notes(walFolder).stream()
                .mapToLong(note -> Long.parseLong(note.getFileName().toString().substring(PREFIX.length())))
                .max()
                .orElse(0);
    }

    static void note(Path walFolder, Disk disk, long number) throws IOException {
        Path note = walFolder.resolveSibling(PREFIX + number);
        List<Path> earlier = notes(walFolder);
        if (earlier.isEmpty()) {
            disk.create(note).close();
        }
        for (Path other : earlier) {
            if (!other.equals(note)) {
                disk.rename(other, note);
            }
        }
    }

    private static List<Path> notes(Path walFolder) throws IOException {
        return Disk.list(walFolder.resolveSibling("")).stream()
                .filter(file -> file.getFileName().toString().matches(PREFIX + "[0-9]{1,12}"))
                .toList();
    }
}
