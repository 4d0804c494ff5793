package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;

/**
 * Scans every segment at a start. It reads past the page cache, which outlives a killed process: older bytes there
 * would pass for a torn tail.
 */
final class WalScanner {
    // More would only lengthen the queue for anything else that syncs on this disk.
    private static final int SCANS_AT_ONCE = 3;

    private final Disk disk;
    private final Arena arena;
    private final long bufferBytes;

    // Used again, since fresh memory takes longer to touch than a segment takes to read.
    private final Queue<MemorySegment> idleBuffers = new ConcurrentLinkedQueue<>();

    private WalScanner(Disk disk, Arena arena, long bufferBytes) {
        this.disk = disk;
        this.arena = arena;
        this.bufferBytes = bufferBytes;
    }

    /** Oldest first. */
    static List<SegmentScan> scan(Path walFolder, Disk disk) throws IOException {
        List<Segment> segments = Disk.list(walFolder).stream()
                .map(Segment::of)
                .filter(Objects::nonNull)
                .toList();
        long largest = 0;
        for (Segment segment : segments) {
            largest = Math.max(largest, Files.size(segment.file()));
        }
        try (Arena arena = Arena.ofShared()) {
            WalScanner scanner = new WalScanner(disk, arena, Disk.wholeBlocks(largest));
            return segments.stream()
                    .gather(Gatherers.mapConcurrent(SCANS_AT_ONCE, scanner::scan))
                    .toList();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private SegmentScan scan(Segment segment) {
        MemorySegment buffer =
                Objects.requireNonNullElseGet(idleBuffers.poll(), () -> arena.allocate(bufferBytes, Disk.BLOCK_BYTES));
        try {
            return SegmentScan.of(segment, disk.readUncached(segment.file(), SegmentAllocator.prefixAllocator(buffer)));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the log in " + segment.file() + ": " + e.getMessage(), e);
        } finally {
            idleBuffers.add(buffer);
        }
    }
}
