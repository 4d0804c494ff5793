package dev.hopmail.core.depot.state;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.Hold;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.hold.PastHolds;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.parcel.OldPieces;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.parcel.SegmentFrame;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.Crash;
import dev.hopmail.core.uplink.HostFrame;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a depot logs. Each is checked again when it is applied, since others may have come between. */
public sealed interface DepotRecord {
    /** The tag of the one that is written in place as it is declared. */
    int ACCEPT = 5;

    @Tag(1)
    record Commit(HostFrame.Turned turn) implements DepotRecord {}

    @Tag(2)
    record Fail(HostFrame.Failed failure) implements DepotRecord {}

    @Tag(3)
    record Start(HostFrame.Starting starting) implements DepotRecord {}

    /**
     * Replaces an attachment, or makes one if {@code replaces} is 0. {@code hostLost} counts against the agent.
     *
     * @param hostAheadMicros how far that host's clock was ahead, which says what timers were due there
     */
    @Tag(4)
    record Attach(
            String agent,
            long incarnation,
            long replaces,
            boolean hostLost,
            @Since(4) long hostAheadMicros) implements DepotRecord {
        public Attach(String agent, long incarnation, long replaces, boolean hostLost) {
            this(agent, incarnation, replaces, hostLost, 0);
        }
    }

    /** Whatever an envelope asks: saving mail, settling it, vouching, forgetting a lane, or a client's operation. */
    @Tag(ACCEPT)
    record Accept(Envelope envelope) implements DepotRecord {}

    /**
     * Ends an incarnation. Inside the district that is the whole hop; otherwise it freezes the agent into a parcel.
     *
     * @param chain the depots that the agent will have passed since its home last heard of it
     * @param evensOut nothing forces it, so it is dropped unless {@link Binding#freeToReturn} still holds
     * @param hostAheadMicros as in {@link Attach}, of the host that it leaves
     * @param hostRemoved that host was removed before the agent had run there, so even one that stays may go
     * @param headBytes the footprint of the letters that its parcel carries, or 0 for all that this depot has
     */
    @Tag(6)
    record Depart(
            String agent,
            long incarnation,
            int depot,
            String host,
            Arrival.Cause cause,
            int chain,
            @Since(3) boolean evensOut,
            @Since(4) long hostAheadMicros,
            @Since(REMOVAL_LEVEL) boolean hostRemoved,
            @Since(8) int headBytes)
            implements DepotRecord {
        public static final int REMOVAL_LEVEL = 7;

        Depart diverted() {
            return new Depart(
                    agent,
                    incarnation,
                    depot,
                    host,
                    Arrival.Cause.DIVERTED,
                    chain,
                    evensOut,
                    hostAheadMicros,
                    hostRemoved,
                    headBytes);
        }
    }

    /** Freezes an agent into a parcel for its host's new depot. {@code chain} is as in {@link Depart}. */
    @Tag(70)
    record FollowHost(String agent, long incarnation, int depot, int chain) implements DepotRecord {}

    /** By that version of the map the host is in another district, so no leader with an older one may serve it again. */
    @Tag(71)
    record CedeHost(String host, long mapVersion) implements DepotRecord {
        /** Stands for the hosts that were added to other districts. An older map cannot say where a hold is in force. */
        public static final String ADDED = "";
    }

    @Tag(7)
    record FailHop(String agent, long incarnation, HopFailure failure) implements DepotRecord {}

    /** Only logs before format 5 hold it. */
    @Tag(8)
    record ReceiveOld(int source, OldPieces.Piece piece) implements DepotRecord {}

    @Tag(18)
    record Receive(int source, ParcelFrame.Piece piece) implements DepotRecord {}

    @Tag(9)
    record Landed(Parcel.Id parcel) implements DepotRecord {}

    /** Adds the next letters of a resident's tail to its mailbox. */
    @Tag(140)
    @Since(8)
    record Fetched(SegmentFrame.Piece piece) implements DepotRecord {}

    /** Drops segments that this depot holds, and that their agents are done with. */
    @Tag(141)
    @Since(8)
    record FreeSegments(List<Segment.Id> segments) implements DepotRecord {}

    /** The depots that held these spent segments have freed them. */
    @Tag(142)
    @Since(8)
    record ForgetSegments(List<Segment.Id> segments) implements DepotRecord {}

    /** Removes a pointer to exactly that incarnation. */
    @Tag(10)
    record Expire(String agent, long incarnation) implements DepotRecord {}

    /** Gives an attempt to the process of the agent's host that has that boot. */
    @Tag(11)
    record Release(
            String agent,
            long incarnation,
            long effect,
            @Since(4) long boot) implements DepotRecord {}

    /** From format 3 on it is only for a command that may repeat one which a restore has lost. */
    @Tag(12)
    record EndEffect(String agent, long incarnation, long effect, Outcome.Status status, String detail)
            implements DepotRecord {}

