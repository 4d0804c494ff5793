package dev.hopmail.runtime.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.files.PatientWrites;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The servers that a host can ask: its seeds, and its depot's members as they change. Without the latter, replacing
 * every seed in turn would strand the host.
 */
public final class KnownServers {
    private static final Logger LOG = LoggerFactory.getLogger(KnownServers.class);
    private static final long FOLLOW_NANOS = 5_000_000_000L;

    private final List<String> seeds;
    private final Path file;
    private final CopyOnWriteArrayList<String> addresses = new CopyOnWriteArrayList<>();
    private final PatientWrites writes = new PatientWrites(Duration.ZERO);
    private List<String> saved = List.of();

    /** Adds what an earlier run learned, if the file is there. */
    public KnownServers(List<String> seeds, Path file) {
        this.seeds = List.copyOf(seeds);
        this.file = file;
        addresses.addAllAbsent(seeds);
        load();
    }

    /** From now on, also takes the servers that {@code hopmail join} writes to the file. */
    public void followFile() {
        Thread.startVirtualThread(() -> {
            for (long seen = 0; ; LockSupport.parkNanos(FOLLOW_NANOS)) {
                long written = file.toFile().lastModified();
                if (written != seen) {
                    seen = written;
                    load();
                }
            }
        });
    }

    private synchronized void load() {
        try {
            if (Files.exists(file)) {
                saved = Files.readAllLines(file).stream()
                        .map(Names::checkAddress)
                        .toList();
            }
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("ignoring {}: {}", file, e.getMessage());
        }
        addresses.addAllAbsent(saved);
    }

    static void save(Path file, List<String> addresses) throws IOException {
        PrivateFiles.replace(file, String.join("\n", addresses).getBytes(StandardCharsets.UTF_8));
    }

    /** A view that grows and never shrinks, so any thread may index it. */
    public List<String> addresses() {
        return Collections.unmodifiableList(addresses);
    }

    /** Writes to disk only when the depot has moved to a server that is no seed. */
    public synchronized void learn(District district) {
        List<String> beyondSeeds = district.members().stream()
                .map(ClusterMap.Server::address)
                .filter(address -> !seeds.contains(address))
                .toList();
        addresses.addAllAbsent(beyondSeeds);
        if (!saved.containsAll(beyondSeeds)) {
            saved = beyondSeeds;
            writes.execute(() -> {
                try {
                    save(file, beyondSeeds);
                } catch (IOException e) {
                    LOG.warn("cannot note its depot's new servers in {}: {}", file, e.toString());
                }
            });
        }
    }
}
