package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.FoundingMark;
import dev.hopmail.core.node.Eras;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a server's {@link FoundingMark}s as empty files named {@code OWNER/GROUP-ERA}, which no power cut can tear. */
public final class FoundingMarkFiles {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingMarkFiles.class);
    private static final Pattern NAME = Pattern.compile("([0-9]{1,9})-([0-9]{1,18})");

    private final Path folder;
    private final Map<Integer, Long> marks = new ConcurrentHashMap<>();

    /**
     * Reads those that are there.
     *
     * @param owner as for {@link FileStorage#open}, so that another cluster's marks do not count
     */
    public FoundingMarkFiles(Path all, String owner) throws IOException {
        folder = all.resolve(
                UUID.nameUUIDFromBytes(owner.getBytes(StandardCharsets.UTF_8)).toString());
        if (Files.isDirectory(folder)) {
            for (Path file : Disk.list(folder)) {
                Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
                if (name.matches()) {
                    marks.merge(Integer.valueOf(name.group(1)), Long.valueOf(name.group(2)), Math::max);
                }
            }
        }
    }

    public FoundingMark of(int group, Eras eras) {
        return FoundingMark.of(group, eras, marks, (_, era) -> Thread.startVirtualThread(() -> write(group, era)));
    }

    /** Given all groups by the roster's word. Any other was a former cluster's, and its number may be given out again. */
    public void keepOnly(Set<Integer> groups) {
        if (marks.keySet().retainAll(groups)) {
            Thread.startVirtualThread(this::deleteForgotten);
        }
    }

    private synchronized void deleteForgotten() {
        try {
            for (Path file : Disk.list(folder)) {
                Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
                if (name.matches() && !marks.containsKey(Integer.valueOf(name.group(1)))) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            LOG.warn("cannot delete a former cluster's marks from {}: {}", folder, e.toString());
        }
    }

    /** A folder that takes no writes must not stop the server. Its next start tries again. */
    private synchronized void write(int group, long era) {
        try {
            PrivateFiles.replace(folder.resolve(group + "-" + era), new byte[0]);
        } catch (IOException e) {
            LOG.warn(
                    "cannot write to {}, so a loss of all servers' data may pass for a first start: {}",
                    folder,
                    e.toString());
        }
    }
}
