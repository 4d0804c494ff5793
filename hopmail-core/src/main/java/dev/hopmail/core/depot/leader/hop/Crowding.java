package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Agents whose hosts have no room for them. Each is offered to other hosts, or again to its own if it must stay. */
final class Crowding {
    // Each offer costs a copy of the agent's state.
    private static final int FIRST_WAIT_TICKS = 200;
    private static final int LONGEST_WAIT_TICKS = 1_600;
    private static final int TICKS_PER_REVIEW = 10;
    private static final int OFFERS_PER_REVIEW = 64;
    private static final int MOST_ALERTS = 200;

    private static final class Wait {
        int ticks = FIRST_WAIT_TICKS / 2;
        long due;
        String host = "";
    }

    private final GroupContext<DepotRecord> context;
    private final Departures departures;
    private final Destinations destinations;
    private final Map<Resident, Wait> waits = new LinkedHashMap<>();
    private long ticks;

    Crowding(GroupContext<DepotRecord> context, Departures departures, Destinations destinations) {
        this.context = context;
        this.departures = departures;
        this.destinations = destinations;
    }

    void refused(Resident agent) {
        context.propose(new DepotRecord.Detach(agent.attachment));
        Wait wait = waits.computeIfAbsent(agent, _ -> new Wait());
        wait.ticks = Math.min(2 * wait.ticks, LONGEST_WAIT_TICKS);
        wait.due = ticks + wait.ticks;
        wait.host = agent.host;
    }

    void tick() {
        if (++ticks % TICKS_PER_REVIEW != 0 || waits.isEmpty()) {
            return;
        }
        waits.entrySet().removeIf(each -> isOver(each.getKey(), each.getValue()));
        List<Map.Entry<Resident, Wait>> due = waits.entrySet().stream()
                .filter(each -> each.getValue().due <= ticks && each.getKey().attachment == 0)
                .limit(OFFERS_PER_REVIEW)
                .toList();
        for (Map.Entry<Resident, Wait> each : due) {
            each.getValue().due = ticks + FIRST_WAIT_TICKS;
            offer(each.getKey());
        }
    }

    /** A host does not confirm a load, so one that it has not refused in a while has been taken. */
    private boolean isOver(Resident agent, Wait wait) {
        return !(agent.session instanceof AgentSession stay)
                || agent.ended
                || !agent.health.mayRun()
                || stay.parked
                || (stay.loaded && wait.due <= ticks);
    }

    private void offer(Resident agent) {
        if (AgentSession.of(agent).leaving) {
            return;
        }
        ClusterMap.Host host =
                agent.staying || EffectDispatcher.holdsDrain(agent) ? null : destinations.anywhere(agent);
        if (host == null || host.name().equals(agent.host)) {
            context.propose(new DepotRecord.Attach(agent.name, agent.incarnation, 0, false));
        } else {
            departures.depart(agent, host, Destinations.causeOfSecondTry(agent));
        }
    }

    void addAlerts(List<DepotStatus.Alert> alerts) {
        waits.entrySet().stream()
                .limit(MOST_ALERTS)
                .forEach(
                        each -> alerts.add(
                                new DepotStatus.Alert(
                                        "no-room",
                                        each.getKey().name,
                                        "the heap of " + each.getValue().host
                                                + " has no room for it; it runs once a host has, so add hosts or give them more heap")));
    }
}
