package dev.hopmail.runtime.net;

import dev.hopmail.core.cluster.Fence;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked servers that an identity has heard of. They are kept beside its credentials, or after a restart a revoked
 * seed could be the first to answer. Only a newer map can bring one back, which happens after a restore.
 */
public final class RevokedServers {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedServers.class);

    private static final String VERSION = "#";
    // For a file of an earlier release: above any count of changes, and below the version that a restore gives a map.
    private static final long UNNOTED = 1L << 40;

    private final Path file;
    private final Executor writes;
    private final Set<String> names = new ConcurrentSkipListSet<>();
    /** Of the map that last changed the names. */
    private long version = UNNOTED;

    public RevokedServers(Path credentials) {
        this(credentials, Runnable::run);
    }

    RevokedServers(Path credentials, Executor writes) {
        this.writes = writes;
        file = credentials.resolve(Credentials.REVOKED_FILE);
        Noted noted = read();
        names.addAll(noted.names());
        version = noted.version();
    }

    private record Noted(long version, List<String> names) {}

    private Noted read() {
        long noted = UNNOTED;
        List<String> listed = new ArrayList<>();
        try {
            if (Files.exists(file)) {
                for (String line : Files.readAllLines(file)) {
                    if (line.startsWith(VERSION)) {
                        noted = Long.parseLong(line.substring(VERSION.length()));
                    } else {
                        listed.add(line);
                    }
                }
            }
        } catch (IOException | NumberFormatException e) {
            LOG.warn("ignoring {}: {}", file, e.toString());
        }
        return new Noted(noted, listed);
    }

    public List<String> names() {
        return List.copyOf(names);
    }

    boolean contains(String server) {
        if (names.contains(server)) {
            followFile();
        }
        return names.contains(server);
    }

    /** Whether it revokes that server by its generation. */
    boolean containsGeneration(String server, long generation) {
        if (Fence.shuns(names, server, generation)) {
            followFile();
        }
        return Fence.shuns(names, server, generation);
    }

    /** A host that refuses every server hears of a newer map only through the file, from {@code hopmail join}. */
    private synchronized void followFile() {
        Noted noted = read();
        if (noted.version() != UNNOTED && noted.version() > version) {
            update(noted.version(), noted.names());
        }
    }

    /** Takes the list of the map of that version, and returns whether anything changed. */
    public synchronized boolean update(long mapVersion, List<String> servers) {
        boolean forgot = mapVersion > version && names.retainAll(servers);
        if (!names.addAll(servers) && !forgot) {
            return false;
        }
        version = mapVersion;
        String text = (String.join("\n", names) + "\n" + VERSION + version).strip();
        writes.execute(() -> write(text));
        return true;
    }

    private void write(String text) {
        try {
            PrivateFiles.replace(file, text.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn("cannot note revoked servers in {}, so a restart forgets them: {}", file, e.toString());
        }
    }
}
