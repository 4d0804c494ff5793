package dev.hopmail.core.log;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.Env;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One member's view of its group's log. Members are named by their servers. */
public interface ReplicatedLog {
    /** How a member reaches the others: best effort, and never blocking. */
    interface Network {
        void send(String member, LogFrame frame);

        /** Bytes queued for that member in this process. */
        long backlogBytes(String member);
    }

    /** Makes a member's log, over its storage. */
    interface Factory {
        ReplicatedLog create(Env env, Network network, StateMachine machine);
    }

    /** Recovers from storage and starts its timers. */
    void start();

    void receive(String member, LogFrame frame);

    /** What must reach that member ahead of any other frame on a new link, from level 8. */
    LogFrame.Clock clockFor(String member);

    /** Part of a large frame has come from that member. */
    void arriving(String member);

    /** The link to that member closed, which hints that it died. */
    void linkClosed(String member);

    /** Writes and sends what has gathered since the last call. */
    void flush();

    /**
     * Appends a copy of an entry, only while the state machine has been told that it leads. Entries proposed in one leadership
     * are applied in order, with no gap and no other leader's entry between them.
     */
    void propose(Slice entry);

    /** Runs the action once a quorum has confirmed, after this call, that this member leads. Dropped if it does not. */
    void confirm(Runnable action);

    /** Whether this member leads, and that one is verified and caught up. */
    boolean couldTransferTo(String member);

    /** Hands leadership to that member, if it is verified and caught up. */
    void transferTo(String member);

    /**
     * Stops leading at once, and has whichever of those members holds most of the log stand. Unlike a transfer it does
     * not wait for a line that may never drain, so what has not crossed it is lost.
     *
     * @return false if none of them could win
     */
    boolean stepDownFor(List<String> members);

    /**
     * Takes the latest measurement of the network.
     *
     * @param slow whether this member should let the others stand first
     * @param congested the members that should be sent little, as long as a quorum does without them
     */
    void linesMeasured(boolean slow, Set<String> congested);

    /**
     * Tells every member who should be in the group. The leader moves there by safe steps, unless the group has already
     * moved toward an aim of a higher version.
     */
    void aimFor(MembershipGoal goal);

    /** The operator's override: counts this member as verified, even against {@link LogStatus#knownLoss}. */
    void trustDisk();

    long appliedIndex();

    /** The last entry that this member knows to be committed. */
    long commitIndex();

    /** To use at once, since it is of this boot. */
    CommittedLog committed();

    /** The heap that its entries take. */
    long cachedBytes();

    long lastIndex();

    /** The last entry that is on this member's disk. */
    long syncedIndex();

    /** Whether it sends or receives a copy that makes progress, for a member that is new or was away. */
    boolean copying();

    /** The furthest that any snapshot from its present leader has come. One that begins again adds nothing until it gets further. */
    int mostPieces();

    /** The last entry applied. Only while the state machine has been told that it leads, as are the next six. */
    Landmark landmark();

    /** Whether this log is known to lack that entry. */
    boolean lacks(Landmark landmark);

    /** Whether a leader of this group issued that landmark. */
    boolean sealed(Landmark landmark);

    /** Whether that landmark may be of this log. One that was begun afresh has another key, and an empty one has none. */
    boolean owns(Landmark landmark);

    /** Tells this log from one that was begun afresh in its place. Only while leading. */
    long founding();

    /** Appends a roll that halts the group for good, if it commits. */
    void halt(String reason);

    /** Whether this log has such a roll. */
    boolean halting();

    Checks checks();

    /** Appends a roll with those, for later leaders. */
    void record(Checks checks);

    /** Why the group is halted, or empty if this member knows of no committed halt. */
    String halted();

    /** Whether it has won the current term, even if it is still applying earlier terms' entries. */
    boolean elected();

    /** Whether this leader was elected with an empty log. */
    boolean foundedThisTerm();

    long term();

    /** The leader as far as this member knows, or null. */
    @Nullable
    String leader();

    LogStatus status();

    SiteStanding siteStanding();

    /** A secret for that purpose, which is the same at every member that has the group's first commit. Empty before that. */
    String secret(String purpose);
}
