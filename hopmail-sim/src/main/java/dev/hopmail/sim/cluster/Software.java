package dev.hopmail.sim.cluster;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.sim.world.SimProcess;
import java.util.Map;
import java.util.function.Function;

/**
 * What every host runs.
 *
 * @param agents makes an instance of each type, on the given host
 * @param profiles a host's labels and devices, read at each of its starts. One that is not listed reports none
 */
public record Software(
        Map<String, Function<SimHost, Agent>> agents,
        Function<SimProcess, Map<String, Connector>> connectors,
        Map<String, HostProfile> profiles) {
    public Software(
            Map<String, Function<SimHost, Agent>> agents, Function<SimProcess, Map<String, Connector>> connectors) {
        this(agents, connectors, Map.of());
    }
}
