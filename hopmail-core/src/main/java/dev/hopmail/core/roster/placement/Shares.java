package dev.hopmail.core.roster.placement;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.roster.Decision;
import dev.hopmail.core.roster.HostChanges;
import dev.hopmail.core.roster.ServerChanges;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which members move to servers that were added to take a share of the work, and founds depots for them to lead. */
public final class Shares {
    private record Move(Group group, Server from, Server to) {}

    private final Decision decision;
    private final ClusterMap map;
    private final ServerChanges servers;
    private final Map<String, List<Group>> held = new HashMap<>();

    public Shares(Decision decision) {
        this.decision = decision;
        this.map = decision.state.map();
        this.servers = new ServerChanges(decision);
        for (Group group : map.groups()) {
            group.members()
                    .forEach(member ->
                            held.computeIfAbsent(member, _ -> new ArrayList<>()).add(group));
        }
    }

    /** Starts the next move, unless one is under way or a member is down, when a group may have no vote to spare. */
    public void moveOne(Set<String> up) {
        if (!up.containsAll(held.keySet())
                || (!anyLeadsTwoDepots()
                        && decision.state.owed.stream().anyMatch(name -> up.contains(name) && foundDepotOn(name, up)))
                || map.groups().stream().anyMatch(Group::moving)) {
            return;
        }
        Placement rules = new Placement(map);
        for (String name : decision.state.owed) {
            if (map.revokedServers().contains(name)) {
                decision.records.add(new RosterRecord.Owed(name, false));
            } else if (up.contains(name)) {
                if (movesTo(servers.server(name)).stream().anyMatch(move -> start(move, rules))
                        || foundDepotOn(name, up)) {
                    return;
                }
                if (!awaitsHosts(name)) {
                    end(decision, name, groupsOf(name).size() + " groups");
                }
            }
        }
    }

    /** That server is given no more. */
    static void end(Decision decision, String server, String detail) {
        RosterRecord ended = new RosterRecord.Owed(server, false);
        if (decision.state.owed.contains(server) && !decision.records.contains(ended)) {
            decision.records.add(ended);
            decision.audit("share taken", server, detail);
        }
    }

    private boolean foundDepotOn(String name, Set<String> up) {
        return decision.state.balance.on
                && !map.revokedServers().contains(name)
                && depotsLed(name).isEmpty()
                && new HostChanges(decision, up).foundDepotOn(servers.server(name), up);
    }

    /** If so, an added server may get one of those, and need no new one. */
    private boolean anyLeadsTwoDepots() {
        return held.keySet().stream().anyMatch(server -> depotsLed(server).size() > 1);
    }

    private boolean awaitsHosts(String server) {
        return decision.state.balance.on
                && depotsLed(server).stream().anyMatch(decision.state.balance.filling::contains);
    }

    /** One that the planner has relieved of a depot is to have it back, and needs no other. */
    private List<Integer> depotsLed(String server) {
        return groupsOf(server).stream()
                .filter(group -> group.kind() == Kind.DEPOT
                        && decision.state.balance.usualLeader(group).equals(server))
                .map(Group::id)
                .toList();
    }

    /** A depot's leader is most of a server's work, so one moves only to a server that leads fewer. */
    private boolean keepsLeadersEven(Move move) {
        List<Integer> led = depotsLed(move.from().name());
        int others = depotsLed(move.to().name()).size();
        return !led.contains(move.group().id()) || others == 0 || led.size() > others + 1;
    }

    /** Those that even out the members, best first: from the fullest server, and evening out kinds and leaders too. */
    private List<Move> movesTo(Server to) {
        // Where homes have servers of their own, they keep them.
        boolean homesApart = held.keySet().stream()
                .noneMatch(server -> count(server, Kind.HOME) > 0
                        && decision.state.topology().isForDepots(server));
        return map.groups().stream()
                .filter(group -> !group.runsOn(to.name()) && !(homesApart && group.kind() == Kind.HOME))
                .flatMap(group -> group.members().stream().map(from -> new Move(group, servers.server(from), to)))
                .filter(move -> surplus(move) > 1 && keepsLeadersEven(move))
                .sorted(Comparator.comparingInt(this::surplus)
                        .thenComparingLong(this::surplusOfKind)
                        .thenComparing(this::suitsLeaders)
                        .reversed())
                .toList();
    }

    private boolean start(Move move, Placement rules) {
        Group next = servers.moved(move.group(), move.from(), move.to());
        if (rules.misplaced(next.id(), next.members())
                > rules.misplaced(next.id(), move.group().members())) {
            return false;
        }
        try {
            // Most of a thousand moves may fail here, and the whole check reads every host.
            rules.checkSpread(next, move.group());
            decision.moveByChoice(List.of(next));
        } catch (IllegalArgumentException | HopmailException unsafe) {
            return false;
        }
        decision.audit(
                "move member",
                next.label(),
                move.from().name() + " to " + move.to().name());
        return true;
    }

    private int surplus(Move move) {
        return groupsOf(move.from().name()).size() - groupsOf(move.to().name()).size();
    }

    private long surplusOfKind(Move move) {
        Kind kind = move.group().kind();
        return count(move.from().name(), kind) - count(move.to().name(), kind);
    }

    /** Whether it moves a leader if, and only if, its server leads more than its share. */
    private boolean suitsLeaders(Move move) {
        String from = move.from().name();
        return move.group().members().getFirst().equals(from)
                == (led(from) > led(move.to().name()) + 1);
    }

    private long count(String server, Kind kind) {
        return groupsOf(server).stream().filter(group -> group.kind() == kind).count();
    }

    private long led(String server) {
        return groupsOf(server).stream()
                .filter(group -> group.members().getFirst().equals(server))
                .count();
    }

    private List<Group> groupsOf(String server) {
        return held.getOrDefault(server, List.of());
    }
}
