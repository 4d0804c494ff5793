package dev.hopmail.sim.fault;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Harms servers' disks and replaces servers, within the assumption that only a minority have bad disks at once. */
final class DiskTrouble {
    private final SimCluster cluster;
    private final World world;
    private final Dice dice;
    private final Repairs repairs;
    // Servers whose disk was harmed, until each of their members has been verified again or they have left.
    private final List<SimServer> suspects = new ArrayList<>();
    private int replacementsLeft = 2;
    private int additionsLeft = 2;
    private int reshapingsLeft = 2;
    private int mostSuspects;
    private int rollBacks;
    private boolean replacing;
    boolean spared;

    DiskTrouble(SimCluster cluster, Repairs repairs) {
        this.cluster = cluster;
        this.repairs = repairs;
        world = cluster.world();
        dice = world.dice();
        mostSuspects = Quorums.minority(cluster.shape().groupSize());
    }

    void rollBack() {
        SimServer server = dice.pick(cluster.servers());
        // A minority of copies, of either kind, must never hold a group.
        Folder backup = rollBacks++ % 2 == 0
                ? server.folder().copyFiles()
                : server.folder().copy();
        if (dice.chance(0.5)) {
            // It moves to another machine and later back, where the evidence agrees with the old disk.
            server.machine().kill();
            server.swapFolder(server.folder().copyToAnotherMachine());
            cluster.restart(server.machine());
        }
        repairs.later(() -> harm(server, "old disk", () -> server.swapFolder(backup)));
    }

    void wipe() {
        SimServer server = dice.pick(cluster.servers());
        harm(server, "empty disk", () -> server.swapFolder(server.folder().empty()));
    }

    void damage() {
        SimServer server = dice.pick(cluster.servers());
        harm(server, "damaged disk", () -> server.folder().disks().values().forEach(MemoryStorage::damage));
    }

    private void harm(SimServer server, String what, Runnable harm) {
        suspects.removeIf(this::cleared);
        boolean minority = suspects.contains(server) || suspects.size() < mostSuspects;
        if (spared || !minority || !cluster.servers().contains(server)) {
            return;
        }
        suspects.remove(server);
        suspects.add(server);
        server.machine().kill();
        harm.run();
        world.reach(what);
        world.trace(() -> server.machine().name() + ": " + what);
        // Others often go down too, so that the bad disk's vote matters.
        for (SimServer other : cluster.servers()) {
            if (other.equals(server) || dice.chance(0.25)) {
                other.machine().kill();
                repairs.later(() -> cluster.restart(other.machine()));
            }
        }
    }

    private boolean cleared(SimServer server) {
        if (!cluster.servers().contains(server)) {
            return true;
        }
        ClusterMap newest = cluster.servers().stream()
                .map(SimServer::map)
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow();
        return !newest.retiring().contains(server.machine().name())
                && newest.groups().stream()
                        .filter(group -> group.runsOn(server.machine().name()))
                        .map(group -> server.members().get(group.id()))
                        .allMatch(running ->
                                running != null && running.member().logStatus().verified());
    }

    void slow() {
        Folder folder = dice.pick(cluster.servers()).folder();
        folder.syncWithin(dice.anyScale(5 * World.MILLI, World.SECOND));
        repairs.later(folder::mend);
    }

    void failSyncs() {
        Folder folder = dice.pick(cluster.servers()).folder();
        folder.disks().values().forEach(disk -> disk.fail("no space left on device"));
        repairs.later(folder::mend);
    }

    // Hosts and clients know only the founders' addresses, so one founder must remain.
    void changeServers() {
        if (!cluster.shape().twoSites() && cluster.administrator().idle() && dice.chance(0.4) && reshapingsLeft-- > 0) {
            reshape();
        }
        if (dice.chance(0.3) && additionsLeft-- > 0) {
            cluster.administrator().addBeside(dice.pick(cluster.servers()));
            world.reach("server added");
        }
        if (!replacing && replacementsLeft-- > 0) {
            replacing = true;
            cluster.administrator().replace(dice.pick(cluster.servers()), () -> {
                replacing = false;
                world.reach("server replaced");
            });
        }
    }

    private void reshape() {
        int size = dice.between(Quorums.LEAST_SIZE, Quorums.MOST_SIZE);
        if (suspects.size() <= Quorums.minority(size)) {
            mostSuspects = Math.min(mostSuspects, Quorums.minority(size));
            cluster.administrator().resize(size);
            world.reach("groups resized");
        }
        if (dice.chance(0.5)) {
            cluster.administrator().setNear(dice.chance(0.7));
        }
    }
}
