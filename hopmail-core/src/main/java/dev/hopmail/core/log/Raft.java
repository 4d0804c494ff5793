package dev.hopmail.core.log;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Invariant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Raft (Ongaro's dissertation) with the restart rule, which keeps committed entries safe when a minority of the members
 * come back with old or empty disks. {@link Quorum} states the rule.
 *
 * <p>A {@link Replica} is one boot of the member, and is always a {@link Follower}, {@link Candidate} or {@link Leader}.
 */
public final class Raft implements ReplicatedLog {
    /** What stays the same through a member's boots. */
    record Setup(
            Env env,
            Network network,
            StateMachine machine,
            Storage storage,
            String self,
            List<String> founders,
            LogTuning tuning,
            FoundingMark mark,
            BooleanSupplier permitted) {}

    private static final long TRIM_NANOS = 2_000_000_000;

    private final Setup setup;
    private MembershipGoal aim;
    private @Nullable Replica replica;

    private Raft(Setup setup) {
        this.setup = setup;
        this.aim = new MembershipGoal(setup.founders(), 0, false);
    }

    /**
     * Makes a member's log.
     *
     * @param founders the members with which the group was created: the same list for ever, and for every member. One
     *     that is not in it can only be brought in by a leader, so it never founds a second group.
     */
    public static Factory factory(Storage storage, String self, List<String> founders) {
        return factory(storage, self, founders, LogTuning.DEFAULT);
    }

    public static Factory factory(Storage storage, String self, List<String> founders, LogTuning tuning) {
        return factory(storage, self, founders, tuning, FoundingMark.NONE, () -> true);
    }

    /** The same, for a member that founds its group only while it is {@code permitted} to, and has no mark. */
    public static Factory factory(
            Storage storage,
            String self,
            List<String> founders,
            LogTuning tuning,
            FoundingMark mark,
            BooleanSupplier permitted) {
        return (env, network, machine) -> new Raft(
                new Setup(env, network, machine, storage, self, List.copyOf(founders), tuning, mark, permitted));
    }

    @Override
    public void start() {
        boot(setup.storage().open(setup.env(), this::bootAfterDamage));
        setup.env()
                .every(
                        TimeUnit.MILLISECONDS.toNanos(setup.tuning().tickMillis()),
                        () -> replica().tick());
        setup.env().every(TRIM_NANOS, () -> replica().log.trim());
    }

    private void boot(Storage.Recovered disk) {
        replica = new Replica(setup, disk, aim);
        replica.applier.advance();
    }

    /** A member that has lost part of its disk must not go on counting as verified, so it takes a new boot id. */
    private void bootAfterDamage(Storage.Recovered disk) {
        replica().end();
        setup.machine().clear();
        boot(disk);
    }

    private Replica replica() {
        return Objects.requireNonNull(replica, "the log has not been started");
    }

    @Override
    public void receive(String member, LogFrame frame) {
        replica().receive(member, frame);
    }

    @Override
    public LogFrame.Clock clockFor(String member) {
        return replica().lostTime.shownTo(member);
    }

    @Override
    public void arriving(String member) {
        replica().role().arriving(member);
    }

    @Override
    public void linkClosed(String member) {
        replica().role().linkClosed(member);
    }

    @Override
    public void flush() {
        replica().flush();
    }

    @Override
    public void propose(Slice entry) {
        Invariant.check(replica().role() instanceof Leader, "only a leader proposes");
        replica().log.append(new LogEntry(term(), false, entry));
    }

    @Override
    public void confirm(Runnable action) {
        if (replica().role() instanceof Leader leader) {
            leader.confirm(action);
        }
    }

    @Override
    public boolean couldTransferTo(String member) {
        return replica().role() instanceof Leader leader && leader.couldSucceed(member);
    }

    @Override
    public void transferTo(String member) {
        if (replica().role() instanceof Leader leader) {
            leader.transferTo(member);
        }
    }

    @Override
    public boolean stepDownFor(List<String> members) {
        return replica().role() instanceof Leader leader && leader.stepDownFor(members);
    }

    @Override
    public void linesMeasured(boolean slow, Set<String> congested) {
        replica().slow = slow;
        replica().congested = congested;
    }

    @Override
    public void aimFor(MembershipGoal goal) {
        Invariant.check(!goal.members().isEmpty(), "a group needs a member");
        aim = goal;
        if (replica != null) {
            replica.aim = aim;
        }
    }

    @Override
    public void trustDisk() {
        replica().verified = true;
        replica().lineage.trusted();
    }

    @Override
    public CommittedLog committed() {
        return replica().committed;
    }

    @Override
    public long cachedBytes() {
        return replica().log.cachedBytes();
    }

    @Override
    public long commitIndex() {
        return replica().log.commit();
    }

    @Override
    public long appliedIndex() {
        return replica().applier.applied();
    }

    @Override
    public long lastIndex() {
        return replica().log.lastIndex();
    }

    @Override
    public long syncedIndex() {
        return replica().log.synced();
    }

    @Override
    public boolean copying() {
        return replica().role().copying();
    }

    @Override
    public int mostPieces() {
        return replica().role().mostPieces();
    }

    @Override
    public Landmark landmark() {
        return asLeader().landmark();
    }

    @Override
    public boolean lacks(Landmark landmark) {
        return replica().log.lacks(landmark);
    }

    @Override
    public long founding() {
        return replica().log.roll().history().founding();
    }

    @Override
    public boolean sealed(Landmark landmark) {
        return asLeader().sealed(landmark);
    }

    @Override
    public boolean owns(Landmark landmark) {
        LocalLog log = replica().log;
        History history = log.roll().history();
        return history.relationTo(landmark, log.end()) == History.Relation.CONTAINS
                || (!history.key().isEmpty() && new Seals(history.key()).genuine(landmark));
    }

    @Override
    public void halt(String reason) {
        asLeader().halt(reason);
    }

    @Override
    public boolean halting() {
        return !replica().log.roll().halt().isEmpty();
    }

    @Override
    public String halted() {
        return replica().halt();
    }

    @Override
    public Checks checks() {
        return replica().log.roll().checks();
    }

    @Override
    public void record(Checks checks) {
        asLeader().record(checks);
    }

    private Leader asLeader() {
        Invariant.check(replica().role() instanceof Leader, "only a leader answers for its log's past");
        return (Leader) replica().role();
    }

    @Override
    public boolean elected() {
        return replica != null && replica.role() instanceof Leader;
    }

    @Override
    public boolean foundedThisTerm() {
        return asLeader().founder;
    }

    @Override
    public long term() {
        return replica == null ? 0 : replica.term();
    }

    @Override
    public @Nullable String leader() {
        return replica == null ? null : replica.role().leader();
    }

    @Override
    public LogStatus status() {
        return replica().status();
    }

    @Override
    public SiteStanding siteStanding() {
        LocalLog log = replica().log;
        String fault = setup.storage().fault();
        return new SiteStanding(
                log.end(),
                log.roll().voters(),
                log.roll().former(),
                log.roll().rejoined(),
                replica().verified,
                fault.isEmpty() ? replica().standing.knownLoss() : "its disk fails: " + fault,
                elected() && log.commit() >= log.rollIndex());
    }

    @Override
    public String secret(String purpose) {
        String key = replica().log.roll().history().key();
        return key.isEmpty() ? "" : new Seals(key).secret(purpose);
    }
}
