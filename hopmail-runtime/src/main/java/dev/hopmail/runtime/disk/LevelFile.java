package dev.hopmail.runtime.disk;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Release;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's level as a server last knew it, and a release that can read data of that level.
 *
 * <pre>level 6 of release 0.5.0</pre>
 */
public final class LevelFile {
    private static final Logger LOG = LoggerFactory.getLogger(LevelFile.class);
    private static final Pattern LINE = Pattern.compile("level ([0-9]{1,3}) of release (\\S+)");

    private LevelFile() {}

    /** Gives 0 if the folder names none, and refuses one that is too new for this release. */
    public static int read(Path folder) throws IOException {
        Path file = folder.resolve("level");
        if (Files.notExists(file)) {
            return 0;
        }
        Matcher line = LINE.matcher(new String(Files.readAllBytes(file), StandardCharsets.UTF_8).strip());
        if (!line.matches()) {
            throw damaged(file);
        }
        int level = Integer.parseInt(line.group(1));
        if (level > Release.CURRENT.newest()) {
            throw new IOException(Levels.tooOld("the server of " + folder, Release.CURRENT, level, line.group(2)));
        } else if (level < Codec.FIRST_LEVEL
                || !line.group(2).equals(Release.firstOf(level).name())) {
            throw damaged(file);
        }
        return level;
    }

    static IOException damaged(Path file) {
        return new IOException(file + " is damaged; delete it, and it is written again");
    }

    /** Gives false if the disk refuses, since a full one must not end the server. */
    public static boolean write(Path folder, int level) {
        Path file = folder.resolve("level");
        byte[] line = ("level " + level + " of release "
                        + Release.firstOf(level).name() + "\n")
                .getBytes(StandardCharsets.UTF_8);
        try {
            if (Files.exists(file) && Files.size(file) == line.length) {
                // This needs no room, and one sector is written whole. A full disk still takes entries of the new
                // level.
                Files.write(file, line, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            } else {
                PrivateFiles.replace(file, line);
            }
        } catch (IOException e) {
            LOG.debug("cannot note the cluster's level in {}: {}", folder, e.toString());
            return false;
        }
        LOG.info("The cluster is at level {}", level);
        return true;
    }
}
