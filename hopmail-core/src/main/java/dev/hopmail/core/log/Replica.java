package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.Append;
import dev.hopmail.core.log.LogFrame.LaterTerm;
import dev.hopmail.core.log.LogFrame.Poll;
import dev.hopmail.core.log.LogFrame.SnapshotPiece;
import dev.hopmail.core.log.LogFrame.VoteRequest;
import dev.hopmail.core.node.Env;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One boot of a member: what its roles share, and the rules for terms that apply to them all. */
final class Replica {
    final Env env;
    final ReplicatedLog.Network network;
    final StateMachine machine;
    final Storage storage;
    final LogTuning tuning;
    final String self;
    final List<String> founders;
    final String damage;
    final boolean copied;
    final LocalLog log;
    final Applier applier;
    final Snapshots snapshots;
    final CommittedLog committed;
    final Resumption resumption;
    final DiskStanding standing;
    final Patience patience;
    final Lineage lineage = new Lineage(this);
    final Founding founding;
    final LostTime lostTime;
    long boot;

    MembershipGoal aim;
    boolean slow;
    long standsBackUntil;
    Set<String> congested = Set.of();

    // False until it is certain that this disk lacks nothing that an earlier boot promised.
    boolean verified;

    private final long lastIndexAtStart;
    private final Voter voter = new Voter(this);
    private Role role;
    private long disownedTerm = -1;
    private int attempts;
    private long now;
    private long lastTickNanos;

    Replica(Raft.Setup setup, Storage.Recovered disk, MembershipGoal aim) {
        env = setup.env();
        network = setup.network();
        machine = setup.machine();
        storage = setup.storage();
        tuning = setup.tuning();
        patience = new Patience(tuning);
        self = setup.self();
        founders = setup.founders();
        founding = new Founding(this, setup.mark(), setup.permitted());
        this.aim = aim;
        boot = newBoot();
        damage = disk.damage();
        lastTickNanos = env.nanos();
        log = new LocalLog(storage, disk, founders, () -> role().synced());
        lastIndexAtStart = log.lastIndex();
        applier = new Applier(log, setup, new ReplayPace(this), this::mustWaitForRoom, () -> role().applied());
        snapshots = new Snapshots(log, applier, setup);
        committed = new CommittedLog(log, snapshots, setup);
        copied = storage.copied() || log.roll().held();
        resumption = new Resumption(this);
        standing = new DiskStanding(this);
        lostTime = new LostTime(this);
        resumption.leaveEvidence();
        role = Candidate.after(this, rank(self) == 0 ? 0 : tuning.heartbeatMillis());
    }

    private long newBoot() {
        return env.random().nextLong() | 1;
    }

    /** Counts from here as a restart with an old disk. A new id, since committed rolls name the last. */
    void bootAnew() {
        boot = newBoot();
        verified = false;
        resumption.abandon();
        if (!(role instanceof Follower)) {
            become(Candidate.afterSilence(this));
        }
    }

    /** Milliseconds that this boot has run. A pause of its own hardly counts, or it would blame its peers for it. */
    long now() {
        return now;
    }

    long term() {
        return log.ballot().term();
    }

    LogShare shareOf(String member) {
        return new LogShare(machine.logBytes(member));
    }

    /** A member that keeps up is never sent more than it has room for. One that catches up was not asked. */
    private boolean mustWaitForRoom() {
        return machine.full()
                && (applier.replaying() || role.leadersCommit().orElse(0) > log.lastIndex())
                && !role.mustApply();
    }

    Role role() {
        return role;
    }

    /** A member's place in the order of preference for leading, from 0. */
    int rank(String member) {
        int rank = aim.members().indexOf(member);
        return rank < 0 ? aim.members().size() : rank;
    }

    /** Whether that member should lead before this one. Members that are both leaving have one rank, so their names decide. */
    boolean yieldsTo(String member) {
        return rank(member) == rank(self) ? member.compareTo(self) < 0 : rank(member) < rank(self);
    }

    /**
     * Whether this server once had more of the log than one that ends there. Without this, servers that left the group and
     * rejoin it with nothing would elect any disk that still has a roll from their first stay.
     */
    boolean leftAfter(LogPosition end) {
        return storage.leftAt().after(end);
    }

    DiskOrigin origin() {
        return standing.origin();
    }

    @Nullable
    Tip tip() {
        return disownsItsEnd() ? null : new Tip(log.lastIndex(), log.lastTerm(), log.digestAt(log.lastIndex()));
    }

    /** Whether a log that ends there has other entries than this one in the term that both end with. */
    boolean forkedFrom(@Nullable Tip tip) {
        return tip != null && tip.term() == log.lastTerm() && log.differs(tip.index(), tip.term(), tip.digest());
    }

    /** Whether such a log has entries that this member wrote as leader and knows nothing of, so that its machine went back. */
    private boolean hasForgotten(@Nullable Tip tip) {
        if (tip == null || tip.term() != log.lastTerm()) {
            return false;
        }
        long author = log.roll().history().boot();
        // An earlier boot may have sent more than it had synced, and this one may be getting back a tail that it gave
        // up.
        return tip.index() > log.lastIndex()
                ? author == boot && !log.hasDropped(tip.term())
                : forkedFrom(tip) && log.roll().names(self, author);
    }

    /** An unverified vote vouches for no entry, and after a power cut the sound members may need this one. */
    boolean disownsItsEnd() {
        return !verified && disownedTerm == log.lastTerm();
    }

    /** As {@link LocalLog#compareTo}, but what it wrote after going back outranks nothing of the same term. */
    int leadOver(long lastIndex, long lastTerm) {
        return disownsItsEnd() && lastTerm == disownedTerm ? -1 : log.compareTo(lastIndex, lastTerm);
    }

