package dev.hopmail.runtime.disk;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The log's old files, which wait to be overwritten. A busy log sheds most of its length at each round of snapshots, and
 * needs it again within seconds. Deleting a file can stall every sync on the disk, so one is given up only once the log
 * has done without it for a while. See journal/speed-0.7.0.md.
 */
final class SpareSegments {
    static final int ALWAYS_KEPT = 8;
    static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(45);

    private record Spare(Path file, long sinceNanos) {}

    // The newest is reused first, so that those which the log does not need grow old.
    private final ArrayDeque<Spare> oldestFirst = new ArrayDeque<>();

    void add(Path file, long now) {
        oldestFirst.add(new Spare(file, now));
    }

    @Nullable
    Path take() {
        Spare newest = oldestFirst.pollLast();
        return newest == null ? null : newest.file();
    }

    /** One that may be deleted, beside a log of that many segments. */
    @Nullable
    Path takeSurplus(int usedSegments, long now) {
        boolean surplus = oldestFirst.size() > Math.max(ALWAYS_KEPT, usedSegments)
                && now - oldestFirst.getFirst().sinceNanos() >= IDLE_NANOS;
        return surplus ? oldestFirst.removeFirst().file() : null;
    }
}
