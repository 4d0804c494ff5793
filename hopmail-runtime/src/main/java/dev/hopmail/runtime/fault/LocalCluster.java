package dev.hopmail.runtime.fault;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Launch;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.cluster.ProcessGroup;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.util.List;

/** This machine's share of a cluster under test. */
public final class LocalCluster extends ProcessGroup<Puppet> {
    private LocalCluster(Launch<?> launch) {
        super(launch, (name, command, log) -> new Puppet(name, command, log, launch.isTesting()));
    }

    public static Launch<LocalCluster> of(ClusterFolder folder) {
        return new Launch<>(folder, LocalCluster::new);
    }

    /** Adds a spare to a trial cluster, starts it, and returns its name. */
    public String addServer(String region) throws IOException {
        try (ClientNode client = connect()) {
            String name = Names.nextServer(new Operator(client).map());
            addServer(new ClusterMap.Server(name, Ports.free(1).getFirst(), region, Planner.LOCAL_MACHINE));
            return name;
        }
    }

    /** Adds a spare on this machine and starts it. The folder needs the authority. */
    public void addServer(ClusterMap.Server server) throws IOException {
        try (ClientNode client = connect()) {
            Operator operator = new Operator(client);
            operator.addServer(server, true);
            folder().refresh(operator.map());
        }
        folder().issue(new Identity(Identity.Role.SERVER, server.name()));
        reread();
        List<Puppet> spare = List.of(process(server.name()));
        startPaced(spare);
        awaitReady(spare, System.nanoTime() + START_TIMEOUT.toNanos());
    }
}
