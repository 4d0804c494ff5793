package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Fence;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Spreader;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides the adding, replacing and removing of servers. */
public final class ServerChanges {
    private final Decision decision;
    private final ClusterMap map;
    private final Topology topology;

    public ServerChanges(Decision decision) {
        this.decision = decision;
        this.map = decision.state.map();
        this.topology = decision.state.topology();
    }

    void add(Server server, boolean share) {
        admit(server);
        if (share) {
            decision.records.add(new RosterRecord.Owed(server.name(), true));
        }
    }

    private void admit(Server server) {
        if (server.equals(topology.server(server.name()))) {
            return;
        }
        if (topology.server(server.name()) != null
                || map.revoked().contains(RosterState.revocationOfServer(server.name()))) {
            throw new HopmailException(
                    Problem.NAME_TAKEN, "the cluster has had a server named " + server.name() + "; choose a new name");
        }
        topology.sites().checkNewcomer(map, server);
        decision.edit(RosterRecord.Edited.ofServer(server));
        decision.audit("add server", server.name(), server.address() + " in " + server.region());
    }

    /**
     * Moves a server's groups to others.
     *
     * @param heirs the servers to take them. A group that none of these can join goes to any that is up
     * @param up the servers that the roster hears, and whose disks work
     */
    void remove(String name, List<String> heirs, Set<String> up) {
        if (map.retiring().contains(name) || map.revoked().contains(RosterState.revocationOfServer(name))) {
            heirs.forEach(heir -> requireMovingTo(name, heir));
            if (Fence.strays(map).stream().anyMatch(stray -> stray.name().equals(name))) {
                decision.records.add(RosterRecord.Edited.ofRevoked(List.of(Fence.gone(name))));
                decision.audit("remove server", name, "a restore had shut it out, and it is dialled no more");
            }
            return;
        }
        Server old = server(name);
        List<Server> named = heirs.stream().map(heir -> heir(heir, old, up)).toList();
        List<Server> running = possibleHeirs(old, up);
        List<Group> moved = movesOff(old, group -> group.members().containsAll(heirs) ? running : named).stream()
                .map(next -> refoundedIfUnformed(next, name, up))
                .toList();
        boolean idle = Stream.concat(moved.stream(), map.groups().stream().filter(Group::moving))
                .noneMatch(group -> group.runsOn(name));
        decision.repair(
                new RosterRecord.Edited(List.of(), moved, List.of(), List.of(name), List.of()), lostWith(old, up));
        if (idle) {
            // Apart, since the check compares each group with what it was, and so needs the server in the map.
            decision.records.add(RosterRecord.Edited.ofRevoked(List.of(RosterState.revocationOfServer(name))));
        }
        decision.audit(
                "remove server",
                name,
                moved.size() + " groups move" + (heirs.isEmpty() ? "" : " to " + heirs.getFirst()));
    }

