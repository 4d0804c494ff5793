package dev.hopmail.core.home;

import dev.hopmail.client.Location;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every name that a home has given out, and every creation that it has refused. Only living agents' names are in the heap. */
final class Names {
    private static final int SHARD_BITS = 8;

    /** In shards, so that neither growing nor a snapshot has to copy all at once. */
    private final List<Map<String, HomeItem.Name>> living = new ArrayList<>();
    /** The shards that a snapshot may be reading, which are copied before they change. */
    private final BitSet shared = new BitSet();

    private final Tombstones tombstones;
    private long livingCount;
    private long livingFootprint;

    Names(SpillDisk disk) {
        tombstones = new Tombstones(disk);
        clear();
    }

    private static int shardOf(String agent) {
        return (agent.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - SHARD_BITS);
    }

    HomeItem.@Nullable Name get(String agent) {
        HomeItem.Name name = living.get(shardOf(agent)).get(agent);
        return name != null ? name : tombstones.retired(agent);
    }

    /** As {@link Tombstones#lastLanes}. Only a snapshot is sure to have them in the name itself. */
    Stream<LastLane> lastLanes(HomeItem.Name retired, String key) {
        return tombstones.lastLanes(retired, key);
    }

    boolean isTaken(String agent) {
        return get(agent) != null;
    }

    /** Never for a name that has retired before. */
    void put(HomeItem.Name name) {
        Map<String, HomeItem.Name> shard = edit(shardOf(name.agent()));
        if (name.retired()) {
            tombstones.add(name);
            count(shard.remove(name.agent()), -1);
        } else {
            count(shard.put(name.agent(), sharingHost(name)), -1);
            count(name, 1);
        }
    }

    private Map<String, HomeItem.Name> edit(int shard) {
        if (shared.get(shard)) {
            shared.clear(shard);
            living.set(shard, new HashMap<>(living.get(shard)));
        }
        return living.get(shard);
    }

    private static HomeItem.Name sharingHost(HomeItem.Name name) {
        Location at = name.location();
        Location shared = new Location(at.host().intern(), at.depot(), at.incarnation());
        return name.at(shared);
    }

    private void count(HomeItem.@Nullable Name name, int sign) {
        if (name != null) {
            livingCount += sign;
            livingFootprint += (long) sign
                    * (Footprint.HOME_NAME + Footprint.ofChars(name.agent()) + Footprint.ofChars(name.creator()));
        }
    }

    boolean isDenied(HomeItem.Denied creation) {
        return tombstones.has(creation);
    }

    void deny(HomeItem.Denied creation) {
        if (!isDenied(creation)) {
            tombstones.add(creation);
        }
    }

    /** All of it as it is now, and then the other items. It ends any earlier snapshot. */
    Iterator<HomeItem> snapshot(List<Iterator<? extends HomeItem>> others) {
        shared.set(0, living.size());
        ArrayDeque<Iterator<? extends HomeItem>> parts = new ArrayDeque<>();
        living.forEach(shard -> parts.add(shard.values().iterator()));
        parts.add(tombstones.snapshot());
        parts.addAll(others);
        // Not flatMap, whose iterator holds a whole part in memory.
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                while (!parts.isEmpty() && !parts.getFirst().hasNext()) {
                    parts.remove();
                }
                return !parts.isEmpty();
            }

            @Override
            public HomeItem next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return parts.getFirst().next();
            }
        };
    }

    void clear() {
        living.clear();
        living.addAll(Collections.nCopies(1 << SHARD_BITS, Map.of()));
        shared.set(0, living.size());
        livingCount = 0;
        livingFootprint = 0;
        tombstones.clear();
    }

    void tidy() {
        tombstones.tidy();
    }

    /** Living and retired. */
    long size() {
        return livingCount + tombstones.names();
    }

    long footprint() {
        return livingFootprint + tombstones.footprint();
    }

    long spilledBytes() {
        return tombstones.spilledBytes();
    }
}
