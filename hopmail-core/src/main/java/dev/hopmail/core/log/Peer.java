package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.Ack;
import dev.hopmail.core.log.LogFrame.Append;
import dev.hopmail.core.log.LogFrame.PiecesWritten;
import dev.hopmail.core.log.LogFrame.Reject;
import dev.hopmail.core.node.Frame;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's dealings with one other member. It streams entries within a window, probes with heartbeats while it does
 * not know where the member's log ends, and sends a snapshot when that end is too far back.
 */
final class Peer {
    private record InFlight(long lastIndex, long bytes) {}

    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    private static final long UNREAD = Long.MAX_VALUE;
    private static final long GATHER_NANOS = 8_000_000;
    private static final int GATHER_BYTES = 256 << 10;
    private static final int WIDEST_WINDOW = 8;
    private static final int NARROW_WINDOW_BYTES = 2 << 10;

    final String name;

    /** Its last acknowledgment came too late to matter, so commits are unlikely to wait for it. */
    boolean spare;

    private final Replica replica;
    private final LocalLog log;
    private final long term;
    private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
    private final LargeStep large;
    private final SnapshotTail tail = new SnapshotTail();

    // What its latest boot has said. The verified values come only from frames that it sent while verified.
    private long boot;
    private boolean verified;
    private DiskOrigin disk = DiskOrigin.OWN;
    private long match;
    private long verifiedMatch;
    private long verifiedRound;
    private long applied;
    private long heardAt = LONG_AGO;

    // One that is new or was away is copied in rounds, for as long as each halves what it lacks.
    private boolean met;
    private long copyTarget;
    private long copyDistance;
    private long copiedAt;

    private int attempt;
    private boolean probing;
    private boolean reading;
    private @Nullable SnapshotTransfer transfer;
    private long next;
    private long inFlightBytes;
    /** The last entry of the large step that is under way, {@code UNREAD} until that is known, or else 0. */
    private long largeThrough;

    // The first entries of the large steps for which room was last asked, and last given.
    private long roomAskedFor;
    private long roomGivenFor;
    private long roomAskedAt;

    private long windowBytes;
    private long round;
    private long sentAt = LONG_AGO;
    private long entriesSentAt = LONG_AGO;
    private boolean answered;
    private long sentRound;
    private long sentCommit;
    private long beatAt = LONG_AGO;
    private long beatRound;
    private long gatheringSince;
    private long gatheringFromBytes;
    private boolean wakeDue;

    Peer(Replica replica, String name) {
        this.name = name;
        this.replica = replica;
        this.log = replica.log;
        this.term = replica.term();
        this.large = new LargeStep(replica.env, LargeStep.toward(replica.machine.pool(), name));
        this.next = log.lastIndex() + 1;
        this.windowBytes = replica.tuning.windowBytes();
        this.attempt = replica.nextAttempt();
        this.gatheringSince = replica.env.nanos() - GATHER_NANOS;
    }

    long boot() {
        return boot;
    }

    boolean verified() {
        return verified;
    }

    DiskOrigin disk() {
        return disk;
    }

    long match() {
        return match;
    }

    long verifiedMatch() {
        return verifiedMatch;
    }

    long verifiedRound() {
        return verifiedRound;
    }

    long applied() {
        return applied;
    }

    boolean heardWithin(long millis) {
        return replica.now() - heardAt <= millis;
    }

    boolean copying() {
        return met && match < copyTarget && replica.now() - copiedAt < SnapshotTransfer.PATIENCE_MILLIS;
    }

    boolean streaming() {
        return !probing && transfer == null;
    }

    long sentThrough() {
        return streaming() ? next - 1 : match;
    }

    /** Or the entries that follow one. */
    boolean receivingSnapshot() {
        return transfer != null
                ? transfer.progressing()
                : tail.awaited(log.lastIndex()) && heardWithin(SnapshotTransfer.PATIENCE_MILLIS);
    }

    void heard(long itsBoot, boolean itIsVerified, long itsRound) {
        heardAt = replica.now();
        answered = true;
        if (itsBoot != boot) {
            // It may have come back with less than it acknowledged.
            boot = itsBoot;
            met = false;
            verified = false;
            disk = DiskOrigin.OWN;
            match = 0;
            verifiedMatch = 0;
            applied = 0;
        }
        if (!met) {
            met = true;
            copyTarget = log.commit();
            copyDistance = copyTarget - match;
            copiedAt = heardAt;
        }
        if (itIsVerified) {
            verified = true;
            verifiedRound = Math.max(verifiedRound, itsRound);
        }
    }

