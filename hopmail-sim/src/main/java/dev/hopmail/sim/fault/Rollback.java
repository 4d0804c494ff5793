package dev.hopmail.sim.fault;

import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Dice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Puts any set of disks back to any moments, which is past what the promises assume. */
public final class Rollback {
    private final SimCluster cluster;
    private final Dice dice;
    private final List<Map<SimServer, Image>> moments = new ArrayList<>();

    private record Image(Folder folder, long nanos) {}

    public Rollback(SimCluster cluster) {
        this.cluster = cluster;
        dice = cluster.world().dice();
    }

    public void takeImages() {
        Map<SimServer, Image> images = new LinkedHashMap<>();
        cluster.servers()
                .forEach(server -> images.put(
                        server,
                        new Image(
                                server.folder().copyWithMemory(),
                                server.machine().nanos())));
        moments.add(images);
    }

    /** Leaves the servers that it has struck down. */
    public void strike() {
        double share = dice.oneOf(60, 90, 100) / 100.0;
        double known = dice.oneOf(0, 0, 30) / 100.0;
        double resumed = dice.oneOf(0, 0, 50, 100) / 100.0;
        boolean even = dice.chance(0.5);
        boolean oneGroup = dice.chance(0.5);
        int group = dice.pick(cluster.founding().map().groups()).id();
        Map<SimServer, Image> common = dice.pick(moments);
        for (SimServer server : cluster.servers()) {
            Image taken = (even ? common : dice.pick(moments)).get(server);
            if (taken == null || !dice.chance(share)) {
                continue;
            }
            if (dice.chance(resumed)) {
                server.machine().kill();
                server.machine().resumeClockAt(taken.nanos());
            } else {
                server.machine().cutPower();
            }
            Folder image = taken.folder();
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
