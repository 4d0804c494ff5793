package dev.hopmail.core.host;

import dev.hopmail.api.Connector;
import dev.hopmail.core.node.Env;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * What a turn needs from its host. Safe on any thread.
 *
 * @param level the cluster's, as far as its depot's leader is known to have it
 * @param salt drawn at each start, and mixed into effects' ids
 */
record HostContext(
        Env env,
        DepotClock clock,
        String host,
        Code code,
        CodeChoice choice,
        Map<String, Connector> connectors,
        FleetView fleet,
        TurnRoom room,
        IntSupplier level,
        BlackBox box,
        ActionDrafts drafts,
        long salt) {
    HostContext(
            Env env,
            DepotClock clock,
            String host,
            Code code,
            CodeChoice choice,
            Map<String, Connector> connectors,
            FleetView fleet,
            TurnRoom room,
            IntSupplier level,
            BlackBox box) {
        this(
                env,
                clock,
                host,
                code,
                choice,
                connectors,
                fleet,
                room,
                level,
                box,
                new ActionDrafts(),
                env.random().nextLong());
    }

    /** As {@link CodeChoice#blamed}, for a frame to its depot's leader. On the host's thread. */
    long canary() {
        return choice.blamed();
    }
}
