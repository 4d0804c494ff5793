package dev.hopmail.sim.fault;

import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import java.util.ArrayList;
import java.util.List;

/** One of two sites, while it is dead or only looks so. */
public final class SiteLoss {
    /** How a site is lost. */
    public enum Kind {
        POWER_CUT,
        /** Its servers run, and reach only each other. */
        CUT_OFF,
        /** The hosts and clients of its region stay with it. */
        CUT_WITH_ITS_HOSTS,
        /** Only the line between the sites is cut, so every host and client still hears both. */
        CUT_BETWEEN_SITES,
        /** It still hears the other site, which does not hear it. */
        MUTE
    }

    private final SimCluster cluster;
    private final List<SimMachine> servers;
    private final String site;
    private final Kind kind;
    private final Runnable mend;

    /** {@code operator} is at the other site. */
    public SiteLoss(SimCluster cluster, String site, Kind kind, SimMachine operator) {
        this.cluster = cluster;
        this.site = site;
        this.kind = kind;
        List<SimMachine> allServers =
                cluster.servers().stream().map(SimServer::machine).toList();
        servers = allServers.stream()
                .filter(server -> server.region().equals(site))
                .toList();
        List<SimMachine> inside = kind == Kind.CUT_WITH_ITS_HOSTS
                ? cluster.machines().stream()
                        .filter(machine -> machine.region().equals(site))
                        .toList()
                : servers;
        List<SimMachine> outside = new ArrayList<>(kind == Kind.CUT_BETWEEN_SITES ? allServers : cluster.machines());
        outside.removeAll(inside);
        outside.add(operator);
        // Also after a power cut, since the repair of another fault may start a server.
        mend = cluster.network().partition(inside, outside, kind != Kind.MUTE);
        if (kind == Kind.POWER_CUT) {
            servers.stream().filter(SimMachine::up).forEach(SimMachine::cutPower);
        }
        cluster.world().reach("a site is lost: " + kind);
        cluster.world().trace(() -> site + " is lost: " + kind);
    }

    public boolean leavesEveryHostAndClient() {
        return kind != Kind.CUT_WITH_ITS_HOSTS;
    }

    public String site() {
        return site;
    }

    public void end() {
        cluster.world().trace(() -> "the lost site is back");
        mend.run();
        servers.forEach(cluster::restart);
    }
}
