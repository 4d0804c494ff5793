package dev.hopmail.core.store;

import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.SpillDamage;
import dev.hopmail.core.node.SpillDisk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Immutable, checksummed runs of bytes on a {@link SpillDisk}. Runs are appended to segments, and a segment is deleted with its last
 * run. A run's number stays the same when {@link #tidy} moves it out of a sparse segment.
 *
 * <p>Members differ in what they have spilled and in their runs' numbers, so nothing that is replicated may depend on either.
 */
public final class SpillFile {
    /** No run. */
    public static final int NONE = 0;

    // The fields of a run, in the table.
    private static final int SEGMENT = 0;
    private static final int POSITION = 1;
    private static final int LENGTH = 2;
    private static final int CHECKSUM = 3;
    private static final int HOLDERS = 4;
    private static final int FIELDS = 5;

    private static final int RUNS_PER_PAGE = 1 << 10;
    private static final int MOST_SEGMENT_BYTES = 1 << 30;
    /** Segments grow with the file, so that a large one takes few descriptors. */
    private static final int USUAL_SEGMENTS = 32;

    private static final int TIDIED_RUNS = 4_096;
    private static final int TIDIED_BYTES = 128 << 10;

    private static final class Segment {
        final int number;
        final SpillDisk.Segment file;
        int size;
        int liveBytes;

        Segment(int number, SpillDisk.Segment file) {
            this.number = number;
            this.file = file;
        }
    }

    private final SpillDisk disk;
    private final Int2ObjectHashMap<Segment> segments = new Int2ObjectHashMap<>();
    // In pages, so that it never needs a large array and can shrink.
    private final List<int[]> table = new ArrayList<>();
    private final BitSet inUse = new BitSet();
    private final CRC32C crc = new CRC32C();
    private @Nullable Segment open;
    private int segmentsMade;
    /** No lower number is free. */
    private int firstFree = NONE + 1;

    private int nextToTidy;
    /** Written since the last {@link #tidy}, which must keep up with any rate. */
    private long untidiedBytes;

    private long liveBytes;
    private long segmentBytes;

    public SpillFile(SpillDisk disk) {
        this.disk = disk;
    }

    /** Gives a new run with one holder, or {@link #NONE} if the disk has no room. */
    public int write(byte[] bytes, int from, int length) {
        Invariant.check(length > 0, "a run is not empty");
        Segment segment = append(bytes, from, length);
        if (segment == null) {
            return NONE;
        }
        int run = inUse.nextClearBit(firstFree);
        inUse.set(run);
        firstFree = run + 1;
        if (run / RUNS_PER_PAGE == table.size()) {
            table.add(new int[RUNS_PER_PAGE * FIELDS]);
        }
        set(run, LENGTH, length);
        set(run, CHECKSUM, checksum(bytes, from, length));
        set(run, HOLDERS, 1);
        placeAtEnd(run, segment);
        untidiedBytes += length;
        if (untidiedBytes >= TIDIED_BYTES) {
            tidy();
        }
        return run;
    }

    private @Nullable Segment append(byte[] bytes, int from, int length) {
        long full = Math.clamp(liveBytes / USUAL_SEGMENTS, disk.sizes().segmentBytes(), MOST_SEGMENT_BYTES);
        Segment segment = open != null && open.size < full ? open : create();
        if (segment == null) {
            return null;
        }
        if (!segment.file.write(segment.size, bytes, from, length)) {
            release(segment, 0);
            return null;
        }
        segment.size += length;
        segment.liveBytes += length;
        segmentBytes += length;
        liveBytes += length;
        return segment;
    }

    private @Nullable Segment create() {
        SpillDisk.Segment file = disk.create();
        if (file == null) {
            return null;
        }
        Segment segment = new Segment(++segmentsMade, file);
        segments.put(segment.number, segment);
        open = segment;
        return segment;
    }

    private void placeAtEnd(int run, Segment segment) {
        set(run, SEGMENT, segment.number);
        set(run, POSITION, segment.size - length(run));
    }