    /** Numbered across peers, since a member may leave and join again within one term. */
    int nextAttempt() {
        return attempts++;
    }

    void save(Ballot ballot) {
        if (ballot.term() > term()) {
            patience.termBegan();
            snapshots.abandonReceived();
        }
        log.save(ballot);
    }

    void become(Role next) {
        Role previous = role;
        role = next;
        previous.end();
    }

    void end() {
        applier.stop();
        snapshots.abandonReceived();
        become(Candidate.afterSilence(this));
    }

    void tick() {
        lostTime.tick();
        long passed = TimeUnit.NANOSECONDS.toMillis(env.nanos() - lastTickNanos);
        lastTickNanos += TimeUnit.MILLISECONDS.toNanos(passed);
        now += Math.min(passed, tuning.heartbeatMillis());
        patience.stoodStill(passed, now);
        if (log.termAt(log.commit()) == term()) {
            patience.termHasCommitted();
        }
        lineage.checkRoll();
        resumption.tick();
        founding.tick();
        role.tick();
        applier.advance();
        if (!(role.transferringSnapshot() || committed.readerIsBehind()) || !storage.canKeepLog()) {
            snapshots.takeIfWanted();
        }
    }

    void flush() {
        role.flush();
        log.flush(role instanceof Leader && log.roll().voters().size() > 1);
        LogShare share = shareOf(self);
        log.evict(
                Math.min(applier.applied(), role.sentThrough()),
                Math.min(tuning.cacheBytes(), share.cacheBytes()),
                share.spareBytes());
    }

    void receive(String member, LogFrame frame) {
        if (frame instanceof LogFrame.Clock clock) {
            // Even while its disk fails, since the frames behind this one may come once it works again.
            lostTime.heard(member, clock);
            return;
        }
        if (!storage.fault().isEmpty() || member.equals(self)) {
            return;
        }
        lineage.checkRoll();
        if (frame instanceof LogFrame.Challenge challenge) {
            lineage.answer(member, challenge);
            return;
        } else if (frame instanceof LogFrame.Succeeds claim) {
            lineage.answered(member, claim);
            return;
        } else if (frame instanceof Poll poll) {
            voter.answer(member, poll);
            return;
        } else if (frame instanceof LogFrame.ResumeRequest request) {
            resumption.answer(member, request);
            return;
        } else if (frame instanceof LogFrame.ResumeAnswer answer) {
            resumption.answered(member, answer);
            return;
        }
        boolean fromLeader = frame instanceof Append
                || frame instanceof LogFrame.Heartbeat
                || frame instanceof SnapshotPiece
                || frame instanceof LogFrame.PiecesSent;
        if (frame.term() > term()) {
            save(new Ballot(frame.term(), 0));
            if (!(role instanceof Candidate candidate && candidate.polling())) {
                become(Candidate.afterSilence(this));
            }
        }
        if (frame instanceof LogFrame.ShowsTip answer && !disownsItsEnd() && hasForgotten(answer.tip())) {
            disownedTerm = log.lastTerm();
            bootAnew();
        }
        boolean current = frame.term() == term() || frame instanceof LogFrame.PollAnswer;
        if (current && !(role instanceof Follower) && !lineage.admits(member, frame)) {
            return;
        }
        if (frame instanceof LogFrame.PollAnswer) {
            role.receive(member, frame);
        } else if (frame.term() < term()) {
            if (fromLeader) {
                network.send(member, new LaterTerm(term()));
            }
        } else if (frame instanceof VoteRequest request) {
            voter.vote(member, request);
        } else if (fromLeader && role instanceof Leader leader) {
            leader.meetRival(member);
        } else {
            if (fromLeader && !member.equals(role.leader())) {
                standing.following();
                become(new Follower(this, member));
            }
            role.receive(member, frame);
        }
    }

    /**
     * The restart rule: a boot is verified once it holds a committed entry that names it. Precedes each promise. The first
     * roll need not have committed: every founder had an empty log when it voted for that leader, so nothing can be lost.
     */
    void verifyIfNamed() {
        lineage.checkRoll();
        // An operator's trust alone vouches for nothing, since a restart ends that.
        if ((!verified || !standing.vouched())
                && log.rollAt(Math.min(Math.max(log.commit(), 1), log.synced())).names(self, boot)
                && standing.vouch()) {
            verified = true;
        }
        resumption.leaveEvidence();
    }

    /** A halt that has not committed may be a deposed leader's, and come to nothing. */
    String halt() {
        return log.rollAt(log.commit()).halt();
    }

    /** Just after its start it does not know how much of its log has committed. */
    private boolean replays() {
        return applier.replaying() && applier.applied() < Math.max(log.commit(), lastIndexAtStart);
    }

    private String waitingFor() {
        if (!storage.fault().isEmpty()) {
            return self + LogStatus.DISK_FAILS + storage.fault();
        }
        return mustWaitForRoom()
                ? self + " cannot catch up until its disk has room for the mail that waits"
                : role.waitingFor();
    }

    LogStatus status() {
        return new LogStatus(
                term(),
                Objects.requireNonNullElse(role.leader(), ""),
                verified,
                log.roll().electors(),
                log.roll().joint(),
                log.roll().learners(),
                log.roll().aimVersion(),
                log.lastIndex(),
                applier.applied(),
                log.appendedBytes(),
                waitingFor(),
                standing.knownLoss(),
                role.unheard(),
                replays() ? List.of(self) : role.farBehind(),
                halt(),
                boot);
    }
}
