package dev.hopmail.core.restore;

import dev.hopmail.client.Location;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.DepotRewrite;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.Service;
import dev.hopmail.core.home.HomeItem;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.parcel.Outbound;
import dev.hopmail.core.parcel.Parcel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Makes the snapshots with which depots and homes start a new era. At most two groups' states are in memory at a time. */
final class Rewrite {
    private static final int CHUNK_BYTES = 1_800 << 10;

    private final Remains remains;
    private final Census census;
    private final long leastEpoch;
    private final long micros;
    private final long era;
    private final Map<Integer, List<Census.Shipment>> parcels = new HashMap<>();
    private final Map<Integer, List<String>> namesByHome = new HashMap<>();
    private final Map<Integer, Integer> foundByDepot = new HashMap<>();

    Rewrite(Remains remains, Census census, ClusterMap map, long micros) {
        this.remains = remains;
        this.census = census;
        this.leastEpoch = map.restoreStamp();
        this.micros = micros;
        this.era = map.era();
        Topology topology = new Topology(map);
        census.agents().forEach((agent, copy) -> {
            add(namesByHome, topology.homeOf(agent), agent);
            foundByDepot.merge(copy.location().depot(), 1, Integer::sum);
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
        List<Census.Shipment> shipments = parcels.getOrDefault(group, List.of());
        Map<Integer, DepotState> sources = new TreeMap<>();
        shipments.stream()
                .filter(shipment -> !shipment.whole())
                .forEach(shipment -> sources.computeIfAbsent(
                        shipment.source(), source -> replay(source).state()));
        Depot replayed = replay(group);
        DepotRewrite depot = replayed.rewrite(remains.level(), micros);
        depot.drop(agent -> {
            Census.Whereabouts newest = census.agents().get(agent);
            return newest == null
                    || newest.parcel() != null
                    || newest.location().depot() != group;
        });
        for (Census.Shipment shipment : shipments) {
            Parcel parcel = shipment.parcel();
            depot.land(parcel.cargo());
            if (!shipment.whole()) {
                Outbound source = Objects.requireNonNull(sources.get(shipment.source())).outbound;
                depot.addBacklog(parcel.cargo().name(), Objects.requireNonNull(source.backlog(parcel.id())));
            }
        }
        sources.values().forEach(DepotState::close);
        checkResidents(group, replayed.state());
        depot.keepSegments(id -> census.needs(group, id));
        census.lostMail.forEach((agent, segments) -> {
            if (replayed.state().agent(agent) != null) {
                depot.loseSegments(agent, segments);
            }
        });
        if (remains.source() == Restore.Source.SALVAGE) {
            depot.awaitNoFirstMessages();
            replayed.state().agents().forEach(this::numberAboveSavedMail);
        }
        return depot.finish(leastEpoch, CHUNK_BYTES);
    }

    private void checkResidents(int depot, DepotState state) {
        int residents = 0;
        for (Resident agent : state.agents()) {
            Census.Whereabouts newest = census.agents().get(agent.name);
            Invariant.check(
                    newest != null && newest.location().depot() == depot, "an agent is restored in one depot only");
            residents++;
        }
        Invariant.atMost("every agent that was found is restored", foundByDepot.getOrDefault(depot, 0), residents);
    }

    /** The new mail of an agent that has gone back must not pass for repeats, whatever the clocks say now. */
    private void numberAboveSavedMail(Resident agent) {
        long saved = census.lastSavedOf(agent.name);
        if (saved > agent.outbox().issued()) {
            var _ = agent.outbox().issue(saved);
        }
    }

    private Depot replay(int depot) {
        return (Depot) remains.replay(ClusterMap.Kind.DEPOT, depot).service();
    }

    /** The depots say where each agent is. A name that none has is retired, so that its mail comes back. */
    Iterator<byte[]> home(int group) {
        Map<String, HomeItem.Name> names = new TreeMap<>();
        List<HomeItem> items = new ArrayList<>();
        Service<?> home = remains.replay(ClusterMap.Kind.HOME, group).service();
        Census.forEachItem(home, item -> {
            if (item instanceof HomeItem.Name name) {
                names.put(name.agent(), name);
            } else if (item instanceof HomeItem.Denied || item instanceof HomeItem.Floor) {
                items.add(item);
            }
        });
        for (String agent : namesByHome.getOrDefault(group, List.of())) {
            HomeItem.Name known = names.getOrDefault(agent, new HomeItem.Name(agent, new Location("", 0, 0), "", 0));
            Census.Whereabouts copy = census.agents().get(agent);
            if (!known.retired()) {
                names.put(agent, copy == null ? known.retiredWith(List.of()) : known.at(copy.location()));
            } else if (copy != null && !copy.ended()) {
                // A restore undid that retirement.
                names.put(agent, new HomeItem.Name(agent, copy.location(), known.creator(), known.token()));
            }
        }
        items.addAll(names.values());
        Stream<HomeItem> history = Stream.concat(feedsOf(home), Stream.of(new HomeItem.FeedsFork(era)));
        return new Chunks<>(
                HomeItem.class,
                CHUNK_BYTES,
                Stream.concat(items.stream(), history).iterator());
    }

    /** A chunk at a time, since they need not fit the heap. */
    private static Stream<HomeItem> feedsOf(Service<?> home) {
        return StreamSupport.stream(
                        Spliterators.spliteratorUnknownSize(home.snapshot(CHUNK_BYTES), Spliterator.ORDERED), false)
                .<HomeItem>mapMulti((chunk, sink) -> Chunks.unpack(HomeItem.class, chunk, sink))
                .filter(item -> item instanceof HomeItem.FeedHead || item instanceof HomeItem.FeedRecords);
    }
}
