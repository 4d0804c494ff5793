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
 * seed could be the first to answer. None is ever forgotten, so an old map cannot bring one back.
 */
final class RevokedServers {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedServers.class);

    private final Path file;
    private final Set<String> names = new ConcurrentSkipListSet<>();

    RevokedServers(Credentials credentials) {
        file = credentials.folder().resolve(Credentials.REVOKED_FILE);
        try {
            if (Files.exists(file)) {
                names.addAll(Files.readAllLines(file));
            }
        } catch (IOException e) {
            LOG.warn("ignoring {}: {}", file, e.toString());
        }
    }

    boolean contains(String server) {
        return names.contains(server);
    }

    /** Returns whether any was new. */
    synchronized boolean addAll(List<String> servers) {
        if (!names.addAll(servers)) {
            return false;
        }
        try {
            PrivateFiles.replace(file, String.join("\n", names).getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn("cannot note revoked servers in {}, so a restart forgets them: {}", file, e.toString());
        }
        return true;
    }
}
