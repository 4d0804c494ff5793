package dev.hopmail.bench.crew;

import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.runtime.Cores;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sets cores aside for busy depots' leaders, and keeps this process and all that it starts off them. */
final class Reservation {
    private final Map<String, String> byServer;
    private final List<Integer> allowed;

    Reservation(Deployment deployment) {
        if (deployment.leaderCores() == 0) {
            byServer = Map.of();
            allowed = List.of();
            return;
        }
        Cores cores = new Cores();
        allowed = cores.allowed();
        byServer = new HashMap<>();
        int taken = 0;
        for (ClusterMap.Group group : deployment.map().groups()) {
            if (group.kind() == ClusterMap.Kind.DEPOT) {
                byServer.merge(group.members().getFirst(), allowed.get(taken++).toString(), (a, b) -> a + "," + b);
            }
        }
        cores.moveAll(_ -> allowed.subList(deployment.leaderCores(), allowed.size()));
    }

    List<String> arguments(String server) {
        return byServer.containsKey(server) ? List.of("--leader-cores", byServer.get(server)) : List.of();
    }

    void release() {
        if (!allowed.isEmpty()) {
            new Cores().moveAll(_ -> allowed);
        }
    }
}
