package dev.hopmail.core.client;

import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.cluster.Topology;
import org.jspecify.annotations.Nullable;

/** The newest map that some clients have been given. A gateway has hundreds, on as many threads, and room for one map. */
public final class KnownMap {
    private @Nullable MapHistory maps;
    private volatile @Nullable Topology topology;

    /** Once there is one, there always is. */
    @Nullable
    Topology topology() {
        return topology;
    }

    /** Says whether that was news. */
    synchronized boolean take(MapUpdate update) {
        if (maps == null && update.whole() != null) {
            maps = new MapHistory(update.whole());
        } else if (maps == null || !maps.take(update)) {
            return false;
        }
        topology = maps.topology();
        return true;
    }
}
