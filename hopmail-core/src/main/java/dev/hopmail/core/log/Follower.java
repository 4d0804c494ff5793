package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.Ack;
import dev.hopmail.core.log.LogFrame.Append;
import dev.hopmail.core.log.LogFrame.PiecesWritten;
import dev.hopmail.core.log.LogFrame.Reject;
import dev.hopmail.core.log.LogFrame.SnapshotPiece;
import dev.hopmail.core.log.LogFrame.TakeOver;
import java.util.OptionalLong;

/** A voter or learner that hears the leader of its term. */
final class Follower implements Role {
    private final Replica replica;
    private final LocalLog log;
    private final String leader;
    private final long term;
    private final long silenceMillis;
    private long heardAt;

    // The log agrees with this leader's through here, though it may not all be synced.
    private long matched;
    private long leadersCommit;
    private long round;
    private int attempt = -1;

    private long leastMissing = Long.MAX_VALUE;
    private long gainedAt;

    private boolean ackDue;
    private long ackedAt;
    private long ackedMatch;
    private boolean ackedVerified;

    Follower(Replica replica, String leader) {
        this.replica = replica;
        this.log = replica.log;
        this.leader = leader;
        this.term = replica.term();
        this.silenceMillis = Candidate.firstSilenceMillis(replica, leader);
        this.heardAt = replica.now();
    }

    @Override
    public void receive(String member, LogFrame frame) {
        if (frame instanceof Append append) {
            heard();
            append(append);
            noteGain();
        } else if (frame instanceof SnapshotPiece piece) {
            heard();
            gainedAt = heardAt;
            install(piece);
        } else if (frame instanceof LogFrame.PiecesSent sent) {
            if (replica.standing.mayTakeSnapshot() && !acknowledgeIfHeld(sent.snapshot())) {
                replica.network.send(leader, replica.snapshots.answer(sent));
            }
        } else if (frame instanceof LogFrame.Heartbeat heartbeat) {
            heard();
            round = Math.max(round, heartbeat.round());
            ackDue = true;
        } else if (frame instanceof TakeOver) {
            Candidate candidate = Candidate.afterSilence(replica);
            if (candidate.obstacle().isEmpty()) {
                replica.become(candidate);
                candidate.stand();
            }
        }
    }

    private void heard() {
        replica.patience.paused(replica.now() - heardAt, replica.now());
        heardAt = replica.now();
    }

    private void append(Append append) {
        // Entries are answered by their sync. Anything else, or a slow sync, must not leave the leader in doubt.
        boolean answerNow = append.entries().isEmpty()
                || append.round() > round
                || append.attempt() != attempt
                || replica.now() - ackedAt >= replica.tuning.heartbeatMillis();
        round = Math.max(round, append.round());
        leadersCommit = Math.max(leadersCommit, append.commit());
        if (objects(append.previousIndex(), append.previousTerm())) {
            return;
        }
        long sure = replica.ownTail.lastSure(append.previousIndex());
        if (sure < append.previousIndex() || !log.holds(append.previousIndex(), append.previousTerm())) {
            long hint = Math.max(log.base(), log.lastAtMost(sure, append.previousTerm()));
            replica.network.send(
                    leader,
                    new Reject(term, replica.boot, replica.verified, round, append.attempt(), hint, log.termAt(hint)));
            return;
        }
        ackDue |= answerNow;
        attempt = Math.max(attempt, append.attempt());
        long index = append.previousIndex();
        for (LogEntry entry : append.entries()) {
            if (objects(++index, entry.term())) {
                return;
            }
            if (!log.holds(index, entry.term()) || replica.ownTail.differs(index, entry)) {
                if (index <= log.lastIndex()) {
                    log.truncate(index);
                }
                log.append(entry);
            }
        }
        matchThrough(index);
        log.commitThrough(Math.min(append.commit(), matched));
        if (!append.entries().isEmpty()) {
            replica.snapshots.abandonReceived();
        }
    }

    private void matchThrough(long index) {
        matched = Math.max(matched, index);
        replica.ownTail.agreed(index);
    }

    /** Given an entry of the leader's. A member keeps what it knows to be committed, for a salvage, and bears witness to it. */
    private boolean objects(long index, long entryTerm) {
        boolean contradicted = log.contradicts(index, entryTerm);
        if (contradicted) {
            long commit = log.commit();
            Landmark known = new Landmark(
                    new LogPosition(commit, log.termAt(commit)),
                    log.rollAt(commit).history().boot(),
                    0);
            replica.network.send(leader, new LogFrame.Contradicted(term, known));
        }
        return contradicted;
    }

    private void noteGain() {
        long missing = leadersCommit - log.lastIndex();
        if (missing < leastMissing) {
            leastMissing = missing;
            gainedAt = heardAt;
        }
    }

    @Override
    public boolean fetching() {
        return leastMissing > 0 && replica.now() - gainedAt < 2 * silenceMillis;
    }

    private void install(SnapshotPiece piece) {
        if (replica.standing.mayTakeSnapshot() && !acknowledgeIfHeld(piece.snapshot())) {
            replica.snapshots.receive(
                    piece,
                    count -> replica.network.send(leader, new PiecesWritten(term, piece.attempt(), count)),
                    () -> acknowledgeIfHeld(piece.snapshot()));
        }
    }

    /** False if the leader should go on sending it. */
    private boolean acknowledgeIfHeld(Snapshot snapshot) {
        if (objects(snapshot.index(), snapshot.term())) {
            return true;
        }
        boolean held = log.holds(snapshot.index(), snapshot.term());
        if (held) {
            matchThrough(snapshot.index());
            ackDue = true;
        }
        return held;
    }

    @Override
    public void flush() {
        replica.verifyIfNamed();
        long match = Math.min(matched, log.synced());
        if (ackDue || match > ackedMatch || replica.verified != ackedVerified) {
            ackDue = false;
            ackedAt = replica.now();
            ackedMatch = match;
            ackedVerified = replica.verified;
            DiskOrigin disk =
                    replica.verified || replica.env.levels().current() < 7 ? DiskOrigin.OWN : replica.origin();
            replica.network.send(
                    leader,
                    new Ack(
                            term,
                            replica.boot,
                            replica.verified,
                            round,
                            attempt,
                            match,
                            replica.applier.applied(),
                            disk));
        }
        replica.applier.advanceSoon();
    }

    @Override
    public void tick() {
        if (replica.now() - heardAt >= silenceMillis + replica.patience.extraMillis(replica.now())) {
            Candidate candidate = Candidate.after(replica, 0);
            replica.become(candidate);
            candidate.tick();
        }
    }

    /** The network may hold seconds of an entry, which no heartbeat can pass. */
    @Override
    public void arriving(String member) {
        if (member.equals(leader)) {
            heard();
            ackDue |= heardAt - ackedAt >= replica.tuning.heartbeatMillis();
        }
    }

    @Override
    public void linkClosed(String member) {
        if (member.equals(leader)) {
            replica.become(Candidate.promptly(replica));
        }
    }

    @Override
    public boolean opposes(String member) {
        return !member.equals(leader)
                && replica.now() - heardAt
                        < replica.tuning.loyaltyMillis() + replica.patience.extraMillis(replica.now()) * 2 / 3;
    }

    @Override
    public String leader() {
        return leader;
    }

    @Override
    public OptionalLong leadersCommit() {
        return OptionalLong.of(leadersCommit);
    }

    @Override
    public String waitingFor() {
        return "";
    }
}
