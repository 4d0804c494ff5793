package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Server;

/** The terms that a {@link MapStamp}'s digest is the sum of. Unlike a record's own hash, they are the same in every process. */
final class Digests {
    private Digests() {}

    static long of(Host host, int position) {
        return mix(
                position,
                host.name(),
                host.region(),
                host.machine(),
                host.depot(),
                host.draining(),
                host.movingFrom(),
                host.moveVersion(),
                host.move() != null && host.move().optional());
    }

    static long ofAllButHosts(ClusterMap map) {
        long digest = mix(0, map.revoked());
        for (Server server : map.servers()) {
            digest = mix(digest, server.name(), server.address(), server.region(), server.machine(), server.site());
        }
        for (Group group : map.groups()) {
            digest = mix(
                    digest,
                    group.id(),
                    group.kind().name(),
                    group.members(),
                    group.founders(),
                    group.leaving(),
                    group.joining());
        }
        return digest;
    }

    private static long mix(long seed, Object... parts) {
        long mixed = seed;
        for (Object part : parts) {
            mixed = Long.rotateLeft(mixed * 0x9E3779B97F4A7C15L, 29) + part.hashCode();
        }
        return Long.rotateLeft(mixed * 0xBF58476D1CE4E5B9L, 31) * (mixed | 1);
    }
}
