package dev.hopmail.runtime.disk;

import dev.hopmail.core.node.Env;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that gathers what all of a server's members have written, and makes it durable with one synced write. */
final class WalWriter {
    private sealed interface Task {}

    private record Write(WalRecord record, @Nullable EntryIndex index) implements Task {}

    private record Sync(Runnable durable) implements Task {}

    private record Move(LogMove move) implements Task {}

    private static final Logger LOG = LoggerFactory.getLogger(WalWriter.class);

    // A sync takes all that waits, or slow syncs would cap the log's throughput as well.
    private static final int MAX_BATCH_BYTES = 64 << 20;
    private static final int USUAL_BATCH_BYTES = 2 << 20;

    private static final Duration RETRY = Duration.ofMillis(100);

    private static final double QUIET_BYTES_PER_SECOND = 50e6;

    private final Disk disk;
    private final Segments segments;
    private final Executor housekeeper;
    private final long segmentBytes;
    private final Thread thread;
    private final Runnable wake;

    // Bounded by the members: each has a window, and stops writing during a fault.
    private final ConcurrentLinkedQueue<Task> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean preparing = new AtomicBoolean();
    private volatile Segments.@Nullable Writable prepared;
    private volatile String prepareFailure = "";
    private volatile String fault = "";
    private final AtomicLong snapshotAllowance = new AtomicLong();
    private final DiskLoad load = new DiskLoad(System.nanoTime());
    private volatile boolean closing;

    // The rest is the thread's own.
    private final Map<Integer, Statement> statements = new TreeMap<>();
    private final List<Task> tasks = new ArrayList<>();
    private final List<WalRecord> records = new ArrayList<>();
    private ByteBuffer buffer = Disk.alignedBuffer(USUAL_BATCH_BYTES);
    private Segments.@Nullable Writable active;
    private @Nullable LogMove moving;
    private long end;
    private long openedAtNanos;

    WalWriter(Disk disk, Segments segments, Executor housekeeper, long segmentBytes, Recovery recovery) {
        this.disk = disk;
        this.segments = segments;
        this.housekeeper = housekeeper;
        this.segmentBytes = segmentBytes;
        recovery.holdings().forEach((group, holding) -> statements.put(group, holding.statement()));
        end = recovery.end();
        thread = Thread.ofPlatform().name("wal-writer").daemon().unstarted(this::run);
        wake = () -> LockSupport.unpark(thread);
    }

    void start() {
        prepareNext(false);
        thread.start();
    }

    /** Queues a record. If it is an entry, the index learns its place once it is durable. */
    void write(WalRecord record, @Nullable EntryIndex index) {
        queue.add(new Write(record, index));
    }

    void move(LogMove move) {
        queue.add(new Move(move));
    }

    /** Runs the callback on the writer's thread once all that was queued before it is durable. */
    void sync(Runnable durable) {
        queue.add(new Sync(durable));
        wake.run();
    }

    /** The same from a member's thread, all of whose members then share one write. */
    void sync(Runnable durable, Env member) {
        queue.add(new Sync(durable));
        member.afterBursts(wake);
    }

    /** As {@code Storage.syncSoon}. */
    void syncSoon(Runnable durable, Env member) {
        queue.add(new Sync(durable));
        member.schedule(member.tickNanos() / 4, () -> {
            if (!queue.isEmpty()) {
                member.afterBursts(wake);
            }
        });
    }

    /** As {@link DiskLoad#busy}. */
    boolean busy() {
        return load.busy(System.nanoTime());
    }

    String fault() {
        return fault;
    }

    /** The bytes that snapshots may write, in all: a share of the log's, and less of it while the log is behind. */
    long snapshotAllowance() {
        return snapshotAllowance.get();
    }

    private void run() {
        try {
            while (!closing || !queue.isEmpty()) {
                int bytes = gather();
                if (tasks.isEmpty() && queue.isEmpty()) {
                    LockSupport.park();
                } else if (!commit(bytes)) {
                    return;
                }
            }
        } catch (RuntimeException | Error e) {
            fault = "the log's writer failed, so this server must be restarted: " + e;
            throw e;
        }
    }

    private int gather() {
        tasks.clear();
        moving = null;
        int bytes = 0;
        for (Task task; bytes < MAX_BATCH_BYTES && (task = queue.peek()) != null; ) {
            if (task instanceof Move(LogMove move)) {
                // It has a batch to itself, once all that was queued before it has been written.
                return tasks.isEmpty() ? gather(move) : bytes;
            }
            tasks.add(queue.remove());
            bytes += task instanceof Write write ? write.record().bytes() : 0;
        }
        return bytes;
    }

    private int gather(LogMove move) {
        queue.remove();
        try {
            List<WalRecord> moved = move.records();
            moved.forEach(record -> tasks.add(new Write(record, null)));
            moving = move;
            return moved.stream().mapToInt(WalRecord::bytes).sum();
        } catch (IOException e) {
            LOG.warn("Cannot move old entries: {}", e.toString());
            return 0;
        }
    }

    /**
     * A failed sync may have dropped the data, and syncing again could then succeed falsely. So each try writes the whole
     * batch again from memory.
     *
     * @return false if it was closed first
     */
    private boolean commit(int bytes) {
        while (bytes > 0) {
            try {
                writeBatch(bytes);
                break;
            } catch (IOException e) {
                if (fault.isEmpty()) {
                    LOG.error("Cannot write the log; this server's members wait until it can: {}", e.getMessage());
                }
                fault = "cannot write the log: " + e.getMessage();
                if (closing) {
                    return false;
                }
                pause();
            }
        }
        if (!fault.isEmpty()) {
            LOG.info("The log can be written again");
            fault = "";
        }
        for (Task task : tasks) {
            if (task instanceof Sync sync) {
                sync.durable().run();
            }
        }
        return true;
    }

