package dev.hopmail.core.host;

import dev.hopmail.api.Connector;
import dev.hopmail.core.node.Env;
import java.util.Map;

/**
 * What a turn needs from its host. Safe on any thread.
 *
 * @param salt drawn at each start, and mixed into effects' ids
 */
record Workshop(
        Env env,
        DepotClock clock,
        String host,
        Code code,
        Map<String, Connector> connectors,
        FleetView fleet,
        TurnRoom room,
        ActionDrafts drafts,
        long salt) {
    Workshop(
            Env env,
            DepotClock clock,
            String host,
            Code code,
            Map<String, Connector> connectors,
            FleetView fleet,
            TurnRoom room) {
        this(
                env,
                clock,
                host,
                code,
                connectors,
                fleet,
                room,
                new ActionDrafts(),
                env.random().nextLong());
    }
}
