package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupContext;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Tells of groups that a depot is cut off from. It names the cause, whatever waits: homes raise no alerts, and two
 * leaders that share no group may be apart while every group is well.
 */
public final class ReachAlerts {
    private static final int NAMED = 5;

    private ReachAlerts() {}

    /** One for all such groups, since an outage of a region would otherwise raise one for each pair. */
    public static void add(GroupContext<?> context, List<DepotStatus.Alert> alerts) {
        List<ClusterMap.Group> apart = context.outOfReach();
        if (apart.isEmpty()) {
            return;
        }
        String named = apart.stream().limit(NAMED).map(ClusterMap.Group::label).collect(Collectors.joining(", "));
        String others = apart.size() > NAMED ? " and " + (apart.size() - NAMED) + " more" : "";
        alerts.add(new DepotStatus.Alert(
                "out-of-reach",
                "group-" + context.group(),
                "its leader, " + context.server() + ", is not in touch with a leader of " + named + others
                        + "; mail and agents on their way between them wait"));
    }
}