    /** Waits for the disk, so that timing never changes a result. Throws {@link SpillDamage} unless the bytes are as written. */
    public byte[] read(int run) {
        byte[] bytes = new byte[length(run)];
        if (!segment(run).file.read(get(run, POSITION), bytes)) {
            throw new SpillDamage("a run of the spill file cannot be read");
        }
        if (checksum(bytes, 0, bytes.length) != get(run, CHECKSUM)) {
            throw new SpillDamage("a run of the spill file has a wrong checksum");
        }
        return bytes;
    }

    /** Says that the run will soon be read. */
    public void readAhead(int run) {
        segment(run).file.readAhead(get(run, POSITION), length(run));
    }

    public int length(int run) {
        return get(run, LENGTH);
    }

    /** Adds a holder, which must {@link #free} it too. */
    public void pin(int run) {
        set(run, HOLDERS, get(run, HOLDERS) + 1);
    }

    /** Takes a holder away. Says whether that was the last, after which the number may be used again. */
    public boolean free(int run) {
        set(run, HOLDERS, get(run, HOLDERS) - 1);
        if (get(run, HOLDERS) > 0) {
            return false;
        }
        release(segment(run), length(run));
        inUse.clear(run);
        firstFree = Math.min(firstFree, run);
        while (table.size() > inUse.length() / RUNS_PER_PAGE + 1) {
            table.removeLast();
        }
        return true;
    }

    private void release(Segment segment, int bytes) {
        segment.liveBytes -= bytes;
        liveBytes -= bytes;
        if (segment.liveBytes == 0) {
            segments.remove(segment.number);
            segmentBytes -= segment.size;
            segment.file.delete();
            seal(segment);
        }
    }

    private void seal(Segment segment) {
        if (segment.equals(open)) {
            open = null;
        }
    }

    /**
     * Moves a few runs out of sparse segments, while over a third of the file is unused. Otherwise one old run could keep each.
     * Past half the quota a ninth is enough, since unused bytes count against that and would hold back those who drain the file.
     */
    public void tidy() {
        untidiedBytes = 0;
        int livePerUnused = disk.usedBytes() > disk.quotaBytes() / 2 ? 8 : 2;
        if (segmentBytes - liveBytes <= liveBytes / livePerUnused + disk.sizes().segmentBytes()) {
            return;
        }
        for (int seen = 0, moved = 0; seen < TIDIED_RUNS && moved < TIDIED_BYTES; seen++) {
            int run = inUse.nextSetBit(nextToTidy);
            nextToTidy = run + 1;
            if (run < 0) {
                return;
            }
            Segment from = segment(run);
            if (from.liveBytes < from.size / (livePerUnused + 1) * livePerUnused) {
                seal(from);
                Segment to = append(read(run), 0, length(run));
                if (to == null) {
                    return;
                }
                placeAtEnd(run, to);
                release(from, length(run));
                moved += length(run);
            }
        }
    }

    /** Deletes all of it. No run may be used afterwards. */
    public void close() {
        segments.values().forEach(segment -> segment.file.delete());
        segments.clear();
        table.clear();
        inUse.clear();
        open = null;
        firstFree = NONE + 1;
        liveBytes = 0;
        segmentBytes = 0;
    }

    /** The sum of its runs' lengths. */
    public long bytes() {
        return liveBytes;
    }

    /** The heap that it takes. */
    public long footprint() {
        return (long) Integer.BYTES * FIELDS * inUse.length();
    }

    /** For checks: the sum of its runs' holders. */
    public long holders() {
        return inUse.stream().mapToLong(run -> get(run, HOLDERS)).sum();
    }

    private int checksum(byte[] bytes, int from, int length) {
        crc.reset();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }

    private Segment segment(int run) {
        return Objects.requireNonNull(segments.get(get(run, SEGMENT)));
    }

    private int get(int run, int field) {
        Invariant.check(inUse.get(run), "a run is used only while it has a holder");
        return table.get(run / RUNS_PER_PAGE)[run % RUNS_PER_PAGE * FIELDS + field];
    }

    private void set(int run, int field, int value) {
        table.get(run / RUNS_PER_PAGE)[run % RUNS_PER_PAGE * FIELDS + field] = value;
    }
}
