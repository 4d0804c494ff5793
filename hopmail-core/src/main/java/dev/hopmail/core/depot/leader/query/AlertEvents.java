package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.hop.Departures;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.leader.mail.Transmission;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.ReceiverQueue;
import java.util.ArrayList;
import java.util.HashMap;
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
    private final Map<String, Integer> seenSinceLook = new HashMap<>();
    private long knownHostTroubles;

    public AlertEvents(GroupContext<?> context) {
        this.context = context;
    }

    /** Records an agent's trouble as it begins, since that may end before the next look. It is no work for the agent. */
    @Override
    public boolean review(Resident agent) {
        if (!agent.health.fine()
                || agent.effects.anyFailed()
                || isOverdue(agent)
                || AgentSession.of(agent).hold() != null) {
            List<DepotStatus.Alert> alerts = new ArrayList<>();
            Census.addTroubles(agent, alerts);
            raise(alerts);
        }
        return false;
    }

    /** Whether its hop or one of its attempts is. */
    private static boolean isOverdue(Resident agent) {
        if (AgentSession.of(agent).hop != null && Departures.delayOf(agent).overdue()) {
            return true;
        }
        return agent.effects.size() > 0
                && agent.effects.headStream().anyMatch(effect -> EffectDispatcher.overdue(agent, effect));
    }

    @Override
    public boolean polls(Resident agent) {
        return false;
    }

    /** Follows each change in that queue, or in how long it has waited for its receiver. */
    public void seeQueue(Resident agent, ReceiverQueue queue) {
        boolean unknown = Transmission.awaitsUnknownName(queue);
        if ((unknown || queue.backlogged()) && isNews(unknown ? "unknown-receiver" : "backlog", agent)) {
            List<DepotStatus.Alert> alerts = new ArrayList<>();
            Census.addForQueue(agent, queue, alerts);
            raise(alerts);
        }
    }

    /** Follows each entry that its mailbox takes. */
    public void seeMailbox(Resident agent) {
        if (agent.mailbox().full() && isNews("backlog", agent)) {
            List<DepotStatus.Alert> alerts = new ArrayList<>();
            Census.addForMailbox(agent, alerts);
            raise(alerts);
        }
    }

    /** Between two looks it takes only as many of a kind as a look does, or a flood would push out all other events. */
    private boolean isNews(String kind, Resident agent) {
        return !standing.contains(new Key(kind, agent.name))
                && seenSinceLook.merge(kind, 1, Integer::sum) <= Census.MAX_ALERTS;
    }

    /**
     * Asked in each tick. Says whether an alert may just have begun that could end before the next glance. The others tell
     * that something has lasted too long, and so begin with the glance that finds it.
     *
     * @param hostTroubles a count of the troubles that hosts have had
     */
    public boolean needsGlance(long hostTroubles, boolean overloaded, boolean sendersHeld) {
        boolean news = hostTroubles != knownHostTroubles;
        knownHostTroubles = hostTroubles;
        return news
                || (overloaded && isNewsOfDepot("overloaded"))
                || (sendersHeld && isNewsOfDepot("senders-held"))
                || (context.headroom().spare() < 0 && isNewsOfDepot("memory"));
    }

    private boolean isNewsOfDepot(String kind) {
        return standing.size() < MOST_STANDING && !standing.contains(new Key(kind, "group-" + context.group()));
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
        seenSinceLook.clear();
        counts.forEach((kind, count) -> seenSinceLook.put(kind, count.intValue()));
        return status;
    }
}
