package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.store.SpillFile;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Keeps a depot's mail in the heap within its cache. A queue gets in line when it grows while it is long. Once the cache is exceeded, the
 * queue that has been in line longest spills all that it can. See journal/spill-file.md.
 */
public final class Spiller {
    private static final int LEAST_STEP_BYTES = 64 << 10;
    private static final int TICK_STEP_BYTES = 512 << 10;
    private static final int LEAST_LOADED_BYTES = 256 << 10;
    private static final int LOAD_SHARES = 512;
    private static final int VISIT_BYTES = 64;
    private static final int RETRY_BYTES = 1 << 20;
    /** A snapshot can afford to copy this much of one queue. */
    static final int HOLD_BYTES = 1 << 20;

    private static final long MOST_READ_BYTES = 64 << 20;
    private static final int TICKS_PER_SECOND = 100;
    private static final int TICKS_PER_PRUNING = 10 * TICKS_PER_SECOND;
    private static final int LEAST_PRUNED = 1_024;

    /** {@code since} is what {@link #grown} was. */
    private record Waiting(Spillable owner, long since) {}

    final SpillFile file;
    final int longBytes;
    final int runBytes;

    /** The footprint of agents' letters that are not in the arena. */
    long lettersOut;
    /** The footprint of agents' slots and replies that are spilled. */
    long lanesOut;
    /** What is yet to be spilled of runs, by each of their holders, and of the slots and replies of backlogs. */
    long heldBytes;
    /** The heap that the notes of what is spilled take. */
    long indexBytes;

    /** The footprint of the entries that mailboxes have brought back. */
    long loadedBytes;

    private final SpillDisk disk;
    private final LongSupplier mailInHeap;
    private final LinkedHashMap<Integer, Run> lastRead = new LinkedHashMap<>(16, 0.75f, true);
    private final ArrayDeque<Waiting> line = new ArrayDeque<>();
    /** How much each has grown while the disk refused mail, since it was last due to hold some. */
    private final Map<Spillable, Long> refusedGrowth = new HashMap<>();

    private final Set<Spillable> toHold = new LinkedHashSet<>();

    private Out gathered = new Out(0);
    private long readBytes;
    /** The part of {@link #heldBytes} that takes no heap, since its run has another holder, as during a snapshot. */
    private long sharedBytes;
    /** All that long queues have grown by. It is the line's clock. */
    private long grown;

    private long relievedAt;
    private long retryAt;
    private int pruneAt = LEAST_PRUNED;
    private long ticks;
    private long readAtTick;
    private boolean squeezed;
    private boolean refused;

    Spiller(SpillDisk disk, LongSupplier mailInHeap) {
        this.disk = disk;
        this.mailInHeap = mailInHeap;
        this.file = new SpillFile(disk);
        this.longBytes = disk.sizes().longBytes();
        this.runBytes = disk.sizes().runBytes();
    }

    /** A long queue has grown by that footprint. */
    void grew(Spillable owner, long footprint) {
        if (!owner.inLine) {
            owner.inLine = true;
            line.add(new Waiting(owner, grown));
        }
        grown += footprint;
        if (refused && refusedGrowth.merge(owner, footprint, Long::sum) >= HOLD_BYTES) {
            refusedGrowth.remove(owner);
            toHold.add(owner);
        }
    }

    /** A run that is not yet spilled has one more holder, or one fewer. */
    void countHolder(Run run, int sign) {
        long bytes = (long) sign * run.bytes.length;
        int others = Math.min(run.holders, run.holders + sign);
        run.holders += sign;
        heldBytes += bytes;
        sharedBytes += others > 0 ? bytes : 0;
    }

    /** Spills what is due, and at most twice what has come since the last call. The caller must hold no {@link StoredEntry}. */
    public void relieve() {
        if (grown != relievedAt) {
            spill(2 * (grown - relievedAt) + LEAST_STEP_BYTES);
        }
    }

    private void spill(long mostBytes) {
        relievedAt = grown;
        if (line.size() >= pruneAt) {
            prune();
        }
        long cacheBytes = cacheBytes();
        // However much cannot spill, a busy queue gets time to empty by itself.
        for (long enough = mailInHeap.getAsLong() - mostBytes;
                !line.isEmpty()
                        && grown >= retryAt
                        && mailInHeap.getAsLong() > Math.max(cacheBytes, enough)
                        && grown - line.element().since() >= cacheBytes / 2;
                enough += VISIT_BYTES) {
            if (!line.element().owner().spillSome()) {
                line.remove().owner().inLine = false;
            }
        }
        refused &= mailInHeap.getAsLong() > cacheBytes;
        for (long held = 0; !toHold.isEmpty() && held < mostBytes; ) {
            Spillable owner = toHold.iterator().next();
            long before = heldBytes;
            if (!refused || !owner.holdSome()) {
                toHold.remove(owner);
            }
            held += heldBytes - before + VISIT_BYTES;
        }
    }

