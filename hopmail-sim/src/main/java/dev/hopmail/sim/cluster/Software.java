package dev.hopmail.sim.cluster;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.sim.world.SimProcess;
import java.util.Map;
import java.util.function.Function;

/**
 * What every host runs.
 *
 * @param agents makes an instance of each type, on the given host
 */
public record Software(
        Map<String, Function<SimHost, Agent>> agents, Function<SimProcess, Map<String, Connector>> connectors) {}
