package dev.hopmail.core.cluster;

import dev.hopmail.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host's share of the cluster map, which does not grow with the fleet. */
public record District(
        long version,
        int depot,
        List<ClusterMap.Server> members,
        long bundle,
        List<String> revokedServers,
        boolean draining,
        @Since(Canary.LEVEL) @Nullable Canary canary,
        @Since(Former.LEVEL) @Nullable Former former,
        @Since(ClusterMap.Host.REWIRED_LEVEL) long rewired) {
    /** The depot that the host is moving from, which serves it for as long as the move waits. */
    public record Former(int depot, List<ClusterMap.Server> members) {
        public static final int LEVEL = 7;
    }
}
