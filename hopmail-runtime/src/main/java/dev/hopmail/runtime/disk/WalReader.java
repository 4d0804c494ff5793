package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Reads entries back from the write-ahead log, on any thread. */
final class WalReader {
    private static final int READ_AHEAD_STEP_BYTES = 256 << 10;
    private static final int SMALL_ENTRY_BYTES = 8 << 10;

    private final Set<Long> readAlready = ConcurrentHashMap.newKeySet();
    private final Disk disk;
    private final Segments segments;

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
        List<LogEntry> entries = new ArrayList<>();
        try (FileChannel channel = FileChannel.open(segment.file())) {
            if (places.stream().mapToInt(WalPosition::bytes).average().orElseThrow() < SMALL_ENTRY_BYTES) {
                readAhead(segment, channel);
            }
            for (WalPosition place : places) {
                if (place.segment() == segment.number()) {
                    entries.add(read(segment, channel, place).entry());
                }
            }
            return entries;
        } catch (IOException e) {
            if (segments.find(segment.number()) == null) {
                return List.of();
            }
            throw e;
        }
    }

    /**
     * Groups' entries are interleaved, and those of one server mostly fall behind together. One pass over a finished
     * file is many times quicker than a wait for each small entry. Large ones are read quickly enough by themselves,
     * and they mean a busy disk, which has no time for bytes that nobody wants.
     */
    private void readAhead(Segment segment, FileChannel channel) {
        if (segment.number() < segments.newest() && readAlready.add(segment.number())) {
            readAlready.removeIf(number -> segments.find(number) == null);
            FileStorage.attempt("read ahead in " + segment.file(), () -> {
                ByteBuffer scrap = ByteBuffer.allocate(READ_AHEAD_STEP_BYTES);
                for (int read = 0; read >= 0; ) {
                    read = channel.read(scrap.clear());
                }
            });
        }
    }

    private WalRecord read(Segment segment, FileChannel channel, WalPosition place) throws IOException {
        try {
            return WalRecord.read(Disk.read(channel, place.offset(), place.bytes()), segment.salt(), false);
        } catch (DamageException cached) {
            // Read-ahead that raced with a direct write can leave older bytes in the page cache.
            try {
                return WalRecord.read(
                        disk.readUncached(segment.file(), place.offset(), place.bytes()), segment.salt(), false);
            } catch (DamageException e) {
                throw new DamageException(segment.file() + " is damaged at byte " + place.offset());
            }
        }
    }
}
