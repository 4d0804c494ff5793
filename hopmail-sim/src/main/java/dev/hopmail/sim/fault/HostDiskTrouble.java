package dev.hopmail.sim.fault;

import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.Map;

/** Makes hosts' disks read-only or slow, and empties those of hosts that are down. None of that may cost a command. */
public final class HostDiskTrouble {
    private final SimCluster cluster;
    private final World world;
    private final Map<SimHost, Runnable> images = new HashMap<>();
    private boolean active;

    public HostDiskTrouble(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
    }

    public void start(long meanGapNanos) {
        active = true;
        world.repeat(meanGapNanos, () -> active, this::strike);
    }

    private void strike() {
        Dice dice = world.dice();
        SimHost host = dice.pick(cluster.hosts());
        Runnable putBack = images.computeIfAbsent(host, _ -> host.commands().image());
        if (!host.machine().up() && dice.chance(0.5)) {
            world.reach("a host's record of commands goes back to an older copy");
            putBack.run();
        } else if (!host.machine().up()) {
            world.reach("a host loses its record of commands");
            host.commands().wipe();
        } else if (dice.chance(0.5)) {
            world.reach("a host's disk turns read-only");
            host.commands().readOnly(true);
            world.after(
                    dice.anyScale(World.MILLI, 5 * World.SECOND),
                    () -> host.commands().readOnly(false));
        } else {
            host.commands().syncWithin(dice.anyScale(World.MILLI, 50 * World.MILLI));
        }
    }

    public void heal() {
        active = false;
        for (SimHost host : cluster.hosts()) {
            host.commands().readOnly(false);
            host.commands().syncWithin(World.MILLI);
        }
    }
}
