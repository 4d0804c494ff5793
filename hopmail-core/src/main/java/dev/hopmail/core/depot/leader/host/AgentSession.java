package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.Resident;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What only the leader knows of a resident. Losing it costs time and nothing else.
 *
 * <p>What every message reads lies in this object itself. For the rest, each owner has a {@link Part}.
 */
public final class AgentSession implements Resident.LeaderData {
    /** What one owner keeps for an agent. No one else knows its class. */
    public interface Part {}

    /** The first incarnation of its stay in this depot, or the one that this leader found. */
    public final long firstIncarnation;

    /** When this leader took it over, from an earlier one or from another depot. */
    public final long sinceNanos;

    /** How much unsaved mail its host has been handed. */
    int handed;

    // The slots of the oldest and the newest of that.
    int firstHanded;
    int lastHanded;

    /** The round of the last letter that it sent alone. */
    public long lastLoneRound;

    /** Outside mail that its host has been sent early, oldest first. While empty it is a shared list, which is in the cache. */
    List<Preview> previews = List.of();

    public @Nullable HostSession host;
    /** Its place among that host's agents. */
    int seat;

    /** Whether its host has its current attachment, in the current session. */
    public boolean loaded;

    boolean everLoaded;

    /** Its parking for a drain has been proposed or committed, so none of its effects starts. */
    public boolean parked;

    /** It has not been sent to its host because that drains. */
    boolean withheld;

    /** A departure or a hop's failure has been proposed and not applied. */
    public boolean leaving;

    /** Entries sent to the host and not yet consumed. */
    int delivered;

    long deliveredBytes;

    /** The part of its mailbox that does not count against the cap, as {@link MailboxRoom} keeps it. */
    long excusedFill = MailboxRoom.UNMEASURED;

    /** Its mail that cannot be sent yet, but for that to absent depots. */
    public long waitingBytes;
    /** That mail has used up its share. */
    public boolean overShare;
    /** How many of its queues are too long. */
    public int longQueues;
    /** Its mail is passed on to a receiver that is too slow. */
    public boolean slowed;
    /** Whether any of those three holds, as its host was last told. */
    public boolean timersHeld;
    /** No lane is forgotten before this time, so that a vouching can land. */
    public long doubtUntil;

    /** Null until one of its turns has had to be measured. */
    @Nullable
    public Holds holds;

    // Each of these is null until its owner needs it.
    public @Nullable Part effects;
    public @Nullable Part hop;
    public @Nullable Part waiters;
    public @Nullable Part roomCalls;

    public @Nullable Part pressure;

    private final EnvelopePool pool;

    public AgentSession(long firstIncarnation, long now, EnvelopePool pool) {
        this.pool = pool;
        this.firstIncarnation = firstIncarnation;
        this.sinceNanos = now;
        this.doubtUntil = now;
    }

    public static AgentSession of(Resident agent) {
        return (AgentSession) Objects.requireNonNull(agent.session);
    }

    @Override
    public long peekHeader() {
        return lastLoneRound + firstHanded + (host == null ? 0 : 1) + (waiters == null ? 0 : 1);
    }

    @Override
    public long peekQueues() {
        return pool.get(firstHanded).peek();
    }

    @Override
    public long peekSender() {
        return pool.get(firstHanded).peekPeer();
    }

    public Holds holds() {
        if (holds == null) {
            holds = new Holds();
        }
        return holds;
    }

    /** Its turn that waits for room. */
    public @Nullable Hold hold() {
        return holds == null ? null : holds.hold;
    }

    public boolean timersWait() {
        Hold hold = hold();
        return timersHeld || (hold != null && hold.timer());
    }
}
