package dev.hopmail.core.cluster;

import java.util.List;

/** A host's share of the cluster map, which does not grow with the fleet. */
public record District(
        long version,
        int depot,
        List<ClusterMap.Server> members,
        long bundle,
        List<String> revokedServers,
        boolean draining) {}
