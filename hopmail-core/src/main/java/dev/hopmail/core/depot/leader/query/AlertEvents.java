package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.group.GroupContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Records each alert that comes or goes, so that a short one leaves a trace. */
public final class AlertEvents {
    /** How often a leader looks by itself. Any request for its status is a look too. */
    public static final int INTERVAL_TICKS = 500;

    private record Key(String kind, String subject) {}

    private final GroupContext<?> context;
    private Set<Key> standing = Set.of();

    public AlertEvents(GroupContext<?> context) {
        this.context = context;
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
