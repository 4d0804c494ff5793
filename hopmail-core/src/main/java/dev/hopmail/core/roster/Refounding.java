package dev.hopmail.core.roster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Spreader;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.state.RosterState;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Replaces a lost founder of an added server's depot, which could otherwise never form. Only one that has no hosts, since the
 * lost server may have a log that nobody else knows of. See journal/bugs/log/lost-founder-holds-up-queries.md.
 */
final class Refounding {
    private static final String ACTION = "replace founder";
    private static final String TO = " to ";
    private static final long PATIENCE_NANOS = 12_000_000_000L;

    private final Decision decision;
    private final Watchers watchers;
    private final ClusterMap map;
    private final ServerChanges servers;

    Refounding(Decision decision, Watchers watchers) {
        this.decision = decision;
        this.watchers = watchers;
        this.map = decision.state.map();
        this.servers = new ServerChanges(decision);
    }

    static boolean mayBeDue(RosterState state, Watchers watchers) {
        return !watchers.formed.containsAll(state.balance.filling);
    }

    void replaceOneFounder() {
        for (Group depot : map.groups()) {
            if (!isUnformedAndVacant(depot)) {
                continue;
            }
            // The others must have this map, so that each has turned away from any founder that was replaced before.
            List<String> absent = depot.members().stream()
                    .filter(member -> !watchers.runsWith(member, map))
                    .toList();
            if (absent.size() == 1
                    && keepsToOneSeat(depot, absent.getFirst())
                    && watchers.outNanos(absent.getFirst()) > PATIENCE_NANOS
                    && replace(depot, servers.server(absent.getFirst()))) {
                return;
            }
        }
    }

    private boolean isUnformedAndVacant(Group depot) {
        return decision.state.balance.filling.contains(depot.id())
                && !decision.canMove(depot)
                && depot.members().equals(depot.founders())
                && map.hosts().stream()
                        .noneMatch(host -> host.depot() == depot.id() || host.movingFrom() == depot.id());
    }

    /** Only an heir is replaced again. The holders of two seats could be most of a founding, and return with their old maps. */
    private boolean keepsToOneSeat(Group depot, String lost) {
        return decision.state.audit.entries().stream()
                .filter(entry ->
                        entry.action().equals(ACTION) && entry.subject().equals(depot.label()))
                .map(entry -> entry.detail().endsWith(TO + lost))
                .reduce(Boolean::logicalOr)
                .orElse(true);
    }

    private boolean replace(Group depot, Server lost) {
        Set<String> up = watchers.working();
        for (Server heir : heirs(depot, lost, up)) {
            try {
                List<String> founders = servers.moved(depot, lost, heir).members();
                decision.refound(
                        new Group(depot.id(), depot.kind(), founders).withUnused(depot.unused()),
                        servers.lostWith(lost, up));
                decision.audit(ACTION, depot.label(), lost.name() + TO + heir.name());
                return true;
            } catch (IllegalArgumentException unsafe) {
                // The next may be better placed.
            }
        }
        return false;
    }

    /** The best first. Spares and the homes' own servers come last. */
    private List<Server> heirs(Group depot, Server lost, Set<String> up) {
        Topology topology = decision.state.topology();
        List<Server> others = depot.members().stream()
                .filter(member -> !member.equals(lost.name()))
                .map(servers::server)
                .toList();
        Set<String> depotServers = topology.depots().stream()
                .flatMap(id -> topology.members(id).stream())
                .collect(Collectors.toSet());
        return new Spreader(map.groups(), map.hosts())
                .ranked(servers.possibleHeirs(lost, up), others).stream()
                        .sorted(Comparator.comparing(server -> !depotServers.contains(server.name())))
                        .toList();
    }
}
