package dev.hopmail.sim.scenario;

import dev.hopmail.core.restore.Restoration;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Copies of servers' folders, made while all of those servers were stopped. */
final class Backup {
    static final Duration QUIET = Duration.ofSeconds(10);

    private final SimCluster cluster;
    private final Map<SimServer, Folder> copies = new LinkedHashMap<>();

    Backup(SimCluster cluster) {
        this(cluster, cluster.servers(), Folder::copyFiles);
    }

    Backup(SimCluster cluster, List<SimServer> servers, UnaryOperator<Folder> how) {
        this.cluster = cluster;
        servers.forEach(server -> server.machine().kill());
        servers.forEach(server -> copies.put(server, how.apply(server.folder())));
        start();
    }

    /** Stops those servers, gives them their copies, and starts them. */
    void putBack() {
        copies.keySet().forEach(server -> server.machine().kill());
        copies.forEach((server, copy) -> server.swapFolder(copy.copy()));
        start();
    }

    /** Puts the copies back, and takes the operator's step. */
    void restore() {
        putBack();
        step(cluster, Restoration.Claim.BACKUP);
    }

    /** Has that group alone start on copies, and takes the operator's step. */
    static void restoreOnly(SimCluster cluster, int group) {
        for (SimServer server : cluster.servers()) {
            server.machine().kill();
            server.folder().disks().get(group).markCopied();
        }
        cluster.servers().forEach(server -> cluster.restart(server.machine()));
        step(cluster, Restoration.Claim.PARTIAL);
    }

    private void start() {
        copies.keySet().forEach(server -> cluster.restart(server.machine()));
    }

    static List<String> step(SimCluster cluster, Restoration.Claim claim) {
        Restoration.Waiter waiter = new Restoration.Waiter() {
            @Override
            public <T> T await(CompletableFuture<T> answer) {
                return cluster.world().await(answer, 60 * World.SECOND);
            }
        };
        return new Restoration(cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(30)), waiter)
                .run(claim, QUIET);
    }
}
