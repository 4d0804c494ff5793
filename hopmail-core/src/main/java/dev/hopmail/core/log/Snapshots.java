package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.PiecesLost;
import dev.hopmail.core.log.LogFrame.PiecesSent;
import dev.hopmail.core.log.LogFrame.PiecesWritten;
import dev.hopmail.core.log.LogFrame.SnapshotPiece;
import dev.hopmail.core.node.Env;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes a member's snapshots, one at a time: its own, pulled from its state machine, and those that a leader sends. */
final class Snapshots {
    /** A snapshot being written. {@code attempt} is the leader's, or {@link #OWN}. */
    private static final class Draft {
        final long term;
        final int attempt;
        final ByteArrayOutputStream trail = new ByteArrayOutputStream();
        Snapshot snapshot;
        /** Null until it has been described in full. */
        Storage.@Nullable SnapshotWriter opened;

        long begunNanos;
        long advancedNanos;
        int received;
        int written;
        boolean finishing;
        private ByteArrayOutputStream cutChunk = new ByteArrayOutputStream();

        Draft(Snapshot snapshot, long term, int attempt) {
            this.snapshot = snapshot;
            this.term = term;
            this.attempt = attempt;
        }

        Storage.SnapshotWriter writer() {
            return Objects.requireNonNull(opened);
        }

        /** The chunks that the next piece completes. */
        List<byte[]> wholeChunks(SnapshotPiece piece) {
            List<byte[]> whole = new ArrayList<>();
            for (byte[] part : piece.chunks()) {
                if (piece.cut() && whole.size() == piece.chunks().size() - 1) {
                    cutChunk.writeBytes(part);
                } else if (cutChunk.size() == 0) {
                    whole.add(part);
                } else {
                    cutChunk.writeBytes(part);
                    whole.add(cutChunk.toByteArray());
                    cutChunk = new ByteArrayOutputStream();
                }
            }
            return whole;
        }
    }

    private static final int OWN = -1;
    private static final long FRESH_NANOS = 500_000_000;
    private static final long HUNG_NANOS = 10_000_000_000L;

    private final LocalLog log;
    private final Applier applier;
    private final Storage storage;
    private final StateMachine machine;
    private final Env env;
    private final int stepBytes;
    private @Nullable Draft draft;

    Snapshots(LocalLog log, Applier applier, Raft.Setup setup) {
        this.log = log;
        this.applier = applier;
        this.storage = setup.storage();
        this.machine = setup.machine();
        this.env = setup.env();
        // Mail waits while the machine produces chunks, so these steps are shorter than a replay's.
        this.stepBytes = Math.max(1, setup.tuning().frameBytes() / 8);
    }

    boolean writing() {
        return draft != null;
    }

    boolean receiving() {
        return draft != null && draft.attempt != OWN;
    }

    /** The last entry of a snapshot of its own that it has only just begun, or null. */
    @Nullable
    LogPosition justBegun() {
        return draft != null && draft.attempt == OWN && env.nanos() - draft.begunNanos < FRESH_NANOS
                ? new LogPosition(draft.snapshot.index(), draft.snapshot.term())
                : null;
    }

    /** Whether it is writing its own snapshot at that index, and the disk has not hung. */
    boolean willHave(long index) {
        return draft != null
                && draft.attempt == OWN
                && draft.snapshot.index() == index
                && env.nanos() - draft.advancedNanos < HUNG_NANOS;
    }

    void takeIfWanted() {
        storage.noteFootprint(machine.footprint());
        if (draft == null && applier.aheadOfSnapshot() && storage.wantsSnapshot()) {
            long index = applier.applied();
            Draft own = begin(describe(index), OWN);
            open(own);
            own.begunNanos = env.nanos();
            Iterator<byte[]> source = machine.snapshot(stepBytes);
            if (source instanceof Overflowing ahead) {
                ahead.overflowTo(own.writer()::writeNow);
            }
            pull(own, source);
        }
    }

    private Snapshot describe(long index) {
        return new Snapshot(
                index,
                log.termAt(index),
                log.rollAt(index),
                log.digestAt(index),
                log.forgottenAt(index),
                log.trailAt(index));
    }

    private Draft begin(Snapshot snapshot, int attempt) {
        draft = new Draft(snapshot, log.ballot().term(), attempt);
        return draft;
    }

    private void open(Draft described) {
        described.opened = storage.writeSnapshot(described.snapshot, described.attempt != OWN, () -> draft = null);
    }

    private void pull(Draft own, Iterator<byte[]> source) {
        own.advancedNanos = env.nanos();
        List<byte[]> chunks = new ArrayList<>();
        for (long bytes = 0; bytes < stepBytes && source.hasNext(); bytes += chunks.getLast().length + 1) {
            chunks.add(source.next());
        }
        if (chunks.isEmpty()) {
            finish(own, () -> {});
        } else {
            own.writer().write(chunks, () -> pull(own, source));
        }
    }

    private void finish(Draft done, Runnable then) {
        done.finishing = true;
        done.writer().finish(() -> {
            draft = null;
            log.adopt(done.snapshot);
            applier.advance();
            then.run();
        });
    }

    /**
     * Takes a piece from the current leader, for a snapshot that is ahead of this log.
     *
     * @param admits asked once it has been described in full
     * @param written told how many of the attempt's pieces are written
     * @param installed runs once the log starts from the snapshot
     */
    void receive(SnapshotPiece piece, Predicate<Snapshot> admits, IntConsumer written, Runnable installed) {
        if (draft != null && draft.attempt < piece.attempt()) {
            abandon();
        }
        if (draft == null && piece.number() == 0) {
            begin(piece.snapshot(), piece.attempt());
        }
        Draft current = draftOf(piece.attempt());
        if (current == null || piece.number() != current.received) {
            return;
        }
        current.received++;
        if (piece.trail().length > 0) {
            current.trail.writeBytes(piece.trail());
            written.accept(++current.written);
            return;
        }
        if (current.opened == null) {
            current.snapshot = current.trail.size() == 0
                    ? piece.snapshot()
                    : piece.snapshot().with(DigestTrail.STORED.decode(current.trail.toByteArray()));
            if (!admits.test(current.snapshot)) {
                abandon();
                return;
            }
            open(current);
        }
        current.writer().write(current.wholeChunks(piece), () -> written.accept(++current.written));
        if (piece.last()) {
            finish(current, installed);
        }
    }

    LogFrame answer(PiecesSent sent) {
        Draft current = draftOf(sent.attempt());
        return current != null && current.received >= sent.count()
                ? new PiecesWritten(sent.term(), sent.attempt(), current.written)
                : new PiecesLost(sent.term(), sent.attempt(), sent.pass(), current == null ? 0 : current.received);
    }

    private @Nullable Draft draftOf(int attempt) {
        return draft != null
                        && draft.attempt == attempt
                        && draft.term == log.ballot().term()
                ? draft
                : null;
    }

    /** Its term is over, or the log has caught up without it. A broken link or a silence is no reason. */
    void abandonReceived() {
        if (draft != null && draft.attempt != OWN) {
            abandon();
        }
    }

    private void abandon() {
        if (draft != null && !draft.finishing) {
            if (draft.opened != null) {
                draft.opened.abandon();
            }
            draft = null;
        }
    }
}
