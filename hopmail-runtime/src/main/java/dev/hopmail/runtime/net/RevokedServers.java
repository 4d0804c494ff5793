package dev.hopmail.runtime.net;

import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked servers that an identity has heard of. They are kept beside its credentials, or after a restart a revoked
 * seed could be the first to answer. Only a newer map can bring one back, which happens after a restore.
 */
final class RevokedServers {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedServers.class);

    private static final String VERSION = "#";
    // For a file of an earlier release: above any count of changes, and below the version that a restore gives a map.
    private static final long UNNOTED = 1L << 40;

    private final Path file;
    private final Set<String> names = new ConcurrentSkipListSet<>();
    /** Of the map that last changed the names. */
    private long version = UNNOTED;

    RevokedServers(Path credentials) {
        file = credentials.resolve(Credentials.REVOKED_FILE);
        try {
            if (Files.exists(file)) {
                for (String line : Files.readAllLines(file)) {
                    if (line.startsWith(VERSION)) {
                        version = Long.parseLong(line.substring(VERSION.length()));
                    } else {
                        names.add(line);
                    }
                }
            }
        } catch (IOException | NumberFormatException e) {
            LOG.warn("ignoring {}: {}", file, e.toString());
        }
    }

    boolean contains(String server) {
        return names.contains(server);
    }

    /** Takes the list of the map of that version, and returns whether anything changed. */
    synchronized boolean update(long mapVersion, List<String> servers) {
        boolean forgot = mapVersion > version && names.retainAll(servers);
        if (!names.addAll(servers) && !forgot) {
            return false;
        }
        version = mapVersion;
        try {
            PrivateFiles.replace(
                    file,
                    (String.join("\n", names) + "\n" + VERSION + version)
                            .strip()
                            .getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn("cannot note revoked servers in {}, so a restart forgets them: {}", file, e.toString());
        }
        return true;
    }
}