    /** Removes an agent whose home has committed its retirement. */
    @Tag(13)
    record Bury(String agent) implements DepotRecord {}

    /** A turn on mail that may not have been saved yet, with what its lane check needs. */
    @Tag(14)
    record SaveAndCommit(HostFrame.Turned turn, long prev, long vouched) implements DepotRecord {}

    /** A turn on an outside sender's message that its host was sent early, with what identifies that message. */
    @Tag(15)
    record CommitPreviewed(HostFrame.Turned turn, long epoch, long digest) implements DepotRecord {}

    /** {@code waitMicros} is the back-off, if the attempt failed and another may follow. */
    @Tag(16)
    record EndAttempt(HostFrame.Performed attempt, long waitMicros) implements DepotRecord {}

    /** Gives an effect up. Its outcome depends on how far its attempts have got by then. */
    @Tag(17)
    record Abandon(String agent, long incarnation, long effect, boolean expired, String reason)
            implements DepotRecord {}

    /** That process has no attempt at the effect under way, by its host's word, which may add that one was confirmed. */
    @Tag(50)
    record CloseAttempts(
            String agent,
            long effect,
            Holders.Holder holder,
            boolean acted,
            @Since(Holders.TRACED_LEVEL) boolean settled)
            implements DepotRecord {}

    /** The announced turn has stopped, and did not commit. */
    @Tag(33)
    record Stop(long attachment) implements DepotRecord {}

    /** Parks a staying agent for the drain that this version of the map shows, or with 0 ends that. */
    @Tag(25)
    record Park(String agent, long incarnation, long mapVersion) implements DepotRecord {}

    /** Fences a copy and starts no other. */
    @Tag(24)
    record Detach(long attachment) implements DepotRecord {}

    /** Removes a sender's letter with that number, and the earlier ones to its receiver, who has saved them. */
    @Tag(40)
    record Settle(long attachment, long seq) implements DepotRecord {}

    /** Forgets a lane, if its sender's mark covers all of it. */
    @Tag(41)
    record Forget(long attachment, String sender, long mark) implements DepotRecord {}

    /** Only in format 4: entries of other groups on which this log rests. A restore compares copied folders by it. */
    @Tag(31)
    record Heard(Map<Integer, LogPosition> positions) implements DepotRecord {}

    /** Only logs of format 4 hold it. A copy of that home from before that entry has a buried agent as alive. */
    @Tag(32)
    record Retirements(Map<Integer, LogPosition> positions) implements DepotRecord {}

    /** Only logs of format 4 hold it: the operator's step after a restore. */
    @Tag(30)
    record Restored(long stamp, long quietMicros) implements DepotRecord {}

    /** Resumes an agent that was paused under that canary, which has ended. */
    @Tag(80)
    @Since(Canary.LEVEL)
    record Pardon(String agent, long canary) implements DepotRecord {}

    /** In that step, the share has had so many turns here on the candidate, and so many before its jar arrived. */
    @Tag(88)
    @Since(Canary.HARM_LEVEL)
    record Tried(Canary step, long turns, long oldTurns) implements DepotRecord {}

    /** An agent that has lost several hosts in a row may run again. */
    @Tag(85)
    @Since(Crash.LEVEL)
    record EndRest(String agent) implements DepotRecord {}

    /** Gives an agent its place in a ring that is to drain, or ends that. */
    @Tag(57)
    record SetRing(String agent, long incarnation, @Nullable Ring ring) implements DepotRecord {}

    /** Holds that the depot takes on its own authority. {@code host} is empty unless one has handed them in after a restore. */
    @Tag(120)
    @Since(8)
    record PlaceHolds(List<Hold> holds, @Since(9) String host) implements DepotRecord {}

    /** How that version of the roster's book differs from the depot's. It lacks the {@code missing} ones, and has not said why. */
    @Tag(121)
    @Since(8)
    record LearnHolds(
            long version, List<Hold> listed, List<String> released, List<String> missing, PastHolds.Image past)
            implements DepotRecord {}

    /** The attempt under way is that command's last, even if the hold that {@code by} names is released meanwhile. */
    @Tag(122)
    @Since(8)
    record Withdraw(String agent, long incarnation, long effect, String by) implements DepotRecord {}

    /** Outcomes that became unknown elsewhere, or before level 8. */
    @Tag(123)
    @Since(8)
    record NoteUnknown(List<UnknownOutcome> outcomes) implements DepotRecord {}

    /** That command has been resolved elsewhere. */
    @Tag(124)
    @Since(8)
    record ForgetUnknown(String id) implements DepotRecord {}

    /** The host whose spool has last fed that source of the agent has been removed. It is empty if the mark names none. */
    @Tag(166)
    @Since(9)
    record EndSpool(String agent, String source, String host) implements DepotRecord {}
}
