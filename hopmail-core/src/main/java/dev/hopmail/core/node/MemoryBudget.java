package dev.hopmail.core.node;

import java.util.HashMap;
import java.util.Map;

/** The heap that a server's members may fill between them, and what each holds. Any of them may call it at any time. */
public final class MemoryBudget {
    /** Kept for what passes through: young objects, log entries, snapshots' chunks and HTTP requests. */
    private static final long WORKING_BYTES = 256 << 20;

    private static final long MOST_MAIL_CACHE_BYTES = 1 << 30;

    private final long bytes;
    private final Map<Integer, Long> byGroup = new HashMap<>();
    private final BytePool pool = new BytePool(() -> WORKING_BYTES / 2 + bytes() / 8);
    private final RoomLedger ledger = new RoomLedger();
    private long used;

    public MemoryBudget(long bytes) {
        this.bytes = bytes;
    }

    public static MemoryBudget ofHeap(long heapBytes) {
        return new MemoryBudget(Math.max(heapBytes / 4, (heapBytes - WORKING_BYTES) / 100 * 85));
    }

    public long bytes() {
        return bytes;
    }

    /** The heap that a server with that budget keeps, beyond it, for all its members' log entries. */
    public static long logBytes(long budget) {
        return Math.min(WORKING_BYTES / 4, budget / 2) + budget / 8;
    }

    /** How much mail its depots keep in the heap between them, before long queues spill. */
    public long mailCacheBytes() {
        return Math.min(bytes / 6, MOST_MAIL_CACHE_BYTES);
    }

    /** For copies in transit. A group's own windows always let one large one through, which is too many for a server with many groups. */
    public BytePool pool() {
        return pool;
    }

    public RoomLedger ledger() {
        return ledger;
    }

    public synchronized long heldBy(int group) {
        return byGroup.getOrDefault(group, 0L);
    }

    /** Notes what one group's member holds, and gives what the others hold. */
    public synchronized long report(int group, long held) {
        Long before = byGroup.put(group, held);
        used += held - (before == null ? 0 : before);
        return used - held;
    }
}
