package dev.hopmail.core.supervisor;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapHistory;
import org.jspecify.annotations.Nullable;

/** Where a supervisor keeps its last map, so that its server can start while the roster is down. */
public interface MapStore {
    /** The last map saved, or null if there is none that can be read. */
    @Nullable
    ClusterMap load();

    /** Returns once the newest map is durable, or once saving it has failed. */
    void save(MapHistory maps);
}
