package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A map's hosts, by name and by district. Immutable once made. The next map's index shares all of it but the shards,
 * pages and districts that changed.
 */
final class HostIndex {
    private static final int SHARDS = 256;

    static final HostIndex EMPTY = new HostIndex();

    /** The host has been as it is in every map from version {@code since} on. */
    private record Entry(Host host, int position, long since) {}

    private record Share(int hosts, int lastPosition) {}

    /** Some of the hosts, in the map's order. */
    private static final class Selection {
        static final Selection NONE = new Selection(new int[0], List.of());

        final int[] positions;
        final List<Host> hosts;
        /** Null until any thread has asked. */
        private volatile @Nullable Map<String, Share> byRegion;

        Selection(int[] positions, List<Host> hosts) {
            this.positions = positions;
            this.hosts = hosts;
        }

        @Nullable
        Share shareOf(String region) {
            Map<String, Share> shares = byRegion;
            if (shares == null) {
                shares = new HashMap<>();
                for (int i = 0; i < positions.length; i++) {
                    shares.merge(
                            hosts.get(i).region(),
                            new Share(1, positions[i]),
                            (earlier, next) -> new Share(earlier.hosts + 1, next.lastPosition));
                }
                byRegion = shares;
            }
            return shares.get(region);
        }
    }

    private final List<Map<String, Entry>> shards;
    private final Map<Integer, Selection> districts;
    private final PagedList<Host> all;
    private Selection moving = Selection.NONE;
    private int draining;
    private long digest;
    private long footprint;

    private HostIndex() {
        shards = Collections.nCopies(SHARDS, new HashMap<>());
        districts = Map.of();
        all = new PagedList<>();
    }

    /** An earlier index with those hosts added, or in the place of their namesakes, by the map of that version. */
    HostIndex(HostIndex old, List<Host> changed, long version) {
        this(old, changed, _ -> version);
    }

    /** An earlier index without those hosts. It is made afresh, since a host's term of the digest depends on its position. */
    HostIndex(HostIndex old, Set<String> removed) {
        this(
                EMPTY,
                old.all.stream().filter(host -> !removed.contains(host.name())).toList(),
                old::unchangedSince);
    }

    private HostIndex(HostIndex old, List<Host> changed, ToLongFunction<String> since) {
        shards = new ArrayList<>(old.shards);
        districts = new HashMap<>(old.districts);
        all = new PagedList<>(old.all);
        draining = old.draining;
        digest = old.digest;
        footprint = old.footprint;
        BitSet copied = new BitSet(SHARDS);
        Map<Integer, List<Host>> touched = new HashMap<>();
        for (Host host : changed) {
            int shard = shardOf(host.name());
            if (!copied.get(shard)) {
                copied.set(shard);
                shards.set(shard, new HashMap<>(shards.get(shard)));
            }
            Host replaced = put(host, since.applyAsLong(host.name()));
            if (replaced != null) {
                touched.computeIfAbsent(replaced.depot(), _ -> new ArrayList<>())
                        .add(host);
            }
            touched.computeIfAbsent(host.depot(), _ -> new ArrayList<>()).add(host);
        }
        touched.forEach((depot, hosts) -> districts.put(
                depot, current(districts.getOrDefault(depot, Selection.NONE), hosts, host -> host.depot() == depot)));
        moving = current(old.moving, changed, host -> host.move() != null);
    }

    private @Nullable Host put(Host host, long version) {
        Entry old = entry(host.name());
        int position = old == null ? all.size() : old.position();
        if (old == null) {
            all.append(host);
        } else {
            all.replace(position, host);
            count(old.host(), position, -1);
        }
        count(host, position, 1);
        shards.get(shardOf(host.name())).put(host.name(), new Entry(host, position, version));
        return old == null ? null : old.host();
    }

    private void count(Host host, int position, int sign) {
        draining += host.draining() ? sign : 0;
        footprint += sign * (Footprint.NAME + 2L * Footprint.ofTexts(host.name(), host.region(), host.machine()));
        digest += sign * Digests.of(host, position);
    }

    /** An earlier selection, with those of the changed hosts that belong as they now are. */
    private Selection current(Selection before, List<Host> changed, Predicate<Host> belongs) {
        int[] touched = changed.stream()
                .mapToInt(host -> Objects.requireNonNull(entry(host.name())).position())
                .sorted()
                .distinct()
                .toArray();
        int[] positions = IntStream.concat(
                        Arrays.stream(before.positions).filter(position -> Arrays.binarySearch(touched, position) < 0),
                        Arrays.stream(touched).filter(position -> belongs.test(all.get(position))))
                .sorted()
                .toArray();
        return new Selection(
                positions, Arrays.stream(positions).mapToObj(all::get).toList());
    }

    /** By other bits than a shard's own table goes by. */
    private static int shardOf(String name) {
        return (name.hashCode() * 0x9E3779B9) >>> 24;
    }

    private @Nullable Entry entry(String name) {
        return shards.get(shardOf(name)).get(name);
    }

    @Nullable
    Host host(String name) {
        Entry entry = entry(name);
        return entry == null ? null : entry.host();
    }

    /** For a host that it has: a version from which on that has not changed. */
    long unchangedSince(String name) {
        return Objects.requireNonNull(entry(name)).since();
    }

    List<Host> all() {
        return all;
    }

    List<Host> district(int depot) {
        return districts.getOrDefault(depot, Selection.NONE).hosts;
    }

    /** As {@link Topology#districtSizes}. */
    SequencedMap<Integer, Integer> districtSizes(String region) {
        Map<Share, Integer> depots = new TreeMap<>(Comparator.comparingInt(Share::lastPosition));
        districts.forEach((depot, district) -> {
            Share share = district.shareOf(region);
            if (share != null) {
                depots.put(share, depot);
            }
        });
        SequencedMap<Integer, Integer> sizes = new LinkedHashMap<>();
        depots.forEach((share, depot) -> sizes.put(depot, share.hosts));
        return sizes;
    }

    List<Host> moving() {
        return moving.hosts;
    }

    int inService() {
        return all.size() - draining;
    }

    /** The heap that its hosts take, here and in the edits that a {@link MapHistory} keeps. */
    long footprint() {
        return footprint;
    }

    long digest() {
        return digest;
    }
}
