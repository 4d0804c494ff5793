package dev.hopmail.core.roster.state;

import dev.hopmail.core.cluster.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the roster's log says of the moves that it makes by itself. */
public final class Balance {
    public static final String WEAK_MOVE = "move weak member";

    public boolean on = true;
    /** The depots that are still to be given their shares of the hosts. */
    public final Set<Integer> filling = new TreeSet<>();
    /** By host, the depot that shed it and is to have it back. */
    public final Map<String, Integer> lent = new TreeMap<>();

    /** By group, the server that was relieved of its lead and is to have it back. */
    public final Map<Integer, String> displaced = new TreeMap<>();

    /** By server, when it was last relieved of a lead. */
    public final Map<String, RosterRecord.Relieved> relieved = new TreeMap<>();

    /** By server, when it last lost a member for staying behind. It looks well once it has none. */
    final Map<String, RosterRecord.Shunned> shunned = new TreeMap<>();

    /** The server that leads that group while all is well. */
    public String usualLeader(ClusterMap.Group group) {
        String owed = displaced.getOrDefault(group.id(), "");
        return group.members().contains(owed) ? owed : group.members().getFirst();
    }

    void apply(RosterRecord.Displaced record) {
        displaced.compute(record.group(), (_, _) -> record.server().isEmpty() ? null : record.server());
    }

    void apply(RosterRecord.Filling record) {
        var _ = record.filling() ? filling.add(record.depot()) : filling.remove(record.depot());
    }

    void apply(RosterRecord.Lent record) {
        lent.compute(record.host(), (_, _) -> record.by() == 0 ? null : record.by());
    }

    List<RosterRecord> asRecords() {
        List<RosterRecord> records = new ArrayList<>(List.of(new RosterRecord.Balancing(on)));
        filling.forEach(depot -> records.add(new RosterRecord.Filling(depot, true)));
        lent.forEach((host, by) -> records.add(new RosterRecord.Lent(host, by)));
        displaced.forEach((group, server) -> records.add(new RosterRecord.Displaced(group, server)));
        records.addAll(relieved.values());
        records.addAll(shunned.values());
        return records;
    }
}
