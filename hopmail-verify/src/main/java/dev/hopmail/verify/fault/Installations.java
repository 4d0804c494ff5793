package dev.hopmail.verify.fault;

import dev.hopmail.core.cluster.ClusterMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Which processes start on the previous release, and which on this one. Thread-safe. */
public final class Installations {
    private final @Nullable Path previous;
    private final Set<String> behind = ConcurrentHashMap.newKeySet();

    /** Every process of that map begins on the release in that folder, if one is given. */
    public Installations(@Nullable Path folder, ClusterMap map) {
        previous = folder == null ? null : folder.toAbsolutePath().resolve("hopmail");
        if (previous != null) {
            if (!Files.isExecutable(previous)) {
                throw new IllegalArgumentException(
                        folder + " is no installation of Hopmail, since it has no hopmail command");
            }
            map.namesByMachine().values().forEach(behind::addAll);
        }
    }

    /** As {@code Launch.launchers}. */
    public @Nullable Path launcherOf(String process) {
        return behind.contains(process) ? previous : null;
    }

    boolean mixed() {
        return previous != null;
    }

    void install(String process, boolean old) {
        var _ = old ? behind.add(process) : behind.remove(process);
    }
}
