package dev.hopmail.core.roster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.state.RosterChunks;
import dev.hopmail.core.roster.state.RosterState;
import java.util.List;

/** What a roster that has been founded holds, for whoever has replayed a backup into it. */
public record RosterView(ClusterMap map, List<Bundle> bundles) {
    public static RosterView of(Roster roster) {
        RosterState state = new RosterState();
        roster.snapshot(Integer.MAX_VALUE).forEachRemaining(chunk -> state.apply(RosterChunks.decode(chunk), 0));
        return new RosterView(state.map(), state.bundles().bundles());
    }
}
