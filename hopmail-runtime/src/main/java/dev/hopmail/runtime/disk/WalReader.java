package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.LogEntry;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reads entries back from the write-ahead log, on any thread. Most reads go past the page cache, since filling it with
 * gigabytes that are read once takes cores and disk time from the mail. See journal/takeover.md.
 */
final class WalReader {
    private static final int STEP_BYTES = 2 << 20;
    /** A request takes about as long as reading this much more would. */
    private static final int REQUEST_BYTES = 128 << 10;
    /** How many times the wanted bytes may be read, to save requests. */
    private static final int MOST_EXCESS = 4;

    private final Set<Long> readAlready = ConcurrentHashMap.newKeySet();
    // Used again, since fresh memory takes longer to touch than to fill.
    private final Queue<SegmentAllocator> idleMemory = new ConcurrentLinkedQueue<>();
    private final Disk disk;
    private final Segments segments;

    /** Entries of one segment that are read together. */
    private record Run(List<WalPosition> places) {
        long offset() {
            return places.getFirst().offset();
        }

        int bytes() {
            return (int) (places.getLast().offset() + places.getLast().bytes() - offset());
        }

        /** Each part ends within that many bytes of its start, or is one entry. */
        List<Run> split(int mostBytes) {
            List<Run> parts = new ArrayList<>();
            for (WalPosition place : places) {
                if (parts.isEmpty()
                        || place.offset() + place.bytes() - parts.getLast().offset() > mostBytes) {
                    parts.add(new Run(new ArrayList<>()));
                }
                parts.getLast().places().add(place);
            }
            return parts;
        }
    }

    WalReader(Disk disk, Segments segments) {
        this.disk = disk;
        this.segments = segments;
    }

    /** The entries at the first of those places that share a segment, or none if it has been reclaimed. */
    List<LogEntry> read(List<WalPosition> places) throws IOException {
        Segment segment =
                places.isEmpty() ? null : segments.find(places.getFirst().segment());
        if (segment == null) {
            return List.of();
        }
        Run all = new Run(places.stream()
                .takeWhile(place -> place.segment() == segment.number())
                .toList());
        long wanted = all.places().stream().mapToLong(WalPosition::bytes).sum();
        try {
            if (all.bytes() <= MOST_EXCESS * wanted) {
                return readUncached(segment, all.split(STEP_BYTES));
            }
            // As on a server with dozens of quiet groups, where each would wait for thousands of requests.
            boolean crowded = all.bytes() < (all.places().size() - 1L) * REQUEST_BYTES;
            return crowded ? readCached(segment, all.split(0)) : readUncached(segment, all.split(0));
        } catch (IOException e) {
            if (segments.find(segment.number()) == null) {
                return List.of();
            }
            throw e;
        }
    }

    private List<LogEntry> readUncached(Segment segment, List<Run> runs) throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        SegmentAllocator memory = Objects.requireNonNullElseGet(idleMemory.poll(), WalReader::memoryForAStep);
        try (FileChannel channel = disk.open(segment.file(), StandardOpenOption.READ)) {
            for (Run run : runs) {
                ByteBuffer bytes = run.bytes() > STEP_BYTES
                        ? disk.readBlocks(segment.file(), channel, run.offset(), run.bytes())
                        : disk.readBlocks(segment.file(), channel, run.offset(), run.bytes(), memory)
                                .asByteBuffer();
                decode(segment, run, bytes, entries);
            }
        } finally {
            idleMemory.add(memory);
        }
        return entries;
    }

    private static SegmentAllocator memoryForAStep() {
        return SegmentAllocator.prefixAllocator(
                Arena.ofAuto().allocate(STEP_BYTES + Disk.BLOCK_BYTES, Disk.BLOCK_BYTES));
    }

    private List<LogEntry> readCached(Segment segment, List<Run> runs) throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        try (FileChannel channel = FileChannel.open(segment.file())) {
            readAhead(segment, channel);
            for (Run run : runs) {
                decode(segment, run, Disk.read(channel, run.offset(), run.bytes()), entries);
            }
        } catch (DamageException _) {
            // Read-ahead that raced with a direct write can leave older bytes in the page cache.
            return readUncached(segment, runs);
        }
        return entries;
    }

    /** The groups of one server mostly fall behind together, so one pass over a finished file serves them all. */
    private void readAhead(Segment segment, FileChannel channel) {
        if (segment.number() < segments.newest() && readAlready.add(segment.number())) {
            readAlready.removeIf(number -> segments.find(number) == null);
            FileStorage.attempt("read ahead in " + segment.file(), () -> {
                ByteBuffer scrap = ByteBuffer.allocate(REQUEST_BYTES);
                for (int read = 0; read >= 0; ) {
                    read = channel.read(scrap.clear());
                }
            });
        }
    }

    private static void decode(Segment segment, Run run, ByteBuffer bytes, List<LogEntry> entries)
            throws DamageException {
        for (WalPosition place : run.places()) {
            ByteBuffer record = bytes.slice((int) (place.offset() - run.offset()), place.bytes());
            try {
                entries.add(WalRecord.read(record, segment.salt(), false).entry());
            } catch (DamageException e) {
                throw new DamageException(segment.file() + " is damaged at byte " + place.offset());
            }
        }
    }
}
