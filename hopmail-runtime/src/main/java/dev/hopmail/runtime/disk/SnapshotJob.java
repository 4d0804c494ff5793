package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one snapshot from a member's thread to the disk, by way of the snapshot thread, and sets its pace. */
final class SnapshotJob implements Storage.SnapshotWriter {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotJob.class);

    private static final long RETRY_NANOS = 100_000_000;

    private final FileStorage files;
    private final int group;
    private final Callbacks callbacks;
    private final boolean urgent;
    private final LongConsumer onDurable;
    private final Runnable onFailed;
    private final AtomicBoolean hasTurn;
    private final long startNanos = System.nanoTime();
    private final long startAllowance;
    private volatile boolean abandoned;
    private volatile boolean finishing;
    private volatile boolean hurried;

    // For the snapshot thread. Null once it has ended, in whatever way.
    private @Nullable SnapshotDraft draft;

    /** The two callbacks run on the member's thread; the first is told the file's size. */
    SnapshotJob(
            FileStorage files,
            int group,
            Callbacks callbacks,
            boolean urgent,
            boolean hasTurn,
            LongConsumer onDurable,
            Runnable onFailed) {
        this.files = files;
        this.group = group;
        this.callbacks = callbacks;
        this.urgent = urgent;
        this.onDurable = onDurable;
        this.onFailed = onFailed;
        this.hasTurn = new AtomicBoolean(hasTurn);
        this.startAllowance = files.writer.snapshotAllowance();
    }

    void begin(Snapshot snapshot, long expectedBytes) {
        files.snapshotThread.execute(() -> step(() -> {
            draft = files.snapshots.startDraft(group, expectedBytes);
            draft.begin(snapshot);
        }));
    }

    @Override
    public void write(List<byte[]> chunks, Runnable written) {
        whileOpen(() -> {
            SnapshotDraft open = Objects.requireNonNull(draft);
            for (byte[] chunk : chunks) {
                open.add(chunk);
            }
            tell(urgent || hurried ? 0 : nanosAhead(open.bytes()), written);
        });
    }

    @Override
    public void writeNow(byte[] chunk) {
        hurried = true;
        whileOpen(() -> Objects.requireNonNull(draft).add(chunk));
        CompletableFuture.runAsync(() -> {}, files.snapshotThread).join();
    }

    /** It keeps step with the log, so that a server's snapshots are a steady trickle rather than bursts. */
    private long nanosAhead(long bytes) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double allowed = Math.max(
                (double) (files.writer.snapshotAllowance() - startAllowance),
                seconds * DiskTuning.SNAPSHOT_BYTES_PER_SECOND);
        return (long) ((bytes - allowed) / DiskTuning.SNAPSHOT_BYTES_PER_SECOND * 1e9);
    }

    @Override
    public void finish(Runnable durable) {
        finishing = true;
        whileOpen(() -> {
            SnapshotDraft open = Objects.requireNonNull(draft);
            open.finish();
            long bytes = open.bytes();
            open.close();
            files.snapshots.promoteDraft(group);
            draft = null;
            releaseTurn();
            settle(bytes, durable);
        });
    }

    boolean finishing() {
        return finishing;
    }

    /** The previous snapshot is gone, so from here there is no failing, only waiting. */
    private void settle(long bytes, Runnable durable) {
        try {
            files.snapshots.settle(group);
            tell(0, () -> {
                onDurable.accept(bytes);
                durable.run();
            });
        } catch (IOException e) {
            tell(RETRY_NANOS, () -> files.snapshotThread.execute(() -> settle(bytes, durable)));
        }
    }

    @Override
    public void abandon() {
        abandoned = true;
        files.snapshotThread.execute(this::discard);
    }

    private void whileOpen(FileStorage.Chore chore) {
        files.snapshotThread.execute(() -> {
            if (draft != null && !abandoned) {
                step(chore);
            }
        });
    }

    private void step(FileStorage.Chore chore) {
        try {
            chore.run();
        } catch (IOException e) {
            LOG.warn("Cannot write a snapshot of group {}, and will try again: {}", group, e.getMessage());
            discard();
            finishing = false;
            tell(0, () -> {
                abandoned = true;
                onFailed.run();
            });
        }
    }

    private void discard() {
        SnapshotDraft open = draft;
        draft = null;
        releaseTurn();
        if (open != null) {
            FileStorage.attempt("delete a draft snapshot", () -> {
                open.close();
                files.snapshots.discardDraft(group);
            });
        }
    }

    private void releaseTurn() {
        if (hasTurn.getAndSet(false)) {
            files.snapshotTurns.release();
        }
    }

    private void tell(long delayNanos, Runnable callback) {
        callbacks.postAfter(delayNanos, () -> {
            if (!abandoned) {
                callback.run();
            }
        });
    }
}
