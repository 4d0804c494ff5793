package dev.hopmail.sim.check;

import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * A member that a witness of a lost entry has reached never serves again, and so acknowledges nothing. An entry counts as
 * lost if no disk and no running member had got that far just after the rollback.
 */
public final class WitnessesHeard implements Network.Receipts {
    /** A lost entry has reached the member with that disk, which may reject it. */
    private record Offer(Landmark landmark, LogEntry entry, MemoryStorage disk) {
        boolean taken() {
            return disk.holds(landmark.position().index(), entry);
        }
    }

    private final SimCluster cluster;
    private final Set<Offer> offers = new HashSet<>();
    private final Map<Landmark, Integer> lost = new HashMap<>();
    private final Set<Landmark> ofHosts = new HashSet<>();
    private final Map<SimServer.Running, Landmark> reached = new LinkedHashMap<>();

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
                    ofHosts.add(kept.landmark());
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

    /** Whether that depot must never serve, since its hosts go on calling it. */
    public boolean lostByHosts(int group) {
        return lost.entrySet().stream().anyMatch(each -> each.getValue() == group && ofHosts.contains(each.getKey()));
    }

    @Override
    public void handled(SimNode node, Link link, Frame frame) {
        if (frame instanceof LogFrame.Append append) {
            noteOffers(node, link.peerGroup(), append);
        } else if (frame instanceof Testimony word
                && lost.containsKey(word.seen())
                && (ofHosts.contains(word.seen()) || link.peer().role() == Identity.Role.SERVER)) {
            cluster.servers().stream()
                    .map(server -> server.members().get(lost.get(word.seen())))
                    .filter(running -> running != null && running.thread().equals(node))
                    .forEach(running -> reached.put(running, word.seen()));
        }
        // An entry may have been on its way, or waiting for a paused member, when the disks went back.
        offers.stream().filter(Offer::taken).forEach(offer -> lost.remove(offer.landmark()));
        reached.forEach((running, landmark) -> {
            if (lost.containsKey(landmark) && running.member().leading()) {
                throw new Violation("WitnessesHeard", running.thread() + " serves, though it has heard of " + landmark);
            }
        });
    }

    private void noteOffers(SimNode receiver, int group, LogFrame.Append append) {
        lost.forEach((landmark, itsGroup) -> {
            long place = landmark.position().index() - append.previousIndex() - 1;
            if (itsGroup != group || place < 0 || place >= append.entries().size()) {
                return;
            }
            LogEntry entry = append.entries().get((int) place);
            for (SimServer server : cluster.servers()) {
                SimServer.Running running = server.members().get(group);
                MemoryStorage disk = server.folder().disks().get(group);
                if (running != null
                        && running.thread().equals(receiver)
                        && disk != null
                        && entry.term() == landmark.position().term()) {
                    offers.add(new Offer(
                            landmark,
                            new LogEntry(
                                    entry.term(), entry.roll(), entry.data().copy()),
                            disk));
                }
            }
        });
    }
}
