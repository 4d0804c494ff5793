package dev.hopmail.sim.check;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.Map;

/** Notes when a depot's member asked the roster about holds and went unanswered, for {@link EffectsOnce}. */
public final class RosterSilences {
    // A depot waits 5 s by a clock that may run fast. It asks once a second, and may not listen in the first.
    private static final long LEAST_NANOS = 1_700 * World.MILLI;

    /** The oldest question that still has no answer. */
    private record Question(long version, long nanos) {}

    private final World world;
    private final Map<SimNode, Question> open = new HashMap<>();
    private long lastNanos = Long.MIN_VALUE;
    private long lookedNanos;
    private long linkedNanos;

    RosterSilences(World world) {
        this.world = world;
    }

    public void watch(SimCluster cluster) {
        cluster.network().onSent((node, frame) -> {
            sent(node, frame);
            lookAtLinks(cluster);
        });
        cluster.network().onHandled((node, _, frame) -> handled(node, frame));
    }

    /** Whether some depot has had to wait that long, at that time or later. */
    public boolean anySince(long nanos) {
        return lastNanos >= nanos - 2 * World.SECOND;
    }

    private void sent(SimNode node, Frame frame) {
        if (frame instanceof HoldFrame.Ask ask) {
            Question asked = new Question(ask.version(), world.now());
            Question oldest = open.merge(node, asked, (old, now) -> old.version() == now.version() ? old : now);
            if (world.now() - oldest.nanos() >= LEAST_NANOS) {
                lastNanos = world.now();
            }
        }
    }

    /** A question is dropped unseen while there is no link for it. This sets no timer, which would change the run. */
    private void lookAtLinks(SimCluster cluster) {
        if (world.now() - lookedNanos < World.SECOND / 4) {
            return;
        }
        lookedNanos = world.now();
        if (cluster.leadingServer(ClusterMap.ROSTER)
                .filter(roster -> reachesAll(cluster, roster.machine()))
                .isPresent()) {
            linkedNanos = world.now();
        } else if (world.now() - linkedNanos >= LEAST_NANOS) {
            lastNanos = world.now();
        }
    }

    private static boolean reachesAll(SimCluster cluster, SimMachine roster) {
        Network network = cluster.network();
        return cluster.servers().stream()
                .map(SimServer::machine)
                .noneMatch(other -> network.blocked(other, roster) || network.blocked(roster, other));
    }

    private void handled(SimNode node, Frame frame) {
        if (frame instanceof HoldFrame.Current word) {
            open.computeIfPresent(node, (_, question) -> question.version() == word.version() ? null : question);
        }
    }
}
