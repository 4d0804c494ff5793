package dev.hopmail.sim.check;

import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;

/** No fault within the assumptions halts a group or locks a device. Neither ends by itself, so a look now and then misses none. */
public final class NoFalseAlarm {
    private final SimCluster cluster;

    public NoFalseAlarm(SimCluster cluster) {
        this.cluster = cluster;
    }

    public void start() {
        check();
        cluster.world().after(100 * World.MILLI, this::start);
    }

    public void check() {
        for (SimServer server : cluster.servers()) {
            server.members().values().forEach(running -> {
                var refusal = running.member().haltRefusal();
                if (refusal != null) {
                    throw new Violation("NoFalseAlarm", refusal.detail());
                }
                var roster = running.service().rosterStatus();
                if (roster != null
                        && roster.locks() > 0
                        && server.map().restores().isEmpty()) {
                    throw new Violation("NoFalseAlarm", "without a restore, " + roster.alerts());
                }
            });
        }
    }
}
