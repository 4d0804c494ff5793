package dev.hopmail.bench.crew;

import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.runtime.Cores;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Sets cores aside for busy depots' leaders, and keeps this process and all that it starts off them. */
final class Reservation {
    private final List<String> arguments = new ArrayList<>();
    private final List<Integer> allowed;

    Reservation(Deployment deployment) {
        if (deployment.leaderCores() == 0) {
            allowed = List.of();
            return;
        }
        Cores cores = new Cores();
        allowed = cores.allowed();
        Iterator<Integer> free = allowed.iterator();
        for (int depot : new Topology(deployment.map()).depots()) {
            arguments.add("--depot-cores=" + depot + "=" + free.next());
        }
        cores.moveAll(_ -> allowed.subList(deployment.leaderCores(), allowed.size()));
    }

    /** For every server. */
    List<String> arguments() {
        return arguments;
    }

    void release() {
        if (!allowed.isEmpty()) {
            new Cores().moveAll(_ -> allowed);
        }
    }
}
