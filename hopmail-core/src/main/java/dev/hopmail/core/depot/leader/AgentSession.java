package dev.hopmail.core.depot.leader;

import dev.hopmail.core.depot.leader.host.EarlyPosts;
import dev.hopmail.core.depot.leader.host.EnvelopePool;
import dev.hopmail.core.depot.leader.host.HeldTurns;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.PassQuota;
import dev.hopmail.core.depot.leader.host.PooledEnvelope;
import dev.hopmail.core.depot.leader.host.Releases;
import dev.hopmail.core.depot.leader.host.Stall;
import dev.hopmail.core.depot.leader.query.Inquiries;
import dev.hopmail.core.depot.state.Resident;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What only the leader knows of a resident. Losing it costs time and nothing else. */
public final class AgentSession implements Resident.LeaderData {
    /** The first incarnation of its stay in this depot, or the one that this leader found. */
    public final long firstIncarnation;
    /** How much unsaved mail its host has been handed. */
    public int handed;
    // The slots of the oldest and the newest of that.
    public int firstHanded;
    public int lastHanded;
    /** The round of the last letter that it sent alone. */
    public long lastLoneRound;
    // While empty, as they nearly always are, the next two are one shared list, which is in the cache.
    /** Outside mail that its host has been sent early, oldest first. */
    public List<EarlyPosts.Preview> previews = List.of();

    /** Clients that wait for one of its turns, or for its move. */
    public List<Inquiries.Waiter> waiters = List.of();
    /** Null until it has an effect. */
    public Releases.@Nullable Progress effects;

    public final HopDelay hopDelay = new HopDelay();

    public @Nullable HostSession host;
    /** Whether its host has its current attachment, in the current session. */
    public boolean loaded;
    /** Its parking for a drain has been proposed or committed, so none of its effects starts. */
    public boolean parked;
    /** It has not been sent to its host because that drains. */
    public boolean withheld;
    /** While its host drains, the last effect that may still start there. */
    public long lastBeforeDrain = Long.MAX_VALUE;
    /** How many effects it had recorded when they were last looked at. */
    public long effectsSeen;
    /** Entries sent to the host and not yet consumed. */
    public int delivered;

    public long deliveredBytes;
    /** How much returned mail its host is still to be sent ahead of its messages. */
    public long returnsAhead;
    /** Null until it has had a backlog, or has held mail on a host that had no room. */
    public @Nullable Stall stall;
    /** Its mail that cannot be sent yet. */
    public long waitingBytes;
    /** That mail has used up its share. */
    public boolean timersHeld;

    /** Its turn that waits for memory. */
    public HeldTurns.@Nullable Hold hold;
    /** Such turns by their messages' senders, if only those senders' mail waits. */
    public Map<String, HeldTurns.Hold> passedOver = Map.of();
    /** Null until a turn of it has looked like part of a cascade. */
    public @Nullable PassQuota passQuota;
    /** The last attachment on which a turn was held, which fences the turns behind that. */
    public long heldAttachment;

    /** The shortage of memory in which it last grew, and its size when that began. */
    public int shortage;

    public long footprintBeforeShortage;
    /** Its last turn that was let in for the sake of its mailbox. */
    public HeldTurns.@Nullable Loan loan;
    /** Its turns, and the time, when mail was last called for it. */
    public long calledAtTurn;

    public long calledAtNanos;
    public long callsSinceTurn;
    /** A departure or a hop's failure has been proposed and not applied. */
    public boolean leaving;
    /** Whether its home has acknowledged an incarnation of this stay. */
    public boolean homeKnows;
    /** No lane is forgotten before this time, so that a vouching can land. */
    public long doubtUntil;

    private final EnvelopePool pool;

    AgentSession(long firstIncarnation, long now, EnvelopePool pool) {

        this.pool = pool;
        this.firstIncarnation = firstIncarnation;
        this.doubtUntil = now;
    }

    public static AgentSession of(Resident agent) {
        return (AgentSession) Objects.requireNonNull(agent.session);
    }

    @Override
    public long peekHeader() {
        return lastLoneRound + firstHanded + (host == null ? 0 : 1) + waiters.size();
    }

    @Override
    public long peekQueues() {
        PooledEnvelope first = pool.find(firstHanded);
        return first == null ? 0 : first.slot + first.peek();
    }

    public boolean timersWait() {
        return timersHeld || (hold != null && hold.timer());
    }
}