    void receive(LogFrame frame) {
        if (frame instanceof Ack ack) {
            heard(ack.boot(), ack.verified(), ack.round());
            acknowledged(ack);
        } else if (frame instanceof Reject reject) {
            heard(reject.boot(), reject.verified(), reject.round());
            if (reject.attempt() == attempt && transfer == null) {
                rewind(Math.max(match, log.lastAtMost(reject.hintIndex(), reject.hintTerm())));
            }
        } else if (frame instanceof PiecesWritten written && written.attempt() == attempt && transfer != null) {
            transfer.written(written.count());
            copiedAt = replica.now();
            windowBytes = Math.min(windowBytes + SnapshotTransfer.PIECE_BYTES, replica.tuning.windowBytes());
        } else if (frame instanceof LogFrame.PiecesLost lost && lost.attempt() == attempt && transfer != null) {
            transfer.lost(lost);
        } else if (frame instanceof LogFrame.Room room && room.attempt() == attempt && room.index() == roomAskedFor) {
            roomGivenFor = room.index();
        }
    }

    private void acknowledged(Ack ack) {
        disk = ack.disk();
        copiedAt = ack.match() > match ? heardAt : copiedAt;
        match = Math.max(match, ack.match());
        applied = Math.max(applied, ack.applied());
        if (match >= copyTarget && copyDistance > 0) {
            long rest = log.commit() - match;
            copyDistance = rest <= copyDistance / 2 ? rest : 0;
            copyTarget = match + copyDistance;
        }
        if (ack.verified()) {
            verifiedMatch = Math.max(verifiedMatch, ack.match());
        }
        release();
        if (largeThrough != 0 && match >= largeThrough) {
            endLargeStep();
        }
        tail.acknowledged(match, log.lastIndex());
        if (match >= next || (transfer != null && match >= next - 1)) {
            if (transfer != null) {
                tail.begin(match, log.lastIndex());
            }
            startOver(match + 1);
            probing = false;
        } else if (ack.attempt() == attempt) {
            probing = false;
        }
    }

    /** A member with slow syncs takes in one window a sync, so a full window widens by what comes out of it. */
    private void release() {
        boolean wasFull = inFlightBytes >= windowBytes;
        while (!inFlight.isEmpty() && inFlight.element().lastIndex() <= match) {
            long bytes = inFlight.remove().bytes();
            inFlightBytes -= bytes;
            if (wasFull) {
                windowBytes = Math.min(windowBytes + bytes, (long) WIDEST_WINDOW * replica.tuning.windowBytes());
            }
        }
    }

    /** A window of megabytes would hold up all else on a thin line. It widens again as it is found full. */
    void narrowWindow() {
        windowBytes = Math.min(windowBytes, NARROW_WINDOW_BYTES);
    }

    private int frameBytes() {
        return share().stepBytes((int) Math.min(replica.tuning.frameBytes(), windowBytes));
    }

    /** Both servers hold what is on its way, so the tighter one decides. */
    private LogShare share() {
        return new LogShare(Math.min(replica.machine.logBytes(name), replica.machine.logBytes(replica.self)));
    }

    private long window() {
        return Math.min(windowBytes, share().windowBytes());
    }

    private void rewind(long agreed) {
        if (agreed < log.base()) {
            sendSnapshot();
        } else {
            startOver(agreed + 1);
            sentAt = LONG_AGO;
        }
    }

    private void startOver(long from) {
        attempt = replica.nextAttempt();
        probing = true;
        reading = false;
        next = from;
        endLargeStep();
        inFlight.clear();
        inFlightBytes = 0;
        windowBytes = replica.tuning.windowBytes();
        if (transfer != null) {
            transfer.end();
            transfer = null;
        }
    }

    private void sendSnapshot() {
        Snapshot snapshot = log.snapshot();
        startOver(snapshot.index() + 1);
        if (snapshot.index() > 0) {
            transfer = new SnapshotTransfer(replica, name, attempt, snapshot, () -> startOver(next));
        }
    }

    /** What was in flight is lost. The next heartbeat finds out how much; one at once would redial in a loop. */
    void linkClosed() {
        met = false;
        if (transfer == null && !probing) {
            startOver(next);
        }
    }

    void end() {
        startOver(next);
    }

