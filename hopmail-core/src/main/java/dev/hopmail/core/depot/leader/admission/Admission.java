package dev.hopmail.core.depot.leader.admission;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.Parking;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.Lease;
import dev.hopmail.core.uplink.TurnBytes;
import java.util.List;

/**
 * Gives each host a window for its turns, and tells it what has been applied. Hosts hold their own timers back by how
 * long that takes. While half of them do, the depot is behind, and lets few agents hop in.
 */
public final class Admission {
    private static final int TURN_BYTES_IN_ALL = 64 << 20;
    // About a second of work for a server whose code is cold.
    private static final int BASE_TURN_BYTES = 256 << 10;
    // A host's pings pass its large turns, so they cannot bring the credit for those.
    private static final int MOST_UNPULSED_BYTES = 128 << 10;
    private static final long BEHIND_NANOS = 1_000_000_000;
    // The windows of an overloaded depot grow for seconds between cuts, and agents would flow in during each lull.
    private static final long CALM_NANOS = 5_000_000_000L;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final Uplinks uplinks;
    private final PingQueue pings = new PingQueue(this::pulseOnceApplied);
    private final Credits<String> credits;
    private long tickedAt;
    private boolean closed;
    private boolean holding;
    private long keptUpAt;
    private long heldBackAt;
    private int agentsThen;

    public Admission(GroupContext<DepotRecord> context, DepotState state, Uplinks uplinks) {
        this.context = context;
        this.state = state;
        this.uplinks = uplinks;
        tickedAt = context.env().nanos();
        credits = new Credits<>(BASE_TURN_BYTES, tickedAt);
        tick();
    }

    public void tick() {
        long now = context.env().nanos();

        int hosts = Math.max(1, context.topology().district(context.group()).size());
        // Hosts' frames wait unseen in their sockets, for as long as a burst takes.
        long waitNanos = Math.max(now - tickedAt, context.env().inboxNanos());
        tickedAt = now;
        credits.review(now, new Credits.Load(hosts, waitNanos, 0, 0, TURN_BYTES_IN_ALL));
        pings.tick(waitNanos);
        if (uplinks.halfHoldTimers()) {
            if (!holding) {
                keptUpAt = now;
                agentsThen = state.agents().size();
            }
            holding = true;
            heldBackAt = now;
        } else if (now - heldBackAt > CALM_NANOS) {
            holding = false;
        }
    }

    public void turnReceived(HostSession session, TurnBytes turn) {
        long weight = turn.weight();
        session.turnsReceived += weight;
        session.timerWeight += turn.kind() == Input.Kind.TIMER ? weight : 0;
        credits.took(session.host, weight);
        pulseIfDue(session);
    }

    /** Before its host's window can fill with turns that it would hear nothing of. */
    private void pulseIfDue(HostSession session) {
        if (session.turnsReceived - session.turnsPulsed >= Math.min(MOST_UNPULSED_BYTES, session.turnWindow / 2)) {
            pulseOnceApplied(session, 0);
        }
    }

    public void pinged(HostSession session, Uplinks.Uplink uplink, long nanos) {
        pings.add(session, uplink, nanos);
    }

    /** The leader has begun on other groups' mail that cost that much credit. */
    public void mailTaken(long bytes) {
        pings.mailTaken(bytes);
    }

    /** Returns the host's credit for all the turns that it has sent so far. */
    private void pulseOnceApplied(HostSession session, long ping) {
        Uplinks.Uplink uplink = session.uplink;
        long turns = session.turnsReceived;
        session.turnsPulsed = turns;
        context.afterCommit(() -> {
            if (session.uplink == uplink) {
                session.turnsApplied = turns;
                session.send(pulse(session, ping));
                pulseIfDue(session);
            }
        });
    }

    /** While it is closed, each pulse tells its host to start no more turns. */
    void setClosed(boolean closed) {
        this.closed = closed;
    }

    /** The time, followed by a pulse, renews the host's {@link Lease}. */
    public void answer(HostSession session, Uplinks.Uplink uplink, HostFrame.Beat beat) {
        uplink.link.send(pulse(session), Frame.PATIENCE_NANOS);
        pulseIfDue(session);
        session.leases.asked(uplink.boot);
        if (uplink.mayRenewLease(beat)) {
            context.confirm(() -> {
                if (uplink.open) {
                    uplink.link.send(uplinks.timeFor(uplink, beat.askedNanos(), session.holds.digest()));
                    uplink.link.send(pulse(session));
                }
            });
        }
    }

    DepotFrame.Pulse pulse(HostSession session) {
        return pulse(session, 0);
    }

    private DepotFrame.Pulse pulse(HostSession session, long ping) {
        // Some of a moving host's agents may be on their way, and it must not stop before they have come.
        int agents = Math.max(
                session.moving() ? 1 : 0, session.agents.size() - (session.drainKnown ? Parking.countAt(session) : 0));
        session.turnWindow = credits.grantTo(session.host);
        return new DepotFrame.Pulse(
                context.term(),
                session.turnsApplied,
                closed ? 0 : session.turnWindow,
                ping,
                context.gathering().timerNanos(session.leastGapNanos),
                agents);
    }

    /** Agents that are created here or rescued were not attracted, so they are no sign of swelling. */
    public void landed(Resident agent) {
        if (holding && agent.lastCause() != Arrival.Cause.HOPPED) {
            agentsThen++;
        }
    }

    /** Whether its hosts have held timers back for a while. */
    public boolean behind() {
        return holding && heldBackAt - keptUpAt > BEHIND_NANOS;
    }

    /** Whether they still do. */
    public boolean strained() {
        return behind() && heldBackAt == tickedAt;
    }

    /** A depot that is behind lets its agents leave late, so it would fill up if they arrived at the full rate. */
    private boolean swelling() {
        return behind() && state.agents().size() > agentsThen + agentsThen / 8;
    }

    /** Even before it swells, since the hops that have gathered meanwhile would all arrive at once. */
    public Grant grant(Grant usual) {
        int share = agentsThen / 8 / context.topology().depots().size();
        Grant grant = usual.withHeld(context.headroom().roughlyHeld());
        return behind() ? grant.withHops(swelling() ? 1 : share) : grant;
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        List<String> late = uplinks.all().stream()
                .filter(uplink -> uplink.open && uplink.timersHeldMicros > BEHIND_NANOS / 1_000)
                .map(uplink -> uplink.host)
                .toList();
        if (behind() || !late.isEmpty()) {
            String where = behind()
                    ? "in its district"
                    : "on " + late.getFirst() + (late.size() > 1 ? " and " + (late.size() - 1) + " more hosts" : "");
            alerts.add(new DepotStatus.Alert(
                    "overloaded",
                    "group-" + context.group(),
                    "timers " + where + " wait, because more is offered than its leader, disks or links can commit"
                            + (swelling() ? "; hops into it wait too" : "")));
        }
    }
}
