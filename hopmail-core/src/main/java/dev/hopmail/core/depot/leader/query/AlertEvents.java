package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Records each alert that comes or goes, so that a short one leaves a trace. */
public final class AlertEvents implements Reviewer {
    /** How often a leader looks by itself. Any request for its status is a look too. */
    public static final int INTERVAL_TICKS = 500;

    /** How often it looks for the alerts that need no pass over agents. */
    public static final int GLANCE_TICKS = 50;

    /** Far more than the events that a member keeps. */
    private static final int MOST_STANDING = 10_000;

    private record Key(String kind, String subject) {}

    private final GroupContext<?> context;
    private Set<Key> standing = new LinkedHashSet<>();

    public AlertEvents(GroupContext<?> context) {
        this.context = context;
    }

    /** Records an agent's trouble as it begins, since that may end before the next look. It is no work for the agent. */
    @Override
    public boolean review(Resident agent) {
        if (!agent.health.fine()
                || agent.effects.anyFailed()
                || AgentSession.of(agent).hold() != null) {
            List<DepotStatus.Alert> alerts = new ArrayList<>();
            Census.addTroubles(agent, alerts);
            raise(alerts);
        }
        return false;
    }

    @Override
    public boolean polls(Resident agent) {
        return false;
    }

    /** Takes some of the present alerts, and so ends none. */
    public void raise(List<DepotStatus.Alert> alerts) {
        for (DepotStatus.Alert alert : alerts) {
            if (standing.size() < MOST_STANDING && standing.add(new Key(alert.kind(), alert.subject()))) {
                context.event(alert.kind(), alert.subject(), alert.detail());
            }
        }
    }

    public DepotStatus review(DepotStatus status) {
        List<DepotStatus.Alert> alerts = status.alerts();
        Set<Key> now = new LinkedHashSet<>();
        for (DepotStatus.Alert alert : alerts) {
            Key key = new Key(alert.kind(), alert.subject());
            if (now.add(key) && !standing.contains(key)) {
                context.event(alert.kind(), alert.subject(), alert.detail());
            }
        }
        Map<String, Long> counts =
                alerts.stream().collect(Collectors.groupingBy(DepotStatus.Alert::kind, Collectors.counting()));
        for (Key key : standing) {
            // One that is missing from a list that was cut short may still stand.
            if (!now.contains(key) && counts.getOrDefault(key.kind(), 0L) < Census.MAX_ALERTS) {
                context.event(
                        "alert-ended", key.subject(), "depot " + context.group() + " no longer reports " + key.kind());
            }
        }
        standing = now;
        return status;
    }
}
