package dev.hopmail.sim.fault;

import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.RestartEvidence;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Dice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Puts any set of disks back to any moments, which is past what the promises assume. */
public final class Rollback {
    private final SimCluster cluster;
    private final Dice dice;
    private final List<Map<SimServer, Folder>> moments = new ArrayList<>();

    public Rollback(SimCluster cluster) {
        this.cluster = cluster;
        dice = cluster.world().dice();
    }

    public void takeImages() {
        Map<SimServer, Folder> images = new LinkedHashMap<>();
        cluster.servers().forEach(server -> images.put(server, withMemory(server.folder())));
        moments.add(images);
    }

    /** A snapshot of a machine has its restart evidence too, which lasts unless its power is cut. */
    private static Folder withMemory(Folder folder) {
        Folder image = folder.copyToAnotherMachine();
        folder.disks().forEach((group, disk) -> {
            RestartEvidence evidence = disk.evidence();
            if (evidence != null) {
                Objects.requireNonNull(image.disks().get(group)).leaveEvidence(evidence);
            }
        });
        return image;
    }

    /** Leaves the servers that it has struck down. */
    public void strike() {
        double share = dice.oneOf(60, 90, 100) / 100.0;
        double known = dice.oneOf(0, 0, 30) / 100.0;
        double resumed = dice.oneOf(0, 0, 50, 100) / 100.0;
        boolean even = dice.chance(0.5);
        boolean oneGroup = dice.chance(0.5);
        int group = dice.pick(cluster.founding().map().groups()).id();
        Map<SimServer, Folder> common = dice.pick(moments);
        for (SimServer server : cluster.servers()) {
            Folder image = (even ? common : dice.pick(moments)).get(server);
            if (image == null || !dice.chance(share)) {
                continue;
            }
            if (dice.chance(resumed)) {
                server.machine().kill();
            } else {
                server.machine().cutPower();
            }
            Folder back = !dice.chance(known) ? image : dice.chance(0.5) ? image.copyFiles() : image.empty();
            if (!oneGroup) {
                server.swapFolder(back);
            } else if (server.folder().disks().containsKey(group)) {
                server.folder().put(group, back.disks().getOrDefault(group, new MemoryStorage(group)));
            }
        }
        // A witness's own disk may be lost too.
        cluster.hosts().stream().filter(_ -> dice.chance(0.2)).forEach(host -> {
            host.machine().cutPower();
            host.seen().clear();
        });
    }
}
