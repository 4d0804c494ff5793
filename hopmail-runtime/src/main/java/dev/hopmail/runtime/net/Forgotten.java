package dev.hopmail.runtime.net;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import java.time.Instant;

/** A restore cannot revoke a server that it has never heard of. But it lists every server of its time that it keeps. */
final class Forgotten {
    private Forgotten() {}

    /** One with a later certificate may have been added since that map, and be the only one left to say so. */
    static boolean by(ClusterMap map, Identity peer, Instant issued) {
        return peer.role() == Identity.Role.SERVER
                && map.statedEra().restored()
                && issued.toEpochMilli() < map.era()
                && map.servers().stream().noneMatch(server -> server.name().equals(peer.name()));
    }
}
