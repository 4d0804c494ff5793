package dev.hopmail.gateway.status;

import dev.hopmail.core.call.BacklogStatus;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.DepotStatus.Alert;
import dev.hopmail.core.call.Discretion;
import dev.hopmail.core.call.ServerAnswer.Standing;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.runtime.operate.ClusterStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link ClusterStatus} as the API tells it, with totals, rates, and every trouble as an alert. */
record StatusView(
        String cluster,
        Instant time,
        long bundle,
        @Nullable Canary canary,
        List<String> agentTypes,
        boolean balancingOff,
        Layout layout,
        Totals totals,
        @Nullable Rates rates,
        int alertCount,
        List<Alert> alerts,
        List<BacklogStatus> backlogs,
        List<Server> servers,
        List<Group> groups,
        List<Region> regions,
        List<Host> hosts) {
    /** A brief view of a larger cluster lists none. */
    private static final int BRIEF_HOSTS = 1_000;

    private static final int BRIEF_ALERTS_OF_A_KIND = 50;

    /** The gravest first. Other kinds follow, and then single hosts, which fail as a matter of routine. */
    private static final List<String> GRAVE =
            List.of("halted", "group-stalled", "switching-stopped", "device-locked", "unknown-effect", "server-down");

    /** Like every count here, each is null while it is unknown. */
    record Totals(
            @Nullable Long agents,
            @Nullable Long mailbox,
            @Nullable Long outbox,
            @Nullable Long effects,
            @Nullable Long pointers,
            @Nullable Long parcels) {
        static final Totals UNKNOWN = new Totals(null, null, null, null, null, null);
    }

    record Server(
            String name,
            String address,
            String region,
            String machine,
            String site,
            boolean up,
            boolean retiring,
            int leads,
            @Nullable Standing standing) {}

    record Layout(boolean trial, int groupSize, List<String> near, int groupsMoving, List<String> cannotSurvive) {}

    record Region(String name, HostTally tally, List<District> districts) {}

    /** The part of one that lies in a region. */
    record District(int depot, HostTally tally) {}

    enum Health {
        HEALTHY,
        DEGRADED,
        STALLED
    }

    record Member(String server, ClusterStatus.State state) {}

    record Group(
            int id,
            ClusterMap.Kind kind,
            Health health,
            String leader,
            @Nullable Long agents,
            String waitingFor,
            List<Member> members) {}

    enum HostState {
        UP,
        DOWN,
        UNKNOWN
    }

    record Host(
            String name,
            String region,
            int depot,
            HostState state,
            boolean draining,
            boolean drainKnown,
            @Nullable Integer agents,
            @Nullable Integer parked,
            @Nullable Integer movingFrom) {}

    static StatusView of(Sample sample, Instant time, @Nullable Rates rates, boolean brief, boolean quoting) {
        ClusterStatus status = sample.summary();
        ClusterMap map = sample.topology().map();
        Map<Integer, ClusterMap.Kind> kinds =
                map.groups().stream().collect(Collectors.toMap(ClusterMap.Group::id, ClusterMap.Group::kind));
        List<Group> groups = status.groups().stream()
                .map(group -> group(group, Objects.requireNonNull(kinds.get(group.id()))))
                .toList();
        List<Server> servers = status.servers().stream()
                .map(s -> new Server(
                        s.name(),
                        s.address(),
                        s.region(),
                        s.machine(),
                        Objects.requireNonNull(sample.topology().server(s.name()))
                                .site(),
                        s.up(),
                        s.retiring(),
                        s.leads(),
                        s.standing()))
                .toList();
        List<Alert> alerts = alerts(status);
        if (!quoting) {
            alerts.replaceAll(Discretion::plain);
        }
        List<Host> hosts = brief && status.hosts().size() > BRIEF_HOSTS
                ? List.of()
                : status.hosts().stream().map(StatusView::host).toList();
        return new StatusView(
                status.cluster(),
                time,
                status.bundle(),
                status.canary(),
                map.agentTypes(),
                status.balancingOff(),
                new Layout(
                        status.trial(),
                        map.groupSize(),
                        map.quorums().near(),
                        (int) map.groups().stream()
                                .filter(ClusterMap.Group::moving)
                                .count(),
                        status.cannotSurvive()),
                totals(sample, groups),
                rates,
                alerts.size(),
                brief ? firstOfEachKind(alerts) : alerts,
                status.backlogs(),
                servers,
                groups,
                regions(status.hosts()),
                hosts);
    }

    private static List<Region> regions(List<ClusterStatus.Host> hosts) {
        List<Region> regions = new ArrayList<>();
        by(hosts, ClusterStatus.Host::region)
                .forEach((name, ofRegion) -> regions.add(new Region(
                        name,
                        HostTally.of(ofRegion),
                        by(ofRegion, ClusterStatus.Host::depot).entrySet().stream()
                                .map(part -> new District(part.getKey(), HostTally.of(part.getValue())))
                                .toList())));
        return regions;
    }

    private static <K> Map<K, List<ClusterStatus.Host>> by(
            List<ClusterStatus.Host> hosts, Function<ClusterStatus.Host, K> key) {
        return hosts.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
    }

    private static List<Alert> firstOfEachKind(List<Alert> alerts) {
        Map<String, Integer> seen = new HashMap<>();
        List<Alert> first = new ArrayList<>();
        for (Alert alert : alerts) {
            if (seen.merge(alert.kind(), 1, Integer::sum) <= BRIEF_ALERTS_OF_A_KIND) {
                first.add(alert);
            }
        }
        return first;
    }

    private static Group group(ClusterStatus.Group group, ClusterMap.Kind kind) {
        List<Member> members = group.members().entrySet().stream()
                .map(member -> new Member(member.getKey(), member.getValue()))
                .toList();
        return new Group(
                group.id(),
                kind,
                health(group),
                group.leader(),
                group.leader().isEmpty() ? null : group.agents(),
                group.waitingFor(),
                members);
    }

    private static Health health(ClusterStatus.Group group) {
        if (group.stalled()) {
            return Health.STALLED;
        }
        return group.healthy() ? Health.HEALTHY : Health.DEGRADED;
    }

    static Host host(ClusterStatus.Host host) {
        HostState seen = host.up() ? HostState.UP : HostState.DOWN;
        return new Host(
                host.name(),
                host.region(),
                host.depot(),
                host.known() ? seen : HostState.UNKNOWN,
                host.draining(),
                host.drainKnown(),
                host.known() ? host.agents() : null,
                host.known() ? host.parked() : null,
                host.movingFrom() == 0 ? null : host.movingFrom());
    }

    private static Totals totals(Sample sample, List<Group> groups) {
        if (groups.stream()
                .anyMatch(group ->
                        group.kind() == ClusterMap.Kind.DEPOT && group.leader().isEmpty())) {
            return Totals.UNKNOWN;
        }
        Map<Integer, String> leaders = groups.stream().collect(Collectors.toMap(Group::id, Group::leader));
        List<DepotStatus> depots = sample.members().stream()
                .filter(member -> member.server().equals(leaders.get(member.group())))
                .map(member -> member.depot())
                .filter(Objects::nonNull)
                .toList();
        return new Totals(
                groups.stream()
                        .filter(group -> group.kind() == ClusterMap.Kind.DEPOT)
                        .mapToLong(group -> Objects.requireNonNull(group.agents()))
                        .sum(),
                sum(depots, DepotStatus::mailbox),
                sum(depots, DepotStatus::outbox),
                sum(depots, DepotStatus::effects),
                sum(depots, DepotStatus::pointers),
                sum(depots, DepotStatus::parcels));
    }

    private static long sum(List<DepotStatus> depots, ToLongFunction<DepotStatus> figure) {
        return depots.stream().mapToLong(figure).sum();
    }

    private static List<Alert> alerts(ClusterStatus status) {
        List<Alert> alerts = new ArrayList<>(status.alerts());
        for (ClusterStatus.Group group : status.groups()) {
            Health health = health(group);
            if (health != Health.HEALTHY) {
                alerts.add(new Alert(
                        health == Health.STALLED ? "group-stalled" : "group-degraded", group.name(), group.trouble()));
            }
        }
        status.servers().stream()
                .filter(server -> !server.up())
                .forEach(server ->
                        alerts.add(new Alert("server-down", server.name(), server.address() + " does not answer")));
        status.hosts().stream()
                .filter(host -> host.known() && !host.up() && !host.draining())
                .forEach(host -> alerts.add(new Alert("host-down", host.name(), "in " + host.region())));
        alerts.sort(Comparator.comparingInt(
                alert -> GRAVE.contains(alert.kind()) ? GRAVE.indexOf(alert.kind()) : GRAVE.size()));
        return alerts;
    }
}
