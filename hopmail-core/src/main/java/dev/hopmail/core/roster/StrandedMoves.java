package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.List;
import java.util.Set;

/** Calls off a member's move to a server that has died or lost its disk, if the member that was to leave can stay. */
final class StrandedMoves {
    /** Long enough for a restart. */
    private static final long PATIENCE_NANOS = 30_000_000_000L;

    private StrandedMoves() {}

    static boolean exist(ClusterMap map, Watchers watchers) {
        return map.groups().stream()
                .anyMatch(group -> !lostNewcomers(group, watchers).isEmpty()
                        && !stayers(group, map, watchers.working()).isEmpty());
    }

    /** One a round, so that each is checked against the map that the last has left. */
    static void callOffOne(Decision decision, Watchers watchers) {
        ClusterMap map = decision.state.map();
        Set<String> up = watchers.working();
        for (Group group : map.groups()) {
            for (String lost : lostNewcomers(group, watchers)) {
                if (stayers(group, map, up).stream().anyMatch(stayer -> callOff(decision, group, lost, stayer))) {
                    return;
                }
            }
        }
    }

    private static List<String> lostNewcomers(Group group, Watchers watchers) {
        return group.joining().stream()
                .filter(server -> watchers.outNanos(server) > PATIENCE_NANOS)
                .toList();
    }

    private static List<String> stayers(Group group, ClusterMap map, Set<String> up) {
        return group.leaving().stream()
                .filter(server -> up.contains(server) && !map.retiring().contains(server))
                .toList();
    }

    private static boolean callOff(Decision decision, Group group, String lost, String stayer) {
        ServerChanges servers = new ServerChanges(decision);
        try {
            Group back = servers.moved(group, servers.server(lost), servers.server(stayer));
            decision.edit(new RosterRecord.Edited(List.of(), List.of(back), List.of(), List.of(), List.of()));
        } catch (IllegalArgumentException | HopmailException unsafe) {
            return false;
        }
        decision.audit("call off move", group.label(), stayer + " stays, since " + lost + " does not work");
        return true;
    }
}
