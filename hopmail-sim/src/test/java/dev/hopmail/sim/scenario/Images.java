package dev.hopmail.sim.scenario;

import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import java.util.LinkedHashMap;
import java.util.Map;

/** Images of one group's disks, which its servers cannot tell from the disks themselves. */
final class Images {
    private final SimCluster cluster;
    private final int group;
    private final Map<SimServer, MemoryStorage> disks = new LinkedHashMap<>();

    Images(SimCluster cluster, int group) {
        this.cluster = cluster;
        this.group = group;
        cluster.servers().stream()
                .filter(server -> server.members().containsKey(group))
                .forEach(server ->
                        disks.put(server, server.folder().disks().get(group).copyToAnotherMachine()));
    }

    /** Reboots its servers on them. */
    void putBack() {
        disks.keySet().forEach(server -> server.machine().cutPower());
        disks.forEach((server, disk) -> server.folder().put(group, disk));
        disks.keySet().forEach(server -> cluster.restart(server.machine()));
    }

    /** Why the group is halted, or empty. */
    static String halt(SimCluster cluster, int group) {
        return cluster.servers().stream()
                .filter(server -> server.members().containsKey(group))
                .map(server -> server.members().get(group).member().logStatus().halt())
                .filter(halt -> !halt.isEmpty())
                .findFirst()
                .orElse("");
    }
}
