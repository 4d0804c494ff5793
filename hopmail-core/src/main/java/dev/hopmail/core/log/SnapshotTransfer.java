package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.SnapshotPiece;
import java.util.ArrayList;
import java.util.List;

/** Streams the leader's stored snapshot to one member, a few pieces ahead of what that member has written. */
final class SnapshotTransfer {
    private static final int WINDOW_PIECES = 8;

    private final Replica replica;
    private final String member;
    private final long term;
    private final int attempt;
    private final Snapshot snapshot;
    private final Runnable onReplaced;

    // Where each piece starts in storage, as far as is known.
    private final List<Long> positions = new ArrayList<>(List.of(0L));
    private int next;
    private int written;
    private int mostWritten;
    private long progressAt;
    private long retriedAt;
    private boolean reading;
    private boolean ended;

    SnapshotTransfer(Replica replica, String member, int attempt, Snapshot snapshot, Runnable onReplaced) {
        this.replica = replica;
        this.member = member;
        this.term = replica.term();
        this.attempt = attempt;
        this.snapshot = snapshot;
        this.onReplaced = onReplaced;
        this.progressAt = replica.now();
    }

    boolean progressing() {
        return replica.now() - progressAt < 3L * replica.tuning.silenceMillis();
    }

    void written(int count) {
        written = Math.clamp(count, 0, positions.size() - 1);
        if (written > mostWritten) {
            mostWritten = written;
            progressAt = replica.now();
        }
    }

    void advance() {
        if (reading) {
            return;
        }
        if (replica.now() - Math.max(progressAt, retriedAt) > replica.tuning.silenceMillis()) {
            // Even with all written, a piece goes again: the answer shows whether the member still has them.
            retriedAt = replica.now();
            next = positions.get(written) == Storage.Piece.END ? written - 1 : written;
        }
        next = Math.max(next, Math.min(written, positions.size() - 2));
        if (next < written + WINDOW_PIECES
                && positions.get(next) != Storage.Piece.END
                && replica.network.backlogBytes(member) < replica.tuning.windowBytes()) {
            reading = true;
            replica.storage.readSnapshot(
                    snapshot.index(), positions.get(next), replica.tuning.frameBytes(), this::send);
        }
    }

    private void send(Storage.Piece piece) {
        reading = false;
        if (ended) {
            return;
        }
        if (piece.next() == Storage.Piece.GONE) {
            onReplaced.run();
            return;
        }
        boolean last = piece.next() == Storage.Piece.END;
        replica.network.send(member, new SnapshotPiece(term, attempt, snapshot, next++, piece.chunks(), last));
        if (next == positions.size()) {
            positions.add(piece.next());
        }
    }

    void end() {
        ended = true;
    }
}
