package dev.hopmail.sim.check;

import dev.hopmail.sim.world.SimNode;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Frame;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A member that a witness of a lost entry has reached never serves again, and so acknowledges nothing. An entry counts as
 * lost if no disk and no running member had got that far just after the rollback.
 */
public final class WitnessesHeard implements Network.Receipts {
    private final SimCluster cluster;
    private final Map<Landmark, Integer> lost = new HashMap<>();
    private final Set<Integer> lostByHosts = new TreeSet<>();
    private final List<SimServer.Running> reached = new ArrayList<>();

    /** Just after the rollback. */
    public WitnessesHeard(SimCluster cluster) {
        this.cluster = cluster;
        for (SimServer server : cluster.servers()) {
            server.folder().seen().forEach(this::noteIfLost);
        }
        for (SimHost host : cluster.hosts()) {
            host.seen().forEach((group, kept) -> {
                // With no disk left, nothing shows that the group ever sealed it.
                if (furthest(group).index() > 0 && noteIfLost(group, kept)) {
                    lostByHosts.add(group);
                }
            });
        }
    }

    private boolean noteIfLost(int group, Seen.Kept kept) {
        boolean gone = kept.landmark().position().after(furthest(group));
        if (gone) {
            lost.put(kept.landmark(), group);
        }
        return gone;
    }

    private LogPosition furthest(int group) {
        LogPosition furthest = LogPosition.START;
        for (SimServer server : cluster.servers()) {
            MemoryStorage disk = server.folder().disks().get(group);
            furthest = disk == null ? furthest : furthest.max(disk.end());
            SimServer.Running running = server.members().get(group);
            if (running != null) {
                LogStatus log = running.member().logStatus();
                furthest = furthest.max(new LogPosition(log.lastIndex(), log.term()));
            }
        }
        return furthest;
    }

    /** The depots that must end up halted if they elect a leader at all, since their hosts go on calling them. */
    public Set<Integer> lostByHosts() {
        return lostByHosts;
    }

    @Override
    public void handled(SimNode node, Link link, Frame frame) {
        Integer group = frame instanceof Testimony word ? lost.get(word.seen()) : null;
        if (group != null && (lostByHosts.contains(group) || link.peer().role() == Identity.Role.SERVER)) {
            cluster.servers().stream()
                    .map(server -> server.members().get(group))
                    .filter(running -> running != null && running.thread().equals(node) && !reached.contains(running))
                    .forEach(reached::add);
        }
        for (SimServer.Running running : reached) {
            if (running.member().leading()) {
                throw new Violation(
                        "WitnessesHeard", running.thread() + " serves, though a witness of a lost entry has reached it");
            }
        }
    }
}
