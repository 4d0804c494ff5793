package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.LogPosition;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where each log ended that this server has deleted. A note is an empty file, {@code left-GROUP-INDEX-TERM}, so that a full
 * disk has room for it.
 */
final class Departures {
    private static final Pattern NAME = Pattern.compile("left-(\\d+)-(\\d+)-(\\d+)");

    private final Path folder;
    private final Map<Integer, LogPosition> ends = new ConcurrentHashMap<>();

    Departures(Path folder) throws IOException {
        this.folder = folder;
        for (Path file : Disk.list(folder)) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                LogPosition end = new LogPosition(Long.parseLong(name.group(2)), Long.parseLong(name.group(3)));
                ends.merge(Integer.valueOf(name.group(1)), end, LogPosition::max);
            }
        }
    }

    LogPosition of(int group) {
        return ends.getOrDefault(group, LogPosition.START);
    }

    /** Durable when it returns. */
    void note(int group, LogPosition end) throws IOException {
        LogPosition earlier = of(group);
        if (end.after(earlier)) {
            ends.put(group, end);
            Files.createFile(file(group, end));
            PrivateFiles.sync(folder);
            Files.deleteIfExists(file(group, earlier));
        }
    }

    private Path file(int group, LogPosition end) {
        return folder.resolve("left-" + group + "-" + end.index() + "-" + end.term());
    }
}
