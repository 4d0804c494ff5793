package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map's hosts, by name and by district. Immutable once made. The next map's index shares all of it but the shards and
 * districts that changed, and one array of references.
 */
final class HostIndex {
    private static final int SHARDS = 256;

    static final HostIndex EMPTY = new HostIndex();

    /** The host has been as it is in every map from version {@code since} on. */
    private record Entry(Host host, int position, long since) {}

    private final List<Map<String, Entry>> shards;
    private final Map<Integer, List<Host>> districts;
    private final List<Host> all;
    private List<Host> moving = List.of();
    private int draining;
    private long digest;
    private long footprint;

    private HostIndex() {
        shards = Collections.nCopies(SHARDS, new HashMap<>());
        districts = Map.of();
        all = List.of();
    }

    /** An earlier index with those hosts added, or in the place of their namesakes, by the map of that version. */
    HostIndex(HostIndex old, List<Host> changed, long version) {
        shards = new ArrayList<>(old.shards);
        districts = new HashMap<>(old.districts);
        all = new ArrayList<>(old.all);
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
            Host replaced = put(host, version);
            if (replaced != null) {
                touched.computeIfAbsent(replaced.depot(), _ -> new ArrayList<>());
            }
            touched.computeIfAbsent(host.depot(), _ -> new ArrayList<>()).add(host);
        }
        touched.forEach((depot, hosts) ->
                districts.put(depot, current(district(depot), hosts, host -> host.depot() == depot)));
        moving = current(old.moving, changed, host -> host.move() != null);
    }

    private @Nullable Host put(Host host, long version) {
        Entry old = entry(host.name());
        int position = old == null ? all.size() : old.position();
        if (old == null) {
            all.add(host);
        } else {
            all.set(position, host);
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

    /** Those of two lists that belong as they now are, in the map's order. */
    private List<Host> current(List<Host> before, List<Host> changed, Predicate<Host> belongs) {
        return Stream.concat(before.stream(), changed.stream())
                .map(host -> Objects.requireNonNull(entry(host.name())))
                .filter(entry -> belongs.test(entry.host()))
                .mapToInt(Entry::position)
                .sorted()
                .distinct()
                .mapToObj(all::get)
                .toList();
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
        return Collections.unmodifiableList(all);
    }

    List<Host> district(int depot) {
        return districts.getOrDefault(depot, List.of());
    }

    List<Host> moving() {
        return moving;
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
