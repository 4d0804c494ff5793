package dev.hopmail.core.restore;

import dev.hopmail.client.Location;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.DepotRewrite;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.home.HomeItem;
import dev.hopmail.core.parcel.Cargo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Makes the snapshots with which depots and homes start a new era. Only one group's state is in memory at a time. */
final class Rewrite {
    private static final int CHUNK_BYTES = 1_800 << 10;

    private final Remains remains;
    private final Census census;
    private final long leastEpoch;
    private final long micros;
    private final Map<Integer, List<Cargo>> parcels = new HashMap<>();
    private final Map<Integer, List<String>> namesByHome = new HashMap<>();

    Rewrite(Remains remains, Census census, ClusterMap map, long micros) {
        this.remains = remains;
        this.census = census;
        this.leastEpoch = map.restoreStamp();
        this.micros = micros;
        Topology topology = new Topology(map);
        census.agents().forEach((agent, copy) -> {
            add(namesByHome, topology.homeOf(agent), agent);
            if (copy.parcel() != null) {
                add(parcels, copy.location().depot(), copy.parcel());
            }
        });
        census.lost.forEach(agent -> add(namesByHome, topology.homeOf(agent), agent));
    }

    private static <T> void add(Map<Integer, List<T>> lists, int group, T item) {
        lists.computeIfAbsent(group, _ -> new ArrayList<>()).add(item);
    }

    Iterator<byte[]> depot(int group) {
        DepotRewrite depot =
                ((Depot) remains.replay(ClusterMap.Kind.DEPOT, group).service()).rewrite(micros);
        depot.drop(agent -> {
            Census.Whereabouts newest = census.agents().get(agent);
            return newest == null
                    || newest.parcel() != null
                    || newest.location().depot() != group;
        });
        parcels.getOrDefault(group, List.of()).forEach(depot::land);
        return depot.finish(leastEpoch, CHUNK_BYTES);
    }

    /** The depots say where each agent is. A name that none has is retired, so that its mail comes back. */
    Iterator<byte[]> home(int group) {
        Map<String, HomeItem.Name> names = new TreeMap<>();
        List<HomeItem> items = new ArrayList<>();
        Census.forEachItem(remains.replay(ClusterMap.Kind.HOME, group).service(), item -> {
            if (item instanceof HomeItem.Name name) {
                names.put(name.agent(), name);
            } else if (item instanceof HomeItem.Denied || item instanceof HomeItem.Floor) {
                items.add(item);
            }
        });
        for (String agent : namesByHome.getOrDefault(group, List.of())) {
            HomeItem.Name known =
                    names.getOrDefault(agent, new HomeItem.Name(agent, new Location("", 0, 0), "", 0, null));
            Census.Whereabouts copy = census.agents().get(agent);
            if (!known.retired()) {
                names.put(
                        agent,
                        copy == null
                                ? new HomeItem.Name(agent, known.location(), known.creator(), known.token(), List.of())
                                : new HomeItem.Name(agent, copy.location(), known.creator(), known.token(), null));
            }
        }
        items.addAll(names.values());
        return new Chunks<>(HomeItem.class, CHUNK_BYTES, items.iterator());
    }
}
