package dev.hopmail.core.cluster;

import dev.hopmail.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What brings a process's map up to date: the edits that it lacks, or after a gap the whole map.
 *
 * @param edits of which only the last has grants and a policy, or their size would be multiplied
 * @param sameRights not even the last has them, since its receiver's are still right
 */
public record MapUpdate(
        @Nullable ClusterMap whole,
        List<MapEdit> edits,
        @Since(9) boolean sameRights) {
    public MapUpdate(@Nullable ClusterMap whole, List<MapEdit> edits) {
        this(whole, edits, false);
    }

    /** Has the version, the era and the settings of the map that it leads to, but perhaps not all of its lists. */
    public ClusterMap newest() {
        return whole != null ? whole : edits.getLast().changes();
    }

    /** How many items its long lists have together. */
    public int size() {
        ClusterMap newest = newest();
        return newest.grants().size()
                + newest.rules().grants().size()
                + newest.rules().approvalDevices().size()
                + (whole == null ? 0 : whole.hosts().size() + whole.revoked().size());
    }
}
