package dev.hopmail.core.depot.state;

import java.util.stream.Stream;

/** A depot's agents, for whoever has replayed a backup into it. */
public final class AgentImages {
    private AgentImages() {}

    /** Each encodes to the same bytes whichever member's state this is. They share its values, so it must not change. */
    public static Stream<AgentImage> of(DepotState state) {
        return state.agents().stream().map(Resident::frozenImage);
    }
}
