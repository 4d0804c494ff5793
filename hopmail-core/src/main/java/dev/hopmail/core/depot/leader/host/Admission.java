package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.flow.DelayWindow;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.List;

/**
 * Shares out what the depot can commit. Each host gets a window for all its turns, and a smaller one within which it may
 * fire timers, since that is where load begins. The timers' window follows the time that a commit takes, so an overload
 * waits as overdue timers, which cost nothing, and mail passes short queues.
 */
public final class Admission {
    private static final long TARGET_NANOS = 15_000_000;
    private static final int TURN_BYTES_IN_ALL = 64 << 20;
    private static final int LEAST_TIMER_BYTES_IN_ALL = 256 << 10;
    private static final int RESTING_TIMER_BYTES = 256 << 10;
    // A depot that takes longer than this over little work is slow itself.
    private static final long MOST_JITTER_NANOS = 100_000_000;
    private static final int MOST_PULSE_BYTES = 64 << 10;
    private static final long BEHIND_NANOS = 1_000_000_000;
    // The window of an overloaded depot grows for seconds between cuts, and agents would flow in during each lull.
    private static final long CALM_NANOS = 5_000_000_000L;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final DelayWindow timers;
    private int turnBytes;
    // All hosts' turns, by weight.
    private long received;
    private long applied;
    private boolean closed;
    private long keptUpAt;
    private long heldBackAt;
    private int agentsThen;

    public Admission(GroupContext<DepotRecord> context, DepotState state) {
        this.context = context;
        this.state = state;
        this.timers =
                new DelayWindow(TARGET_NANOS, RESTING_TIMER_BYTES, context.env().nanos());
        tick();
    }

    public void tick() {
        long now = context.env().nanos();
        int hosts = Math.max(1, context.topology().district(context.group()).size());
        turnBytes = Math.clamp(TURN_BYTES_IN_ALL / hosts, 512 << 10, 8 << 20);
        timers.review(now, Math.max(8 << 10, LEAST_TIMER_BYTES_IN_ALL / hosts), turnBytes / 2);
        if (timers.shrankWithin(GroupContext.TICK_NANOS, now)) {
            heldBackAt = now;
        } else if (!timers.shrankWithin(CALM_NANOS, now)) {
            keptUpAt = now;
            heldBackAt = now;
            agentsThen = state.agents().size();
        }
    }

    /** Counts a turn, and returns the host's credit once enough have been applied. */
    public void turnReceived(HostSession session, long weight) {
        session.turnsReceived += weight;
        received += weight;
        // About as much again is on its way here, or has been applied without the host's knowing yet.
        timers.used(2 * (session.turnsReceived - session.turnsApplied));
        long window = Math.min(timers.size(), session.timerBytesTold);
        if (session.turnsReceived - session.turnsPulsed >= Math.min(window / 4, MOST_PULSE_BYTES)) {
            Uplinks.Uplink uplink = session.uplink;
            long turns = session.turnsReceived;
            long receivedThen = received;
            long proposedAt = context.env().nanos();
            session.turnsPulsed = turns;
            context.afterCommit(() -> {
                sample(context.env().nanos() - proposedAt);
                applied = receivedThen;
                if (session.uplink == uplink) {
                    session.turnsApplied = turns;
                    session.send(pulse(session));
                }
            });
        }
    }

    private void sample(long commitNanos) {
        if (received - applied > LEAST_TIMER_BYTES_IN_ALL || commitNanos > MOST_JITTER_NANOS) {
            timers.sample(commitNanos);
        } else {
            timers.sampleUnloaded(commitNanos);
        }
    }

    /** While it is closed, each pulse tells its host to start no more turns. */
    void setClosed(boolean closed) {
        this.closed = closed;
    }

    public DepotFrame.Pulse pulse(HostSession session) {
        session.timerBytesTold = (int) timers.size();
        return new DepotFrame.Pulse(
                context.term(), session.turnsApplied, closed ? 0 : turnBytes, session.timerBytesTold);
    }

    /** Whether it has been holding timers back for a while. */
    public boolean behind() {
        return heldBackAt - keptUpAt > BEHIND_NANOS;
    }

    /** A depot that is behind lets its agents leave late, so it would fill up if they arrived at the full rate. */
    private boolean swelling() {
        return behind() && state.agents().size() > agentsThen + agentsThen / 8;
    }

    /** Even before it swells, since the hops that have gathered meanwhile would all arrive at once. */
    public Grant grant(Grant usual) {
        int share = agentsThen / 8 / context.topology().depots().size();
        return behind() ? usual.withHops(swelling() ? 1 : share) : usual;
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        if (behind()) {
            alerts.add(new DepotStatus.Alert(
                    "overloaded",
                    "group-" + context.group(),
                    "timers in its district wait, because more is offered than its leader, disks or links can commit"
                            + (swelling() ? "; hops into it wait too" : "")));
        }
    }
}
