package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.PiecesLost;
import dev.hopmail.core.log.LogFrame.PiecesSent;
import dev.hopmail.core.log.LogFrame.SnapshotPiece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams the leader's stored snapshot to one member, a window ahead of what that member has written. Pieces are small
 * whatever the chunks' sizes, and one goes again only when the member says that it is lost.
 */
final class SnapshotTransfer {
    /** Where a piece starts: at an offset in one of the chunks that storage gives for a position. */
    private record Start(long position, int chunk, int offset) {}

    static final int PIECE_BYTES = 32 << 10;

    // Longer than a poor line's pauses. The bytes that waiting may keep are bounded apart from this.
    static final long PATIENCE_MILLIS = 30_000;
    /** After this long without progress, a large chunk gives way to other groups'. */
    private static final long STALL_MILLIS = 5_000;

    private final Replica replica;
    private final String member;
    private final long term;
    private final int attempt;
    private final Snapshot snapshot;
    private final Runnable onReplaced;
    private final int pieceBytes;
    private final byte[] trail;
    private final int trailPieces;
    private final long logBytesAtStart;
    private final LargeStep large;

    // By the pieces' numbers, as far as is known.
    private final List<Start> starts = new ArrayList<>(List.of(new Start(0, 0, 0)));
    private Storage.@Nullable Piece stored;
    private long storedPosition;
    /** Of what lies at that position, if that is large. Both ends hold it whole, so it is kept only in its turn. */
    private long largeBytes;

    private int next;
    private int written;
    private int pass;
    private long progressAt;
    private long askedAt;
    private boolean reading;
    private boolean ended;

    SnapshotTransfer(Replica replica, String member, int attempt, Snapshot snapshot, Runnable onReplaced) {
        this.replica = replica;
        this.member = member;
        this.term = replica.term();
        this.attempt = attempt;
        this.snapshot = snapshot;
        this.onReplaced = onReplaced;
        this.pieceBytes = Math.min(PIECE_BYTES, replica.tuning.frameBytes());
        this.trail = snapshot.trail().through() == 0 ? new byte[0] : DigestTrail.STORED.encode(snapshot.trail());
        this.trailPieces = Math.ceilDiv(trail.length, pieceBytes);
        starts.addAll(Collections.nCopies(trailPieces, starts.getFirst()));
        this.logBytesAtStart = replica.log.appendedBytes();
        this.progressAt = replica.now();
        this.large = new LargeStep(replica.env, LargeStep.toward(replica.machine.pool(), member));
    }

    /**
     * Whether the leader should put off its next snapshot, which would spoil this one. A member that the log outruns
     * would never catch up, and waiting for it would fill the leader's disk.
     */
    boolean progressing() {
        long grownBytes = replica.log.appendedBytes() - logBytesAtStart;
        return replica.now() - progressAt < PATIENCE_MILLIS
                && grownBytes <= 2L * written * pieceBytes + replica.tuning.windowBytes();
    }

    void written(int count) {
        if (count > written && count < starts.size()) {
            written = count;
            progressAt = replica.now();
        }
    }

    void lost(PiecesLost lost) {
        if (lost.pass() == pass) {
            pass++;
            next = Math.min(next, lost.received());
            written = Math.min(written, next);
        }
    }

    void advance(long windowBytes) {
        while (!reading
                && starts.get(next).position() != Storage.Piece.END
                && (long) (next - written) * pieceBytes < windowBytes
                && replica.network.backlogBytes(member) < replica.tuning.windowBytes()) {
            Start start = starts.get(next);
            if (storedPosition != start.position()) {
                letGo();
                largeBytes = 0;
                storedPosition = start.position();
            }
            if (stored != null) {
                send(stored, start);
            } else if (largeBytes == 0 || large.begin(largeBytes)) {
                read(start.position());
            } else {
                // Waiting for its turn is no reason to start over.
                progressAt = replica.now();
                break;
            }
        }
        if (stored != null && largeBytes > 0) {
            if (replica.now() - progressAt < STALL_MILLIS) {
                large.renew();
            } else {
                letGo();
            }
        }
        if (next > 0 && replica.now() - Math.max(progressAt, askedAt) >= replica.tuning.heartbeatMillis()) {
            askedAt = replica.now();
            replica.network.send(member, new PiecesSent(term, attempt, snapshot.inBrief(), pass, next));
        }
    }

    private void letGo() {
        stored = null;
        large.end();
    }

    private void read(long position) {
        reading = true;
        replica.storage.readSnapshot(snapshot.index(), position, replica.tuning.frameBytes(), piece -> {
            if (ended) {
                return;
            } else if (piece.next() == Storage.Piece.GONE) {
                onReplaced.run();
                return;
            }
            reading = false;
            long bytes =
                    piece.chunks().stream().mapToLong(chunk -> chunk.length).sum();
            largeBytes = replica.shareOf(replica.self).isLarge(bytes) ? bytes : 0;
            stored = largeBytes == 0 || large.begin(largeBytes) ? piece : null;
        });
    }

    private void send(Storage.Piece from, Start start) {
        if (next < trailPieces) {
            byte[] part = Arrays.copyOfRange(trail, next * pieceBytes, Math.min(trail.length, (next + 1) * pieceBytes));
            replica.network.send(
                    member,
                    new SnapshotPiece(term, attempt, snapshot.inBrief(), next++, List.of(), false, false, part));
            return;
        }
        List<byte[]> parts = new ArrayList<>();
        int chunk = start.chunk();
        int offset = start.offset();
        Snapshot described = next == trailPieces ? snapshot.with(DigestTrail.NONE) : snapshot.inBrief();
        int room =
                next == trailPieces ? Math.max(1, pieceBytes - Snapshot.STORED.encode(described).length) : pieceBytes;
        while (room > 0 && chunk < from.chunks().size()) {
            byte[] bytes = from.chunks().get(chunk);
            int length = Math.min(room, bytes.length - offset);
            parts.add(Arrays.copyOfRange(bytes, offset, offset + length));
            room -= length;
            offset += length;
            if (offset == bytes.length) {
                chunk++;
                offset = 0;
            }
        }
        Start following = chunk < from.chunks().size()
                ? new Start(start.position(), chunk, offset)
                : new Start(from.next(), 0, 0);
        boolean last = following.position() == Storage.Piece.END;
        replica.network.send(
                member, new SnapshotPiece(term, attempt, described, next++, parts, offset > 0, last, new byte[0]));
        if (next == starts.size()) {
            starts.add(following);
        }
    }

    void end() {
        ended = true;
        letGo();
    }
}
