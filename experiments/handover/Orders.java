package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.Decision;
import dev.hopmail.core.roster.state.RosterRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Stands in for the planner in the build that {@code run} makes. A file names a group, and the member that is to come first in it. */
final class Orders {
    private static final String FILE = System.getProperty("handover.orders", "");

    private Orders() {}

    /** False if the planner is to run as usual. */
    static boolean follow(Decision decision) {
        ClusterMap map = decision.state.topology().map();
        if (FILE.isEmpty() || !map.cluster().equals("local")) {
            return false;
        }
        String[] order = read();
        for (ClusterMap.Group group : map.groups()) {
            if (order[0].equals(String.valueOf(group.id())) && group.members().indexOf(order[1]) > 0) {
                List<String> members = new ArrayList<>(group.members());
                members.remove(order[1]);
                members.addFirst(order[1]);
                List<ClusterMap.Group> changed = List.of(group.movingTo(List.copyOf(members)));
                decision.records.add(new RosterRecord.Edited(List.of(), changed, List.of(), List.of(), List.of()));
            }
        }
        return true;
    }

    private static String[] read() {
        try {
            return Files.readString(Path.of(FILE)).split(" ");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
