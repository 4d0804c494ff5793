package dev.hopmail.core.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What brings a process's map up to date: the edits that it lacks, or after a gap the whole map. */
public record MapUpdate(@Nullable ClusterMap whole, List<MapEdit> edits) {
    /** Has the version, the era and the settings of the map that it leads to, but perhaps not all of its lists. */
    public ClusterMap newest() {
        return whole != null ? whole : edits.getLast().changes();
    }
}
