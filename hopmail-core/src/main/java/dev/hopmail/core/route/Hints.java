package dev.hopmail.core.route;

import dev.hopmail.core.store.Name;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of where agents were lately, in one flat array. An entry lasts one to two periods unless it is
 * confirmed again. Names are known only by a 64-bit hash, which is enough, since a wrong hint costs only legs.
 */
public final class Hints {
    // A bucket is one cache line: four entries, each a hash and then incarnation (40 bits), depot (16), period (8).
    private static final int BUCKET_LONGS = 8;
    private static final int MAX_LONGS = 1 << 24;
    // Under a link's fragment.
    private static final int PIECE_LONGS = 2_000;

    private static final int FRESH_AGE = 1;
    private static final int KEPT_AGE = 2;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final long periodNanos;
    private long[] table = new long[32 * BUCKET_LONGS];
    private long mostLongs = MAX_LONGS / 4;
    private int evictions;
    private long agedAt;
    private int period;

    public Hints(long periodNanos, long now) {
        this.periodNanos = periodNanos;
        this.agedAt = now;
    }

    /** What it knows a name by. The upper half, which picks the bucket, comes from {@link Name#hash} alone, so that {@link #peek} needs no more. */
    public static long key(Name agent) {
        byte[] bytes = agent.array();
        long hash = 0;
        for (int at = agent.from(); at < agent.end(); at++) {
            hash = (Long.rotateLeft(hash, 23) + bytes[at]) * MIXER;
        }
        return upperHalf(agent.hash()) | hash >>> 32;
    }

    private static long upperHalf(int hashCode) {
        return (hashCode * MIXER) >>> 32 << 32;
    }

    /** Brings the bucket of the name with that hash into the cache. The result means nothing. */
    public long peek(int nameHash) {
        int bucket = bucket(upperHalf(nameHash));
        return table[bucket] + table[bucket + BUCKET_LONGS - 1];
    }

    private int bucket(long hash) {
        return (int) (hash >>> 36) & (table.length - BUCKET_LONGS);
    }

    /** In periods. */
    private int age(long entry) {
        return entry == 0 ? Integer.MAX_VALUE : (int) (period - entry) & 0xFF;
    }

    public @Nullable Place get(String agent) {
        return get(key(Name.of(agent)));
    }

    public @Nullable Place get(long key) {
        return get(key, FRESH_AGE);
    }

    /** Whether it has a hint that learning it again would not prolong. */
    public boolean isRenewed(long key) {
        return find(key, 0) != 0;
    }

    /** Also gives a hint that has just lapsed, for what is in no hurry. */
    public @Nullable Place getEvenIfLapsed(Name agent) {
        return get(key(agent), KEPT_AGE);
    }

    private @Nullable Place get(long key, int mostAge) {
        long entry = find(key, mostAge);
        return entry == 0 ? null : new Place((int) (entry >>> 8) & 0xFFFF, entry >>> 24);
    }

    private long find(long key, int mostAge) {
        for (int i = bucket(key), end = i + BUCKET_LONGS; i < end; i += 2) {
            if (table[i] == key && age(table[i + 1]) <= mostAge) {
                return table[i + 1];
            }
        }
        return 0;
    }

    public void learn(String agent, int depot, long incarnation) {
        learn(key(Name.of(agent)), depot, incarnation);
    }

    public void learn(long key, int depot, long incarnation) {
        if (incarnation != 0) {
            store(key, incarnation << 24 | (long) (depot & 0xFFFF) << 8 | (period & 0xFF));
        }
        growIfCrowded();
    }

    /** Its entries, a few hundred at a time, for {@link #merge}. Those learnt meanwhile may be left out. */
    public Iterator<byte[]> pieces() {
        long[] source = table;
        return IntStream.range(0, Math.ceilDiv(source.length, PIECE_LONGS))
                .mapToObj(number -> piece(source, number * PIECE_LONGS))
                .iterator();
    }

    /** An entry travels with its age in place of its period, since each cache counts its own. */
    private byte[] piece(long[] source, int from) {
        ByteBuffer piece = ByteBuffer.allocate(PIECE_LONGS * Long.BYTES);
        for (int i = from; i < Math.min(source.length, from + PIECE_LONGS); i += 2) {
            if (age(source[i + 1]) <= FRESH_AGE) {
                piece.putLong(source[i]).putLong(mirrored(source[i + 1]));
            }
        }
        return Arrays.copyOf(piece.array(), piece.position());
    }

    private long mirrored(long entry) {
        return (entry & ~0xFFL) | ((period - entry) & 0xFF);
    }

    public void merge(byte[] piece) {
        for (ByteBuffer in = ByteBuffer.wrap(piece); in.remaining() >= 2 * Long.BYTES; ) {
            store(in.getLong(), mirrored(in.getLong()));
            growIfCrowded();
        }
    }

    /**
     * Sets how far it may grow from now on. Hints lie in the part of the heap that a server's budget leaves over. Each depot's may
     * take a 64th as much as the budget, and all of them an eighth.
     */
    public void growWithin(long budgetBytes, int depots) {
        long mostBytes = budgetBytes / Math.max(64, 8L * depots);
        mostLongs = Math.min(MAX_LONGS, mostBytes / Long.BYTES);
    }

    private void growIfCrowded() {
        if (evictions > table.length / 256 && 2L * table.length <= mostLongs) {
            long[] old = table;
            table = new long[2 * old.length];
            for (int i = 0; i < old.length; i += 2) {
                if (age(old[i + 1]) <= KEPT_AGE) {
                    store(old[i], old[i + 1]);
                }
            }
            evictions = 0;
        }
    }

    private void store(long hash, long entry) {
        int first = bucket(hash);
        int target = first;
        for (int i = first; i < first + BUCKET_LONGS; i += 2) {
            if (table[i] == hash) {
                boolean better = age(table[i + 1]) > FRESH_AGE || entry >>> 24 >= table[i + 1] >>> 24;
                table[i + 1] = better ? entry : table[i + 1];
                return;
            }
            target = age(table[i + 1]) > age(table[target + 1]) ? i : target;
        }
        if (age(table[target + 1]) <= KEPT_AGE) {
            evictions++;
        }
        // Among equals, in turn, or five busy names would keep evicting the same two.
        if (age(table[target + 1]) == 0) {
            target = first + 2 * (evictions & 3);
        }
        table[target] = hash;
        table[target + 1] = entry;
    }

    public void tick(long now) {
        if (now - agedAt > periodNanos) {
            period += now - agedAt > 2 * periodNanos ? 2 : 1;
            agedAt = now;
        }
    }
}
