package dev.hopmail.core.log;

import dev.hopmail.core.node.Env;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Brings the state machine up to the commit index, a little at a time so that a replay starves nothing else. */
final class Applier {
    private static final int SLICES = 16;
    private static final long ASK_AGAIN_NANOS = 5_000_000;
    private static final long FULL_NANOS = 100_000_000;
    /** Copying so many takes about as long as replaying one byte of ordinary entries. */
    private static final int COPIED_PER_LOG_BYTE = 64;

    private final LocalLog log;
    private final Env env;
    private final Storage storage;
    private final StateMachine machine;
    private final String self;
    private final int stepBytes;
    private final BooleanSupplier mustWait;
    private final ReplayPace pace;
    private final Runnable onApplied;
    private final LargeStep large;

    private long applied;
    private boolean stopped;
    private @Nullable Read ahead;

    // A read or a later step is pending, and will carry on.
    private boolean busy;

    // What it must apply next is not to be had until a newer snapshot is in place.
    private boolean starved;
    // The machine holds part of a snapshot.
    private boolean restoring;

    Applier(LocalLog log, Raft.Setup setup, ReplayPace pace, BooleanSupplier mustWait, Runnable onApplied) {
        this.self = setup.self();
        this.mustWait = mustWait;
        this.log = log;
        this.pace = pace;
        this.env = setup.env();
        this.storage = setup.storage();
        this.machine = setup.machine();
        this.stepBytes = setup.tuning().frameBytes();
        this.onApplied = onApplied;
        this.large = new LargeStep(env, LargeStep.reads(machine.pool()));
    }

    long applied() {
        return applied;
    }

    /** Whether the machine holds exactly the entries through {@link #applied}, and is ahead of the last snapshot. */
    boolean aheadOfSnapshot() {
        return !restoring && applied > log.snapshot().index();
    }

    /** Whether what it must apply next has to come from the disk. */
    boolean replaying() {
        return !log.cached(applied + 1);
    }

    /** For good: this boot has ended. */
    void stop() {
        stopped = true;
        large.end();
    }

    void advance() {
        if (busy || stopped || applied >= log.commit()) {
            return;
        }
        starved = false;
        Read begun = ahead;
        ahead = null;
        if (applied < log.snapshot().index()) {
            busy = true;
            restoring = true;
            machine.clear();
            restore(log.snapshot(), 0);
        } else if (mustWait.getAsBoolean()) {
            busy = true;
            env.schedule(FULL_NANOS, this::resume);
        } else if (log.cached(applied + 1)) {
            applyCached();
        } else {
            busy = true;
            readNext(begun);
        }
    }

    private LogShare share() {
        return new LogShare(machine.logBytes(self));
    }

    private int readBytes() {
        return share().stepBytes(stepBytes);
    }

    private void readNext(@Nullable Read begun) {
        if (begun != null && begun.from == applied + 1) {
            begun.applyWhenDone();
            return;
        }
        long bytes = storage.bytesToRead(applied + 1, readBytes());
        if (!share().isLarge(bytes) || large.begin(bytes)) {
            new Read(applied + 1).applyWhenDone();
        } else {
            env.schedule(ASK_AGAIN_NANOS, this::resume);
        }
    }

    /** After this burst, whose sync and acknowledgment a commit may be waiting for. */
    void advanceSoon() {
        if (!busy && !starved && applied < log.commit()) {
            busy = true;
            env.execute(this::resume);
        }
    }

    private void applyCached() {
        long bytes = 0;
        while (applied < log.commit() && bytes < stepBytes) {
            bytes += apply(log.cachedEntry(applied + 1));
        }
        advanceSoon();
        onApplied.run();
    }

    private void applyRead(List<LogEntry> entries, long commit) {
        if (entries.isEmpty()) {
            // A snapshot that is being installed covers them. Its arrival starts the next step.
            large.end();
            busy = false;
            starved = true;
            return;
        }
        // The disk works on the next step while this one is applied.
        long next = applied + entries.size() + 1;
        if (!stopped
                && next <= Math.min(commit, log.commit())
                && !log.cached(next)
                && !share().isLarge(storage.bytesToRead(next, readBytes()))) {
            ahead = new Read(next);
        }
        applySlice(entries, 0, commit);
    }

    /** Cold code can take half a second over one read, and the group's commits may be waiting for this member's answer. */
    private void applySlice(List<LogEntry> entries, int from, long commit) {
        if (stopped) {
            return;
        }
        int next = from;
        pace.beginWork();
        for (long bytes = 0; next < entries.size() && applied < Math.min(commit, log.commit()); next++) {
            if (bytes > stepBytes / SLICES) {
                pace.endWork();
                int rest = next;
                env.execute(() -> applySlice(entries, rest, commit));
                return;
            }
            bytes += apply(entries.get(next));
        }
        pace.endWork();
        large.end();
        onApplied.run();
        pace.afterEntries(applied, this::resume);
    }

    /** Gives the work that it took, in bytes of log. */
    private long apply(LogEntry entry) {
        applied++;
        long bytes = entry.bytes();
        long copiedBefore = machine.copiedBytes();
        if (!entry.roll()) {
            machine.apply(entry.data());
        }
        long copying = (machine.copiedBytes() - copiedBefore) / COPIED_PER_LOG_BYTE;
        storage.addReplayCost(copying);
        return bytes + copying;
    }

    private void restore(Snapshot snapshot, long position) {
        if (stopped) {
            return;
        }
        if (mustWait.getAsBoolean()) {
            env.schedule(FULL_NANOS, () -> restore(snapshot, position));
            return;
        }
        storage.readSnapshot(snapshot.index(), position, readBytes(), piece -> {
            if (piece.next() == Storage.Piece.GONE) {
                busy = false;
                starved = true;
                return;
            }
            // The next piece is read while this one is restored.
            if (piece.next() != Storage.Piece.END) {
                pace.afterSnapshotPiece(() -> restore(snapshot, piece.next()));
            }
            pace.beginWork();
            piece.chunks().forEach(machine::restore);
            pace.endWork();
            if (piece.next() == Storage.Piece.END) {
                applied = snapshot.index();
                restoring = false;
                onApplied.run();
                resume();
            }
        });
    }

    /** One step's entries, on their way from the disk. */
    private final class Read {
        final long from;
        // An entry that is not committed yet may be replaced while the read is under way.
        private final long commit = log.commit();
        private @Nullable List<LogEntry> entries;
        private boolean awaited;

        Read(long from) {
            this.from = from;
            log.read(from, readBytes(), found -> {
                entries = found;
                if (awaited) {
                    applyRead(found, commit);
                }
            });
        }

        void applyWhenDone() {
            awaited = true;
            List<LogEntry> found = entries;
            if (found != null) {
                env.execute(() -> applyRead(found, commit));
            }
        }
    }

    private void resume() {
        busy = false;
        advance();
    }
}
