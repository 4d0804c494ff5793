package dev.hopmail.core.route;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** The depot that each agent was last known at, by 32 bits of its {@link Hints#key}. Two names that share those cost a detour. */
public final class AddressTable {
    public static final int NOWHERE = 0;

    /** So that no growth takes long. */
    private static final int SHARD_BITS = 6;

    private static final int SLOT_BYTES = 2 * Integer.BYTES;
    private static final float LOAD_FACTOR = 0.75f;
    // Under a link's fragment.
    private static final int PIECE_BYTES = 16_000;
    private static final int RUN_BYTES = 2 * Integer.BYTES;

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

    /** Its entries in pieces, for {@link #merge}. A shard is read when its first piece is pulled. */
    public Iterator<byte[]> pieces() {
        return Arrays.stream(shards).flatMap(shard -> piecesOf(shard).stream()).iterator();
    }

    /**
     * A piece has runs of a depot, a count and that many keys. In a shard's own order the keys would need half as many bytes
     * again, and would pile up in one part of a map that is still growing.
     */
    private static List<byte[]> piecesOf(Int2IntHashMap shard) {
        Int2ObjectHashMap<IntArrayList> byDepot = new Int2ObjectHashMap<>();
        shard.forEachInt((key, depot) ->
                byDepot.computeIfAbsent(depot, (int _) -> new IntArrayList()).addInt(key));
        List<byte[]> pieces = new ArrayList<>();
        ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
        byDepot.forEachInt((depot, keys) -> {
            for (int next = 0; next < keys.size(); ) {
                if (piece.remaining() <= RUN_BYTES) {
                    pieces.add(take(piece));
                }
                int count = Math.min(keys.size() - next, (piece.remaining() - RUN_BYTES) / Integer.BYTES);
                piece.putInt(depot).putInt(count);
                for (int end = next + count; next < end; next++) {
                    piece.putInt(keys.getInt(next));
                }
            }
        });
        if (piece.position() > 0) {
            pieces.add(take(piece));
        }
        return pieces;
    }

    private static byte[] take(ByteBuffer piece) {
        byte[] bytes = new byte[piece.position()];
        piece.flip().get(bytes).clear();
        return bytes;
    }

    public void merge(byte[] piece) {
        for (ByteBuffer in = ByteBuffer.wrap(piece); in.remaining() >= RUN_BYTES; ) {
            int depot = in.getInt();
            for (int left = in.getInt(); left > 0 && depot != NOWHERE && in.remaining() >= Integer.BYTES; left--) {
                put(in.getInt(), depot);
            }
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
