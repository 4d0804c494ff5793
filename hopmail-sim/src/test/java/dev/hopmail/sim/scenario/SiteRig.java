package dev.hopmail.sim.scenario;

import dev.hopmail.core.node.Failovers;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.SimSites;
import dev.hopmail.sim.fault.SiteLoss;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Objects;

/** A {@link Rig} with two servers or more at each of two sites, and an operator at each. */
final class SiteRig {
    static final String EAST = "region-0";
    static final String WEST = "region-1";

    private static final long PATIENCE = 20 * World.SECOND;

    final Rig rig;
    final SimSites atEast;
    final SimSites atWest;

    SiteRig() {
        this(4);
    }

    SiteRig(int servers) {
        rig = Rig.atTwoSites(servers);
        atEast = new SimSites(rig.cluster, EAST);
        atWest = new SimSites(rig.cluster, WEST);
    }

    List<SimServer> servers(String site) {
        return rig.cluster.servers().stream()
                .filter(server -> server.machine().region().equals(site))
                .toList();
    }

    List<SimMachine> machines(String site) {
        return servers(site).stream().map(SimServer::machine).toList();
    }

    SiteLoss lose(String site, SiteLoss.Kind kind) {
        return new SiteLoss(rig.cluster, site, kind, (site.equals(EAST) ? atWest : atEast).machine());
    }

    void failOverTo(String site) {
        (site.equals(EAST) ? atEast : atWest).failOver(site, false, PATIENCE);
    }

    void failOverWithoutHostsTo(String site) {
        (site.equals(EAST) ? atEast : atWest).failOver(site, true, PATIENCE);
    }

    void rejoin() {
        new SimSites(rig.cluster, EAST).rejoin(PATIENCE);
    }

    /** Gives the order to rejoin, although the lost site is still off. */
    void orderRejoin() {
        rig.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(SimMachine::up)
                .map(SiteRig::knownTo)
                .forEach(known -> known.obey(
                        Objects.requireNonNull(known.history().latest()).asRejoined()));
        rig.runSeconds(1);
    }

    void reboot(SimServer server) {
        server.machine().cutPower();
        rig.cluster.restart(server.machine());
    }

    static Failovers knownTo(SimMachine machine) {
        return Objects.requireNonNull(machine.process()).eras().failovers();
    }
}
