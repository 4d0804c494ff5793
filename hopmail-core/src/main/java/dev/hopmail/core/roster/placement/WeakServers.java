package dev.hopmail.core.roster.placement;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Spreader;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.roster.Decision;
import dev.hopmail.core.roster.ServerChanges;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves members off servers that stay behind, since their groups would crawl after one failure. A relieved server looks quick,
 * and would be given a lead that it cannot bear, so it keeps only what its region cannot spare. See journal/weak-votes.md.
 */
public final class WeakServers {
    private static final String ACTION = "move weak member";
    private static final long REPORT_LIFE_NANOS = 5_000_000_000L;
    /** The first moves end a server's reports, perhaps before all its groups could spare a vote. */
    private static final long RELIEF_NANOS = 60_000_000_000L;

    private static final long SHUNNED_MICROS = 24 * 3_600_000_000L;

    private record Report(String why, long at) {}

    private final Env env;
    /** By server, and then by group. */
    private final Map<String, Map<Integer, Report>> reports = new TreeMap<>();

    /** By server, the report on which a member was last moved off it. */
    private final Map<String, Report> relieved = new TreeMap<>();

    public WeakServers(Env env) {
        this.env = env;
    }

    public void heard(String server, int group, String why) {
        reports.computeIfAbsent(server, _ -> new TreeMap<>()).put(group, new Report(why, env.nanos()));
    }

    /** The moves that may be due now. Each is to be decided by itself, against the result of the last. */
    public Map<String, List<Integer>> due(ClusterMap map) {
        forgetOldReports();
        Map<String, List<Integer>> due = new TreeMap<>();
        Stream.concat(reports.keySet().stream(), relieved.keySet().stream())
                .distinct()
                .forEach(server -> due.put(
                        server,
                        map.groups().stream()
                                .filter(group -> group.members().contains(server))
                                .map(Group::id)
                                .toList()));
        return due;
    }

    private void forgetOldReports() {
        reports.values()
                .forEach(behind -> behind.values().removeIf(report -> env.nanos() - report.at() > REPORT_LIFE_NANOS));
        reports.values().removeIf(Map::isEmpty);
        relieved.values().removeIf(report -> env.nanos() - report.at() > RELIEF_NANOS);
    }

    private static boolean serves(Group group, String region, ClusterMap map) {
        return map.hosts().stream()
                .anyMatch(host -> host.depot() == group.id() && host.region().equals(region));
    }

    /** Nothing happens unless the group's other members are well, since only then can it spare a vote during the move. */
    public void move(Decision decision, String server, int id, Set<String> up) {
        ClusterMap map = decision.state.map();
        Map<Integer, Report> behind = reports.getOrDefault(server, Map.of());
        Report report = behind.values().stream().findFirst().orElse(relieved.get(server));
        Group group = map.groups().stream()
                .filter(each -> each.id() == id && each.members().contains(server))
                .findAny()
                .orElse(null);
        if (report == null || group == null) {
            return;
        } else if (group.moving() && !group.joining().equals(List.of(server))) {
            // Moves end one at a time, so among many this one may outlast the relief.
            relieved.computeIfPresent(server, (_, last) -> new Report(last.why(), env.nanos()));
            return;
        }
        ServerChanges servers = new ServerChanges(decision);
        List<Server> others = group.members().stream()
                .filter(member -> !member.equals(server))
                .map(servers::server)
                .toList();
        if (!others.stream().allMatch(other -> up.contains(other.name()) && !reports.containsKey(other.name()))) {
            return;
        }
        Set<String> unfit = unfit(decision);
        Server weak = servers.server(server);
        List<Server> fit = map.servers().stream()
                .filter(each -> up.contains(each.name()) && !unfit.contains(each.name()))
                .toList();
        List<Server> pool = fit.stream()
                .filter(each -> map.trial() || regions(others, each) >= regions(others, weak))
                .toList();
        List<Server> ranked = new Spreader(map.groups(), map.hosts()).ranked(pool, others);
        boolean local = serves(group, weak.region(), map);
        List<Server> heirs = new ArrayList<>();
        if (local) {
            List<Server> neighbours = neighboursWithRoom(weak, fit, map);
            heirs.addAll(
                    leadingFewest(ranked.stream().filter(neighbours::contains).toList(), map));
        }
        if (!local || behind.containsKey(id)) {
            heirs.addAll(ranked);
        }
        for (Server heir : heirs) {
            try {
                Group next = servers.moved(group, weak, heir);
                decision.edit(new RosterRecord.Edited(List.of(), List.of(next), List.of(), List.of(), List.of()));
                decision.audit(ACTION, server, group.label() + " to " + heir.name() + ", since " + report.why());
                relieved.put(server, report);
                return;
            } catch (IllegalArgumentException | HopmailException unsuitable) {
                // The next may be better placed.
            }
        }
    }

    /** An heir leads two depots, and may then seem weak itself. So a region gives up a fifth of its leaders at most. */
    private static List<Server> neighboursWithRoom(Server weak, List<Server> fit, ClusterMap map) {
        Predicate<Server> near = each -> each.region().equals(weak.region());
        List<Server> neighbours = fit.stream().filter(near).toList();
        return 5L * neighbours.size() >= 4 * map.servers().stream().filter(near).count() ? neighbours : List.of();
    }

    private static List<Server> leadingFewest(List<Server> pool, ClusterMap map) {
        Map<String, Long> led = map.groups().stream()
                .filter(group -> group.kind() == ClusterMap.Kind.DEPOT)
                .collect(Collectors.groupingBy(group -> group.members().getFirst(), Collectors.counting()));
        ToLongFunction<Server> depots = each -> led.getOrDefault(each.name(), 0L);
        long fewest = pool.stream().mapToLong(depots).min().orElse(0);
        return pool.stream().filter(each -> depots.applyAsLong(each) == fewest).toList();
    }

    /** Placement asks for no spread where there are only two regions, but nobody asked for this move, so it gives none up. */
    private static long regions(List<Server> others, Server member) {
        return Stream.concat(others.stream(), Stream.of(member))
                .map(Server::region)
                .distinct()
                .count();
    }

    /** A server looks well once it has been relieved, so the audit trail, which outlasts this leader, keeps it out. */
    public Set<String> unfit(Decision decision) {
        Set<String> unfit = decision.state.audit.entries().stream()
                .filter(entry -> entry.action().equals(ACTION) && decision.micros - entry.micros() < SHUNNED_MICROS)
                .map(AuditEntry::subject)
                .collect(Collectors.toCollection(HashSet::new));
        unfit.addAll(reports.keySet());
        unfit.addAll(decision.state.map().retiring());
        return unfit;
    }

    private static String why(Map<Integer, Report> behind) {
        return behind.values().iterator().next().why();
    }

    /** For the members that no move has begun to replace. */
    public void addAlerts(ClusterMap map, List<DepotStatus.Alert> alerts) {
        forgetOldReports();
        reports.forEach((server, behind) -> {
            List<String> groups = map.groups().stream()
                    .filter(group ->
                            behind.containsKey(group.id()) && group.members().contains(server))
                    .map(Group::label)
                    .toList();
            if (!groups.isEmpty()) {
                alerts.add(new DepotStatus.Alert(
                        "weak-server",
                        server,
                        "it stays behind in " + String.join(", ", groups) + ", since " + why(behind)
                                + ". No other server can safely take its place, so mend it or add one"));
            }
        });
    }
}
