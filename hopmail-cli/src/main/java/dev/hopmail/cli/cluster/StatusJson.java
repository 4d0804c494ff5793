package dev.hopmail.cli.cluster;

import dev.hopmail.core.call.BacklogStatus;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.runtime.operate.ClusterStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A status as scripts read it. What only a leader knows is null while its group has none. */
record StatusJson(
        String cluster,
        long version,
        boolean trial,
        boolean healthy,
        long bundle,
        @Nullable Canary canary,
        List<ClusterStatus.Server> servers,
        List<Group> groups,
        List<Host> hosts,
        List<BacklogStatus> backlogs,
        boolean balancingOff,
        List<DepotStatus.Alert> alerts,
        List<String> cannotSurvive) {
    record Group(
            int id,
            String name,
            String leader,
            Map<String, ClusterStatus.State> members,
            @Nullable Long agents,
            String waitingFor,
            String passedOver) {
        static Group of(ClusterStatus.Group group) {
            return new Group(
                    group.id(),
                    group.name(),
                    group.leader(),
                    group.members(),
                    group.leader().isEmpty() ? null : group.agents(),
                    group.waitingFor(),
                    group.passedOver());
        }
    }

    record Host(
            String name,
            String region,
            int depot,
            boolean known,
            @Nullable Boolean up,
            boolean draining,
            boolean drainKnown,
            @Nullable Integer agents,
            @Nullable Integer parked,
            @Nullable Integer movingFrom) {
        static Host of(ClusterStatus.Host host) {
            return new Host(
                    host.name(),
                    host.region(),
                    host.depot(),
                    host.known(),
                    host.known() ? host.up() : null,
                    host.draining(),
                    host.drainKnown(),
                    host.known() ? host.agents() : null,
                    host.known() ? host.parked() : null,
                    host.movingFrom() == 0 ? null : host.movingFrom());
        }
    }

    static StatusJson of(ClusterStatus status) {
        return new StatusJson(
                status.cluster(),
                status.version(),
                status.trial(),
                status.healthy(),
                status.bundle(),
                status.canary(),
                status.servers(),
                status.groups().stream().map(Group::of).toList(),
                status.hosts().stream().map(Host::of).toList(),
                status.backlogs(),
                status.balancingOff(),
                status.alerts(),
                status.cannotSurvive());
    }
}