    /**
     * A depot that has never formed has no log to move, so its new members found it. A founder that runs may be forming it at
     * this moment, and that log would need it until it had moved.
     */
    private Group refoundedIfUnformed(Group next, String leaver, Set<String> up) {
        if (map.groups().stream().noneMatch(group -> group.id() == next.id() && decision.neverFormed(group, up))) {
            return next;
        } else if (up.contains(leaver)) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    next.label() + " has not formed yet, and " + leaver
                            + " may be founding it. Try again when hopmail status is" + " healthy, or stop " + leaver
                            + " first");
        }
        return new Group(next.id(), next.kind(), next.members()).withUnused(next.unused());
    }

    /** A server that is leaving has no place left to give, so only a repeat of its order can succeed. */
    private void requireMovingTo(String name, String heir) {
        List<Group> left = map.groups().stream()
                .filter(group -> group.leaving().contains(name))
                .toList();
        // The map does not say who took the groups of a server that has left, but one that has none did not.
        if (left.isEmpty() && map.groups().stream().noneMatch(group -> group.runsOn(heir))) {
            throw new HopmailException(
                    Problem.CONFLICT, name + " has been removed already, and has no groups for " + heir);
        }
        List<String> takers = left.stream()
                .flatMap(group -> group.joining().stream())
                .distinct()
                .toList();
        if (takers.contains(heir)
                || left.stream().allMatch(group -> group.members().contains(heir))) {
            return;
        }
        throw new HopmailException(
                Problem.CONFLICT,
                name + "'s groups are already moving to "
                        + (takers.isEmpty() ? "another server" : String.join(", ", takers))
                        + "; to send them elsewhere, run: hopmail servers replace "
                        + (takers.size() == 1 ? takers.getFirst() : "THAT-SERVER") + " " + heir);
    }

    /**
     * The regions in which no server runs, if that server's is one. A running member anywhere is then safer than the dead one:
     * whatever would stall the group afterwards would stall it now.
     */
    Set<String> lostWith(Server old, Set<String> up) {
        Set<String> lost = map.servers().stream().map(Server::region).collect(Collectors.toCollection(HashSet::new));
        map.servers().stream()
                .filter(server -> up.contains(server.name()))
                .forEach(server -> lost.remove(server.region()));
        return lost.contains(old.region()) ? lost : Set.of();
    }

    List<Server> possibleHeirs(Server old, Set<String> up) {
        return map.servers().stream()
                .filter(server -> up.contains(server.name()) && canInherit(server, old))
                .toList();
    }

    /** That server's groups, each with the best of its pool in its place. */
    private List<Group> movesOff(Server old, Function<Group, List<Server>> poolOf) {
        String name = old.name();
        Placement rules = new Placement(map);
        Spreader spreader = new Spreader(map.groups(), map.hosts());
        List<Group> moved = new ArrayList<>();
        for (Group group : map.groups()) {
            if (group.members().contains(name)) {
                List<Server> others = group.members().stream()
                        .filter(member -> !member.equals(name))
                        .map(this::server)
                        .toList();
                Server heir = spreader.ranked(poolOf.apply(group), others).stream()
                        .min(Comparator.<Server, Boolean>comparing(server -> others.stream()
                                        .anyMatch(other -> other.machine().equals(server.machine())))
                                .thenComparingInt(server -> rules.misplaced(group.id(), replacing(group, old, server)))
                                .thenComparing(server -> decision.rooms.fit(server.name(), group, moved))
                                .thenComparing(server -> decision.state.shuns(server.name(), decision.micros)))
                        .orElseThrow(() -> new HopmailException(
                                Problem.CONFLICT,
                                "no other running server with a working disk can take " + name + "'s place in "
                                        + group.label() + "; add one with: hopmail servers add"));
                spreader.joined(heir.name(), others.stream().map(Server::name).toList());
                moved.add(moved(group, old, heir));
            }
        }
        return moved;
    }

    /** The heir takes the old server's place, but leads only if that keeps the leader in the same region. */
    public Group moved(Group group, Server old, Server heir) {
        String leaderRegion = server(group.members().getFirst()).region();
        Group next = group.movingTo(replacing(group, old, heir).stream()
                .sorted(Comparator.comparing(member -> !server(member).region().equals(leaderRegion)))
                .toList());
        // Founders that gave the group away come back with empty disks, and all at once they would found a second log.
        if (next.leaving().size() > 1 && next.members().containsAll(next.founders())) {
            throw new HopmailException(
                    Problem.CONFLICT, group.label() + " is still moving; try again when hopmail status shows it whole");
        }
        return next;
    }

    private static List<String> replacing(Group group, Server old, Server heir) {
        return group.members().stream()
                .map(member -> member.equals(old.name()) ? heir.name() : member)
                .toList();
    }

    private Server heir(String name, Server old, Set<String> up) {
        Server heir = server(name);
        if (!canInherit(heir, old)) {
            throw new HopmailException(Problem.CONFLICT, name + " is itself being removed");
        }
        if (!up.contains(name)) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    name
                            + " is not running, cannot reach the roster, or cannot write to its disk; start or mend it first");
        }
        return heir;
    }

    private boolean canInherit(Server heir, Server old) {
        return !heir.equals(old) && !map.retiring().contains(heir.name());
    }

    /**
     * Ends those groups' moves, and with them the servers that have nothing left to hand over.
     *
     * @param version of the map that their leader had
     */
    void settle(List<Integer> ids, long version, Levels levels) {
        List<Group> settled = new ArrayList<>();
        Set<String> busy = new HashSet<>();
        for (Group group : map.groups()) {
            // A report from before the group's last change may be about other members than it has now.
            boolean current = topology.unchangedSince(group.id()) <= version && version <= map.version();
            if (group.moving() && ids.contains(group.id()) && current) {
                settled.add(group.settled().withFormer(levels.has(Feature.MOVES_BY_ROOM) ? former(group) : List.of()));
            } else {
                busy.addAll(group.leaving());
            }
        }
        if (settled.isEmpty()) {
            return;
        }
        List<String> done =
                map.retiring().stream().filter(name -> !busy.contains(name)).toList();
        List<String> revoked =
                done.stream().map(RosterState::revocationOfServer).toList();
        // Not checked for placement: the members are those that were checked, and refusing would strand the move.
        decision.records.add(new RosterRecord.Edited(List.of(), settled, List.of(), List.of(), revoked));
        done.forEach(
                name -> decision.audit("server removed", name, "its groups have moved and its identity is revoked"));
    }

    /** Those that have left that group, and that no other shows to be for its kind. */
    private List<String> former(Group group) {
        Set<String> shown = new HashSet<>(map.retiring());
        map.groups().stream()
                .filter(other -> other.kind() == group.kind())
                .flatMap(other -> Stream.concat(other.members().stream(), other.founders().stream()))
                .forEach(shown::add);
        return Stream.concat(group.former().stream(), group.leaving().stream())
                .distinct()
                .filter(name -> !shown.contains(name) && topology.server(name) != null)
                .toList();
    }

    /** Has a spare replace a server that stays down, unless one of its groups lacks the majority that a move needs. */
    void replaceWithSpare(String name, Set<String> up) {
        Set<String> used = new HashSet<>();
        for (Group group : map.groups()) {
            List<String> members = group.members();
            used.addAll(members);
            if (members.contains(name)
                    && members.stream().filter(up::contains).count() < Quorums.majority(members.size())) {
                return;
            }
        }
        if (!used.contains(name)) {
            return;
        }
        Server old = server(name);
        List<Server> spares = map.servers().stream()
                .filter(server ->
                        up.contains(server.name()) && !used.contains(server.name()) && canInherit(server, old))
                .filter(server -> !decision.state.shuns(server.name(), decision.micros))
                .sorted(Comparator.<Server, Boolean>comparing(
                                server -> !server.region().equals(old.region()))
                        .thenComparingInt(server -> misplaced(old, server)))
                .toList();
        Set<String> lost = lostWith(old, up);
        for (Server spare : spares) {
            try {
                if (lost.isEmpty() || misplaced(old, spare) == 0) {
                    remove(name, List.of(spare.name()), up);
                } else {
                    List<Group> moved = movesOff(old, _ -> List.of(spare));
                    // It stays in the map, so that its groups can spread out again if it returns.
                    decision.repair(new RosterRecord.Edited(List.of(), moved, List.of(), List.of(), List.of()), lost);
                    decision.audit(
                            "stand in for server",
                            name,
                            moved.size() + " groups move to " + spare.name() + ", since region " + old.region()
                                    + " is lost");
                }
                return;
            } catch (IllegalArgumentException | HopmailException unsuitable) {
                // The next spare may be better placed.
            }
        }
    }

    /** How many members of that server's groups would be misplaced with the spare in its place. */
    private int misplaced(Server old, Server spare) {
        Placement rules = new Placement(map);
        return map.groups().stream()
                .filter(group -> group.members().contains(old.name()))
                .mapToInt(group -> rules.misplaced(group.id(), replacing(group, old, spare)))
                .sum();
    }

    public Server server(String name) {
        Server server = topology.server(name);
        if (server == null) {
            throw new HopmailException(Problem.INVALID, "there is no server named " + name);
        }
        return server;
    }
}
