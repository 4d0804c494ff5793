package dev.hopmail.core.route;

import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;

/** The depot that each agent was last known at, by 32 bits of its {@link Hints#key}. Two names that share those cost a detour. */
public final class AddressTable {
    public static final int NOWHERE = 0;

    /** So that no growth takes long. */
    private static final int SHARD_BITS = 6;

    private static final int SLOT_BYTES = 2 * Integer.BYTES;
    private static final float LOAD_FACTOR = 0.75f;

    private final Int2IntHashMap[] shards = new Int2IntHashMap[1 << SHARD_BITS];
    private final int mostInShard;
    private boolean full;

    public AddressTable(long mostBytes) {
        int slots = Integer.highestOneBit(Math.clamp(mostBytes / SLOT_BYTES / shards.length, 8, 1 << 20));
        mostInShard = (int) (slots * LOAD_FACTOR);
        Arrays.setAll(shards, _ -> new Int2IntHashMap(8, LOAD_FACTOR, NOWHERE));
    }

    private Int2IntHashMap shard(int key) {
        return shards[key >>> (Integer.SIZE - SHARD_BITS)];
    }

    public int depotOf(int key) {
        return shard(key).get(key);
    }

    public void put(int key, int depot) {
        Int2IntHashMap shard = shard(key);
        if (shard.size() < mostInShard || shard.containsKey(key)) {
            shard.put(key, depot);
        } else {
            full = true;
        }
    }

    /** Whether it has had to leave an agent out. */
    public boolean full() {
        return full;
    }

    long bytes() {
        return Arrays.stream(shards)
                .mapToLong(shard -> (long) shard.capacity() * SLOT_BYTES)
                .sum();
    }
}
