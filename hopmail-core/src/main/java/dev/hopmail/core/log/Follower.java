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
    private final long since;
    private long heardAt;

    // The log agrees with this leader's through here, though it may not all be synced.
    private long matched;
    private long leadersCommit;
    private long round;
    private int attempt = -1;
    /** This leader's snapshot lacks what it knows to be committed. */
    private boolean passedBy;

    private final LargeStep room;
    /** The entry for which it has room, or waits for some, until that is synced. */
    private long roomFor;

    private long leastMissing = Long.MAX_VALUE;
    private long gainedAt;
    private int mostPieces;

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
        this.since = replica.now();
        this.heardAt = since;
        this.room = LargeStep.arriving(replica.env, replica.machine.pool());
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
            mostPieces = Math.max(mostPieces, piece.number());
            install(piece);
        } else if (frame instanceof LogFrame.PiecesSent sent) {
            if (readyFor(sent.snapshot())) {
                replica.network.send(leader, replica.snapshots.answer(sent));
            }
        } else if (frame instanceof LogFrame.Heartbeat heartbeat) {
            heard();
            round = Math.max(round, heartbeat.round());
            ackDue = true;
        } else if (frame instanceof LogFrame.AskRoom ask) {
            makeRoom(ask);
        } else if (frame instanceof TakeOver) {
            Candidate candidate = Candidate.afterSilence(replica);
            if (candidate.obstacle().isEmpty()) {
                replica.become(candidate);
                candidate.stand();
            }
        }
    }

    private void makeRoom(LogFrame.AskRoom ask) {
        boolean held = ask.index() <= Math.min(matched, log.synced());
        roomFor = held ? roomFor : ask.index();
        if (held || room.begin(ask.bytes())) {
            replica.network.send(leader, new LogFrame.Room(term, ask.attempt(), ask.index()));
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
        long index = append.previousIndex();
        if (objects(index, append.previousTerm(), append.previousDigest())) {
            return;
        }
        boolean forked = log.differs(index, append.previousTerm(), append.previousDigest());
        if (forked || !log.holds(index, append.previousTerm())) {
            // Digests do not tell where two logs parted.
            reject(
                    append.attempt(),
                    Math.max(log.base(), log.lastAtMost(forked ? log.commit() : index, append.previousTerm())));
            return;
        }
        log.learnDigest(index, append.previousDigest());
        ackDue |= answerNow;
        attempt = Math.max(attempt, append.attempt());
        for (LogEntry entry : append.entries()) {
            boolean held = log.holds(++index, entry.term());
            long digest = held ? log.digestWith(index, entry) : Digests.UNKNOWN;
            if (objects(index, entry.term(), digest)) {
                return;
            }
            if (!held || log.differs(index, entry.term(), digest)) {
                if (index <= log.lastIndex()) {
                    log.truncate(index);
                }
                log.append(entry);
            }
        }
        matched = Math.max(matched, index);
        log.commitThrough(Math.min(append.commit(), matched));
        if (!append.entries().isEmpty()) {
            replica.snapshots.abandonReceived();
        }
    }

    private void reject(int ofAttempt, long hint) {
        replica.network.send(
                leader,
                new Reject(
                        term, replica.boot, replica.verified, round, ofAttempt, hint, log.termAt(hint), replica.tip()));
    }

    /** Given an entry of the leader's. A member keeps what it knows to be committed, for a salvage, and bears witness to it. */
    private boolean objects(long index, long entryTerm, long digest) {
        boolean forked = log.differs(index, entryTerm, digest);
        if (forked && entryTerm == term) {
            // This very leader has gone back, and steps down when it sees this log's tip.
            ackDue = true;
            return true;
        }
        boolean contradicted = passedBy || log.contradicts(index, entryTerm) || (forked && index <= log.commit());
        if (contradicted) {
            bearWitness();
        }
        return contradicted;
    }

    /** A snapshot would replace its whole log. */
    private boolean admits(Snapshot described) {
        passedBy = described.passesBy(lastCommit());
        if (passedBy) {
            bearWitness();
        }
        return !passedBy;
    }

    private void bearWitness() {
        replica.network.send(leader, new LogFrame.Contradicted(term, lastCommit()));
    }

    private Landmark lastCommit() {
        long commit = log.commit();
        return new Landmark(
                new LogPosition(commit, log.termAt(commit)),
                log.rollAt(commit).history().boot(),
                0,
                replica.log.digestAt(commit),
                0);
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

    @Override
    public boolean copying() {
        return leastMissing > 0 && replica.now() - gainedAt < SnapshotTransfer.PATIENCE_MILLIS;
    }

    @Override
    public int mostPieces() {
        return mostPieces;
    }

    private void install(SnapshotPiece piece) {
        if (readyFor(piece.snapshot())) {
            replica.snapshots.receive(
                    piece,
                    this::admits,
                    count -> replica.network.send(leader, new PiecesWritten(term, piece.attempt(), count)),
                    () -> acknowledgeIfHeld(piece.snapshot()));
        }
    }

    private boolean readyFor(Snapshot snapshot) {
        return replica.standing.mayTakeSnapshot()
                && !acknowledgeIfHeld(snapshot)
                && (!log.differs(snapshot) || endForkAt(snapshot));
    }

    /**
     * After a restart, a fork's later entries would seem to follow from that snapshot. Writing the one before them again drops
     * them from the disk. True once they are gone.
     */
    private boolean endForkAt(Snapshot snapshot) {
        long index = snapshot.index();
        if (log.synced() > index) {
            log.read(index, 1, entries -> {
                if (!entries.isEmpty() && equals(replica.role()) && log.differs(snapshot) && log.lastIndex() > index) {
                    log.truncate(index);
                    log.append(entries.getFirst());
                }
            });
        }
        return log.lastIndex() == index && log.synced() == index;
    }

    /** False if the leader should go on sending it. */
    private boolean acknowledgeIfHeld(Snapshot snapshot) {
        if (objects(snapshot.index(), snapshot.term(), snapshot.digest())) {
            return true;
        }
        boolean held = log.holds(snapshot.index(), snapshot.term()) && !log.differs(snapshot);
        if (held) {
            matched = Math.max(matched, snapshot.index());
            ackDue = true;
        }
        return held;
    }

    @Override
    public void flush() {
        replica.verifyIfNamed();
        long match = Math.min(matched, log.synced());
        if (match >= roomFor) {
            room.end();
        }
        if (ackDue || match > ackedMatch || replica.verified != ackedVerified) {
            ackDue = false;
            ackedAt = replica.now();
            ackedMatch = match;
            ackedVerified = replica.verified;
            DiskOrigin disk = replica.verified ? DiskOrigin.OWN : replica.origin();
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
                            disk,
                            replica.tip()));
        }
        replica.applier.advanceSoon();
    }

    @Override
    public void tick() {
        if (replica.now() - heardAt
                >= replica.patience.forLeader(silenceMillis, heardAt - since)
                        + replica.patience.extraMillis(replica.now())) {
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
                        < replica.patience.forLeader(replica.tuning.loyaltyMillis(), heardAt - since)
                                + replica.patience.extraMillis(replica.now()) * 2 / 3;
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

    @Override
    public void end() {
        room.end();
        replica.patience.leaderEnded(heardAt - since, replica.now() - heardAt >= replica.tuning.loyaltyMillis());
    }
}