    /** Whether the disk refused the last run, and mail is beyond the cache. */
    public boolean refused() {
        return refused && mailInHeap.getAsLong() > cacheBytes();
    }

    private long cacheBytes() {
        return disk.sizes().cacheBytes() / (squeezed ? 4 : 1);
    }

    private void prune() {
        line.removeIf(waiting -> {
            waiting.owner().inLine = waiting.owner().maySpill();
            return !waiting.owner().inLine;
        });
        refusedGrowth.keySet().removeIf(owner -> !refused || !owner.inLine);
        pruneAt = 2 * line.size() + LEAST_PRUNED;
    }

    /** As {@link #relieve}, every 10 ms. While the heap is short, the cache gives most of itself up. */
    public void tick(boolean heapIsShort) {
        squeezed = heapIsShort;
        retryAt = ticks % TICKS_PER_SECOND == 0 ? 0 : retryAt;
        if (++ticks % TICKS_PER_PRUNING == 0) {
            gathered = new Out(0);
            prune();
        }
        if (ticks - readAtTick == TICKS_PER_SECOND) {
            lastRead.clear();
            readBytes = 0;
        }
        if (!line.isEmpty() && mailInHeap.getAsLong() > cacheBytes()) {
            // So that the line moves on though no more mail comes.
            grown += cacheBytes() / TICKS_PER_PRUNING + 1;
            spill(TICK_STEP_BYTES);
        }
        file.tidy();
    }

    /** An empty buffer in which to {@link #gather} one run. */
    Out blocks() {
        if (gathered.array().length > 2 * runBytes) {
            gathered = new Out(0);
        }
        gathered.clear();
        return gathered;
    }

    /** Copies an entry to a run, unless that is full. A large entry gets a run to itself. */
    boolean gather(StoredEntry entry, Out blocks) {
        boolean fits = blocks.size() == 0 || blocks.size() + entry.length() <= runBytes;
        if (fits) {
            entry.copyTo(blocks);
        }
        return fits;
    }

    /** As {@link SpillFile#write}. */
    int write(byte[] bytes) {
        int run = file.write(bytes, 0, bytes.length);
        refused = run == SpillFile.NONE;
        if (refused) {
            retryAt = grown + Math.max(RETRY_BYTES, bytes.length);
        }
        return run;
    }

    /** Whether more may be brought back before it is needed. */
    boolean mayLoadAhead() {
        return roomToLoad() > 0;
    }

    /**
     * How much a mailbox may bring back along with the entry that it needs. Otherwise, once more mailboxes drain than the cache
     * has runs, each entry would cost a whole run's read. The share shrinks as more of them drain, so none is left without.
     */
    long shareToLoad() {
        return roomToLoad() / LOAD_SHARES;
    }

    private long roomToLoad() {
        return Math.max(disk.sizes().cacheBytes(), LEAST_LOADED_BYTES) - loadedBytes;
    }

    boolean wasJustRead(int run) {
        return lastRead.containsKey(run);
    }

    /** Its bytes must not be changed. */
    Run read(int run) {
        readAtTick = ticks;
        Run found = lastRead.get(run);
        if (found == null) {
            long room = Math.clamp(cacheBytes() / 2, 4L * runBytes, MOST_READ_BYTES);
            while (readBytes > room) {
                readBytes -= lastRead.pollFirstEntry().getValue().bytes.length;
            }
            found = new Run(file.read(run));
            lastRead.put(run, found);
            readBytes += found.bytes.length;
        }
        return found;
    }

    void free(int run) {
        Run read = file.free(run) ? lastRead.remove(run) : null;
        readBytes -= read == null ? 0 : read.bytes.length;
    }

    /** How much of the file is in use. */
    public long spilledBytes() {
        return file.bytes();
    }

    /** The heap that it takes. */
    long footprint() {
        return heldBytes - sharedBytes + indexBytes + readBytes + file.footprint();
    }

    /** Deletes the file, when its state is given up. */
    public void close() {
        file.close();
    }
}
