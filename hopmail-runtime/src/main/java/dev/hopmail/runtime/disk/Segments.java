package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The files of the write-ahead log. Overwriting a file changes no metadata, which halves the time of a sync, so old
 * files are used again. Only one thread at a time prepares and retires them, and it is not the log's writer.
 */
final class Segments {
    /** A segment whose name is durable, open for synced writes. */
    record Writable(Segment segment, FileChannel channel) {}

    private static final String SPARE = ".spare";
    private static final int FILL_STEP_BYTES = 256 << 10;

    // They stay even if no member needs them, for a follower that is only a little behind a fresh snapshot.
    private static final int NEWEST_KEPT = 4;

    private final Path folder;
    private final Disk disk;
    private final long segmentBytes;
    private final ConcurrentSkipListMap<Long, Segment> used = new ConcurrentSkipListMap<>();
    private final SpareSegments spares = new SpareSegments();

    Segments(Path folder, Disk disk, long segmentBytes, Recovery recovery) throws IOException {
        this.folder = folder;
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        recovery.used().forEach(this::add);
        Disk.list(folder).stream()
                .filter(file -> file.toString().endsWith(SPARE))
                .forEach(file -> spares.add(file, System.nanoTime()));
        for (Segment segment : recovery.unused()) {
            retire(segment);
        }
        if (!used.isEmpty()) {
            // A killed process may have left its last write readable but not yet durable.
            disk.sync(used.lastEntry().getValue().file());
        }
    }

    /** Counts a segment as part of the log, once its opening is durable. */
    void add(Segment segment) {
        used.put(segment.number(), segment);
    }

    void noteNewest() throws IOException {
        NewestSegment.note(folder, disk, newest());
    }

    @Nullable
    Segment find(long number) {
        return used.get(number);
    }

    long newest() {
        return used.isEmpty() ? 0 : used.lastKey();
    }

    /**
     * Makes the segment that follows the newest.
     *
     * @param quiet whether the log grows slowly enough that the disk has time to fill a new file with zeros first
     */
    Writable prepare(boolean quiet) throws IOException {
        Segment segment =
                Segment.in(folder, newest() + 1, ThreadLocalRandom.current().nextInt());
        Path spare = spares.take();
        try {
            if (spare != null) {
                disk.rename(spare, segment.file());
            } else {
                create(segment.file(), quiet ? segmentBytes : 0);
            }
            disk.sync(folder);
            return new Writable(segment, disk.open(segment.file(), StandardOpenOption.WRITE, StandardOpenOption.DSYNC));
        } catch (IOException e) {
            disk.delete(segment.file());
            throw e;
        }
    }

    private void create(Path file, long bytes) throws IOException {
        try (FileChannel channel = disk.create(file)) {
            if (bytes > 0) {
                ByteBuffer zeros = Disk.alignedBuffer(FILL_STEP_BYTES);
                for (long at = 0; at < bytes; at += FILL_STEP_BYTES) {
                    disk.write(channel, zeros.clear().limit((int) Math.min(FILL_STEP_BYTES, bytes - at)), at);
                }
                disk.sync(channel);
            }
        }
    }

    /** Retires unneeded segments in any order, so that a stalled group holds on to its own and no others. */
    void reclaim(boolean shortOfRoom, LongPredicate needed) throws IOException {
        for (Segment segment : List.copyOf(
                used.headMap(newest() - (shortOfRoom ? 1 : NEWEST_KEPT), true).values())) {
            if (!needed.test(segment.number())) {
                used.remove(segment.number());
                retire(segment);
            }
        }
        for (Path spare; shortOfRoom && (spare = spares.take()) != null; ) {
            disk.delete(spare);
        }
    }

    private void retire(Segment segment) throws IOException {
        Path spare = folder.resolve(segment.file().getFileName() + SPARE);
        disk.rename(segment.file(), spare);
        spares.add(spare, System.nanoTime());
    }

    /** Deletes at most one, since freeing many at once can stall every sync on the disk. */
    void shedSpare() throws IOException {
        Path surplus = spares.takeSurplus(used.size(), System.nanoTime());
        if (surplus != null) {
            disk.delete(surplus);
        }
    }
}
