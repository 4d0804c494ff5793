package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the roster how busy this leader is, and for which hosts, so that it can move some of them to another. */
public final class WorkReports {
    private static final long INTERVAL_NANOS = 1_000_000_000;
    private static final int INTERVALS_WHEN_CALM = 5;
    // A new depot's share, and each step toward it, is worked out from everybody's reports.
    private static final int INTERVALS_AFTER_A_MOVE = 10;

    private record Reading(Uplinks.@Nullable Uplink uplink, long weight) {}

    private final GroupContext<?> context;
    private final HostSessions hosts;
    private Map<String, Reading> readings = Map.of();
    private long readNanos;
    private long busyNanos;
    private long tickedAt;
    private double waitedSquared;
    private int depots;
    private int districtSize;
    private List<ClusterMap.Host> moving = List.of();
    private int eager;
    private int skipped;

    public WorkReports(GroupContext<?> context, HostSessions hosts) {
        this.context = context;
        this.hosts = hosts;
        this.readNanos = context.env().nanos();
        this.tickedAt = readNanos;
        this.busyNanos = context.env().busyNanos();
    }

    public void tick(boolean behind) {
        long now = context.env().nanos();
        // Work is the likelier to meet a pause the longer that is.
        waitedSquared += (double) Math.max(now - tickedAt, context.env().inboxNanos()) * (now - tickedAt);
        tickedAt = now;
        long elapsed = now - readNanos;
        if (elapsed < INTERVAL_NANOS) {
            return;
        }
        long worked = context.env().busyNanos() - busyNanos;
        readNanos += elapsed;
        busyNanos += worked;
        // A cold server's load will pass by itself, so it is at most too busy to be given hosts.
        int most = context.env().warmingUp() ? DistrictFrame.Work.CALM : 100;
        long needed = (long) (worked * context.gathering().neededShare());
        DistrictFrame.Work work = new DistrictFrame.Work(
                Math.clamp(100 * needed / elapsed, 0, most), behind, readHosts(elapsed), readLateMillis(elapsed));
        Topology topology = context.topology();
        if (depots != topology.depots().size()
                || !moving.equals(topology.movingHosts())
                || districtSize != topology.district(context.group()).size()) {
            depots = topology.depots().size();
            moving = topology.movingHosts();
            districtSize = topology.district(context.group()).size();
            eager = INTERVALS_AFTER_A_MOVE;
        } else if (behind
                || work.lateMillis() >= DistrictFrame.Work.LATE_MILLIS
                || work.busy() >= DistrictFrame.Work.CALM
                || 4 * work.hosts().size() < 3 * districtSize) {
            // Also the next, which may say that this has ended.
            eager = Math.max(eager, 2);
        }
        if (eager > 0 || ++skipped >= INTERVALS_WHEN_CALM) {
            eager = Math.max(0, eager - 1);
            skipped = 0;
            context.tellRoster(work);
        }
    }

    private long readLateMillis(long elapsedNanos) {
        double ownMicros = waitedSquared / elapsedNanos / 1_000;
        waitedSquared = 0;
        double heldMicros = hosts.sessions().stream()
                .filter(HostSession::inSession)
                .mapToLong(session -> session.uplink == null ? 0 : session.uplink.timersHeldMicros)
                .average()
                .orElse(0);
        return context.env().levels().has(Feature.REPORTED_WAITS)
                ? 1 + (long) Math.max(ownMicros, heldMicros) / 1_000
                : 0;
    }

    private Map<String, Long> readHosts(long elapsedNanos) {
        Map<String, Reading> before = readings;
        readings = new HashMap<>();
        Map<String, Long> weights = new LinkedHashMap<>();
        for (HostSession session : hosts.sessions()) {
            if (session.inSession() && !session.moving()) {
                readings.put(session.host, new Reading(session.uplink, session.turnsReceived));
                Reading last = before.get(session.host);
                if (last != null && last.uplink() == session.uplink) {
                    weights.put(
                            session.host,
                            Math.round(
                                    (double) (session.turnsReceived - last.weight()) * INTERVAL_NANOS / elapsedNanos));
                }
            }
        }
        return weights;
    }
}
