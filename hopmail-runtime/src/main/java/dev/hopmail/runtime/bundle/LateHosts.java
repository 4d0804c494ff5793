package dev.hopmail.runtime.bundle;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.runtime.operate.ClusterStatus;
import dev.hopmail.runtime.operate.Operator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the hosts that may run other code than the active bundle. One that is down may only be frozen or cut off. */
final class LateHosts {
    /** Time for hosts to tell of a switch that they have just made. */
    private static final int LOOKS = 5;

    private static final long PAUSE_MILLIS = 500;

    private LateHosts() {}

    /** Leaves out those that are known to have no agents. */
    static List<String> withAgents(ClientNode client, Operator operator, long active) {
        List<String> late = look(client, operator, active);
        for (int looks = 1; looks < LOOKS && !late.isEmpty(); looks++) {
            Download.pause(PAUSE_MILLIS);
            late = look(client, operator, active);
        }
        return late;
    }

    private static List<String> look(ClientNode client, Operator operator, long active) {
        var map = operator.map();
        var accounts = client.status(map);
        ClusterStatus status = operator.status(map, accounts);
        Set<String> behind = new HashSet<>();
        for (ServerAnswer.MemberStatus member : Operator.await(accounts)) {
            DepotStatus depot = member.depot();
            if (depot != null) {
                depot.hosts().stream()
                        .filter(host -> host.bundle() != 0 && host.bundle() != active)
                        .forEach(host -> behind.add(host.name()));
            }
        }
        // Before level 9 a host does not say which bundle it runs.
        status.alerts().stream()
                .filter(alert -> alert.kind().equals("code-late"))
                .forEach(alert -> behind.add(alert.subject()));
        return status.hosts().stream()
                .filter(host -> !host.known()
                        || (host.agents() + host.parked() > 0 && (!host.up() || behind.contains(host.name()))))
                .map(ClusterStatus.Host::name)
                .toList();
    }
}