    private static void pause() {
        long start = System.nanoTime();
        while (System.nanoTime() - start < RETRY.toNanos()) {
            LockSupport.parkNanos(RETRY.toNanos());
        }
    }

    private void writeBatch(int bytes) throws IOException {
        Segments.Writable target = target(bytes);
        boolean opening = !target.equals(active);
        long offset = opening ? 0 : end;
        records.clear();
        if (opening) {
            records.add(WalRecord.opening(end, statements.keySet()));
        }
        // Each segment repeats them, so that none is kept for their sake. A member that finds damage writes its own,
        // and
        // the others' then show whether that damage has cost them anything.
        if (opening || hasStatement()) {
            statements.forEach((group, statement) -> records.add(statement.record(group)));
        }
        int preamble = WalBatch.HEADER_BYTES;
        for (WalRecord record : records) {
            preamble += record.bytes();
        }
        for (Task task : tasks) {
            if (task instanceof Write write) {
                records.add(write.record());
            }
        }
        int needed = preamble + bytes + WalBatch.STOP_BYTES;
        if (needed > buffer.capacity()) {
            buffer = Disk.alignedBuffer(Math.max(needed, Math.min(2 * buffer.capacity(), MAX_BATCH_BYTES)));
        }
        WalBatch.write(buffer, records, target.segment().salt(), offset);
        long start = System.nanoTime();
        disk.writeSynced(target.channel(), buffer, offset);
        load.writeTook(System.nanoTime() - start);
        end = offset + buffer.limit() - WalBatch.STOP_BYTES;
        snapshotAllowance.addAndGet((end - offset) / (bytes < USUAL_BATCH_BYTES ? 1 : 2) / DiskTuning.LOG_TO_SNAPSHOT);
        if (moving == null) {
            noteWritten(target.segment(), offset + preamble);
        }
        if (opening) {
            activate(target);
        }
        if (moving != null) {
            moving.written(target.segment(), offset + preamble);
        }
        if (end > segmentBytes / 4) {
            long now = System.nanoTime();
            // A log that a saturated disk holds back only seems quiet.
            prepareNext(!load.saturated(now) && end < QUIET_BYTES_PER_SECOND * (now - openedAtNanos) / 1e9);
        }
    }

    private boolean hasStatement() {
        for (Task task : tasks) {
            if (task instanceof Write write && write.record().kind() == WalRecord.Kind.BALLOT) {
                return true;
            }
        }
        return false;
    }

    /** A full segment grows rather than make anyone wait for the next. */
    private Segments.Writable target(int bytes) throws IOException {
        Segments.Writable next = prepared;
        if (active != null) {
            return next != null && end + bytes + Disk.BLOCK_BYTES + WalBatch.STOP_BYTES > segmentBytes ? next : active;
        }
        prepareNext(false);
        while (preparing.get() && prepared == null) {
            LockSupport.parkNanos(100_000);
        }
        next = prepared;
        if (next == null) {
            throw new IOException(prepareFailure);
        }
        return next;
    }

    private void noteWritten(Segment segment, long offset) {
        for (Task task : tasks) {
            if (task instanceof Write(WalRecord record, EntryIndex index)) {
                switch (record.kind()) {
                    case BALLOT -> statements.put(record.group(), Objects.requireNonNull(Statement.in(record)));
                    case DROP -> statements.remove(record.group());
                    case ENTRY, ROLL, OPENING ->
                        statements.put(
                                record.group(),
                                statements
                                        .getOrDefault(record.group(), Statement.NONE)
                                        .endingWith(record));
                }
                if (index != null) {
                    index.add(record.index(), new WalPosition(segment.number(), offset, record.bytes()));
                }
                offset += record.bytes();
            }
        }
    }

    private void activate(Segments.Writable next) {
        boolean filled = active != null;
        close(active);
        active = next;
        long now = System.nanoTime();
        if (filled) {
            load.filled(segmentBytes, now - openedAtNanos, now);
        }
        openedAtNanos = now;
        segments.add(next.segment());
        housekeeper.execute(() -> FileStorage.attempt("note the newest log file", segments::noteNewest));
        prepared = null;
        preparing.set(false);
    }

    private void prepareNext(boolean quiet) {
        if (preparing.compareAndSet(false, true)) {
            housekeeper.execute(() -> {
                try {
                    prepared = segments.prepare(quiet);
                } catch (IOException e) {
                    prepareFailure = Objects.requireNonNullElse(e.getMessage(), e.toString());
                    pause();
                    preparing.set(false);
                }
                FileStorage.attempt("delete a spare log file", segments::shedSpare);
            });
        }
    }

    /** Writes what is queued, if the disk allows, and ends the thread. */
    void stop() throws InterruptedException {
        closing = true;
        LockSupport.unpark(thread);
        thread.join();
    }

    /** After {@link #stop}, and once the housekeeper has ended. */
    void closeFiles() {
        close(active);
        close(prepared);
    }

    private static void close(Segments.@Nullable Writable writable) {
        if (writable != null) {
            try {
                writable.channel().close();
            } catch (IOException e) {
                LOG.warn(
                        "Cannot close {}, whose writes were all synced",
                        writable.segment().file(),
                        e);
            }
        }
    }
}