    /** Sends whatever is due. */
    void replicate(long leadersRound, boolean mayGather) {
        round = leadersRound;
        if (largeThrough != 0) {
            large.renew();
            askRoom(roomAskedFor);
        }
        if (transfer != null) {
            transfer.advance(window());
        } else if (!probing && next <= log.lastIndex() && !(mayGather && gathers())) {
            gatheringSince = replica.env.nanos();
            gatheringFromBytes = log.appendedBytes();
            stream();
        }
        boolean awaitsVerdict = !verified && sentCommit < log.rollIndex() && commit() >= log.rollIndex();
        boolean worthAsking = round > sentRound && (streaming() || heardWithin(replica.tuning.silenceMillis()));
        if (awaitsVerdict || worthAsking || replica.now() - sentAt >= heartbeatMillis()) {
            send(Math.max(next - 1, log.base()), List.of());
        }
        boolean beatDue = round > beatRound || replica.now() - beatAt >= replica.tuning.heartbeatMillis();
        if (beatDue && replica.network.backlogBytes(name) > Frame.FRAGMENT_BYTES) {
            beatAt = replica.now();
            beatRound = round;
            replica.network.send(name, new LogFrame.Heartbeat(term, round));
        }
    }

    /** An idle log beats less often, for as long as each beat is answered. Silence is judged as ever. */
    private int heartbeatMillis() {
        boolean idle = verified
                && applied == log.lastIndex()
                && answered
                && replica.now() - entriesSentAt > replica.tuning.silenceMillis();
        return idle ? replica.tuning.idleHeartbeatMillis() : replica.tuning.heartbeatMillis();
    }

    /** A spare member gets small entries several at a time, which saves packets, wake-ups and syncs. See journal/wake-ups.md. */
    private boolean gathers() {
        if (!spare || !log.cached(next) || log.appendedBytes() - gatheringFromBytes >= GATHER_BYTES) {
            return false;
        }
        long wait = gatheringSince + GATHER_NANOS - replica.env.nanos();
        if (wait > 0 && !wakeDue) {
            wakeDue = true;
            // Sooner too, so that a quiet leader notices when commits have paused.
            replica.env.schedule(Math.min(wait, GATHER_NANOS / 2), () -> wakeDue = false);
        }
        return wait > 0;
    }

    private void stream() {
        LogTuning tuning = replica.tuning;
        while (streaming()
                && !reading
                && next <= log.lastIndex()
                && inFlightBytes < window()
                && replica.network.backlogBytes(name) < Math.min(tuning.windowBytes(), share().windowBytes())) {
            if (next <= log.base()) {
                sendSnapshot();
            } else if (log.cached(next)) {
                List<LogEntry> entries = log.cachedEntries(next, frameBytes());
                if (!maySend(LogEntry.bytes(entries))) {
                    return;
                }
                sendEntries(entries);
            } else if (maySend(replica.storage.bytesToRead(next, frameBytes()))) {
                read();
            } else {
                return;
            }
        }
    }

    private boolean maySend(long bytes) {
        if (!share().isLarge(bytes)) {
            return true;
        } else if (largeThrough != 0 || !large.begin(bytes)) {
            return false;
        }
        askRoom(next);
        if (roomGivenFor != next) {
            return false;
        }
        largeThrough = UNREAD;
        return true;
    }

    /** Only the member's own server knows what other leaders are sending it. */
    private void askRoom(long index) {
        if (index != roomAskedFor || replica.now() - roomAskedAt >= replica.tuning.tickMillis()) {
            roomAskedAt = replica.now();
            replica.network.send(name, new LogFrame.AskRoom(term, attempt, index, large.bytes()));
        }
        roomAskedFor = index;
    }

    private void endLargeStep() {
        largeThrough = 0;
        roomAskedFor = 0;
        roomGivenFor = 0;
        large.end();
    }

    private void read() {
        reading = true;
        int asked = attempt;
        log.read(next, frameBytes(), entries -> {
            if (asked != attempt) {
                return;
            }
            reading = false;
            if (entries.isEmpty() || next <= log.base()) {
                sendSnapshot();
            } else {
                sendEntries(entries);
            }
        });
    }

    private void sendEntries(List<LogEntry> entries) {
        send(next - 1, entries);
        entriesSentAt = sentAt;
        long bytes = LogEntry.bytes(entries);
        next += entries.size();
        largeThrough = largeThrough == UNREAD ? next - 1 : largeThrough;
        inFlight.add(new InFlight(next - 1, bytes));
        inFlightBytes += bytes;
    }

    private void send(long previous, List<LogEntry> entries) {
        sentAt = replica.now();
        answered = false;
        sentRound = round;
        sentCommit = commit();
        replica.network.send(
                name,
                new Append(
                        term,
                        attempt,
                        previous,
                        log.termAt(previous),
                        entries,
                        sentCommit,
                        round,
                        replica.log.digestAt(previous)));
    }

    /** Nobody hears of a commit before the leader has applied it, so a confirmed leader's state is never behind. */
    private long commit() {
        return replica.applier.applied();
    }
}
