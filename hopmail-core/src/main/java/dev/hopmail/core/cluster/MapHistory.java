package dev.hopmail.core.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process's map, with the latest edits that led to it, which are all that another process a little behind needs. */
public final class MapHistory {
    private static final int MOST_EDITS = 512;

    /** None has grants or a policy, which are kept once, in the map. */
    private final ArrayDeque<MapEdit> edits = new ArrayDeque<>();

    private Topology topology;
    private long editedEntries;

    public MapHistory(ClusterMap first) {
        topology = new Topology(first);
    }

    public Topology topology() {
        return topology;
    }

    /** Takes one step. {@code changes} is as in {@link MapEdit}. */
    public void edit(ClusterMap changes) {
        edits.add(new MapEdit(topology.stamp(), withRights(changes, List.of(), null)));
        editedEntries += entries(changes);
        topology = topology.edited(changes);
        // Beyond that, the whole map is the shorter thing to send.
        while (edits.size() > MOST_EDITS || editedEntries > entries(topology.map())) {
            editedEntries -= entries(edits.remove().changes());
        }
    }

    private static ClusterMap withRights(ClusterMap map, ClusterMap from) {
        return withRights(map, from.grants(), from.policy());
    }

    private static ClusterMap withRights(ClusterMap map, List<CreationGrant> grants, @Nullable Policy policy) {
        return map.granting(grants).withPolicy(policy);
    }

    private static int entries(ClusterMap map) {
        return map.servers().size()
                + map.groups().size()
                + map.hosts().size()
                + map.revoked().size();
    }

    /** Takes what is news in an update, which may be late, repeated or meant for another map. Says whether there was any. */
    public boolean take(MapUpdate update) {
        long before = topology.map().version();
        if (update.whole() != null && update.whole().version() > before) {
            topology = new Topology(update.whole());
            edits.clear();
            editedEntries = 0;
        }
        for (MapEdit edit : update.edits()) {
            if (edit.base().equals(topology.stamp())) {
                edit(withRights(edit.changes(), update.sameRights() ? topology.map() : update.newest()));
            }
        }
        return topology.map().version() > before;
    }

    /** What the holder of that map lacks, or null if this one is no newer. */
    public @Nullable MapUpdate since(MapStamp have) {
        return since(have, false);
    }

    /** {@code sameRights} says that the holder has this map's grants and policy, which its stamp cannot show. */
    public @Nullable MapUpdate since(MapStamp have, boolean sameRights) {
        if (have.version() >= topology.map().version()) {
            return null;
        }
        List<MapEdit> lacking = new ArrayList<>();
        for (MapEdit edit : edits.reversed()) {
            boolean withRights = lacking.isEmpty() && !sameRights;
            lacking.add(withRights ? new MapEdit(edit.base(), withRights(edit.changes(), topology.map())) : edit);
            if (edit.base().equals(have)) {
                return new MapUpdate(null, List.copyOf(lacking.reversed()), sameRights);
            }
        }
        return new MapUpdate(topology.map(), List.of());
    }
}
