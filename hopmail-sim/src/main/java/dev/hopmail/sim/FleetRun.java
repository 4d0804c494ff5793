package dev.hopmail.sim;

import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.Progress;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.load.Crowd;
import dev.hopmail.sim.load.Extras;
import dev.hopmail.sim.load.Habits;
import dev.hopmail.sim.load.Stage;
import dev.hopmail.sim.load.Worker;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A large fleet without faults, to count what grows with its size. Each agent sends about twice a second to any other,
 * and hops about every 30 seconds to any host. Every checker watches. It counts frames and links, and says nothing of
 * speed.
 */
public final class FleetRun {
    private static final long WARM_UP_NANOS = 2 * World.SECOND;
    private static final long MEASURED_NANOS = 3 * World.SECOND;
    private static final Habits HABITS = new Habits(0, 0, 0.007, 0, 0, 0, 0, 0, 0, 16, 500 * World.MILLI);

    /** What was counted. Rates are for each simulated second, and frames and bytes count both directions. */
    public record Figures(
            int hosts,
            int servers,
            int groups,
            int agents,
            double messagesPerHost,
            double framesPerHost,
            double bytesPerHost,
            int mostLinksOfAHost,
            double serverFramesPerHost,
            double announcementsPerHost,
            int mostLinksOfAServer,
            Map<String, Double> framesPerHostByKind) {}

    private final Map<String, Long> byKind = new TreeMap<>();
    private long hostFrames;
    private long hostBytes;
    private long serverFrames;
    private long announcements;

    private FleetRun() {}

    public static Figures run(int hosts, int agentsPerHost, int districtSize, long seed) {
        if (hosts < 1 || agentsPerHost < 1 || districtSize < 1) {
            throw new IllegalArgumentException("hosts, agents per host and the district size must be at least 1");
        }
        int servers = Math.max(3, Math.ceilDiv(hosts, Layout.DISTRICT_HOSTS));
        List<String> names = Shape.numberedHosts(hosts);
        Shape shape = new Shape(
                servers, 3, servers, names, districtSize, World.MILLI, 16 << 20, Tuning.DEFAULT, LogTuning.DEFAULT);
        return new FleetRun().measure(new World(seed), shape, Math.multiplyExact(hosts, agentsPerHost));
    }

    private Figures measure(World world, Shape shape, int agents) {
        Ledger ledger = new Ledger(world);
        Stage stage = new Stage(world, ledger, HABITS, Extras.NONE, shape.hosts());
        SimCluster cluster =
                new SimCluster(world, shape, new Software(Map.of(Worker.TYPE, _ -> new Worker(stage)), _ -> Map.of()));
        cluster.observe(ledger);
        cluster.start();
        Crowd crowd = new Crowd(stage, cluster.connect(cluster.addClientMachine(), Duration.ofMinutes(1)), agents);
        crowd.start();
        if (!world.runUntil(crowd::complete, 600 * World.SECOND)) {
            throw new Violation("Progress", "the agents were not all created");
        }
        world.runFor(WARM_UP_NANOS);

        Set<SimMachine> hosts = cluster.hosts().stream().map(SimHost::machine).collect(Collectors.toSet());
        cluster.network().tap((from, to, frame, bytes) -> {
            count(hosts.contains(from) || hosts.contains(to), frame, bytes);
            return true;
        });
        int appliedBefore = ledger.appliedOnce().count();
        world.runFor(MEASURED_NANOS);
        double hostSeconds = hosts.size() * (MEASURED_NANOS / 1e9);
        Map<String, Double> kinds = new TreeMap<>();
        byKind.forEach((kind, frames) -> kinds.put(kind, frames / hostSeconds));
        Figures figures = new Figures(
                hosts.size(),
                shape.servers(),
                cluster.founding().map().groups().size(),
                agents,
                (ledger.appliedOnce().count() - appliedBefore) / hostSeconds,
                hostFrames / hostSeconds,
                hostBytes / hostSeconds,
                mostLinks(hosts.stream()),
                serverFrames / hostSeconds,
                announcements / hostSeconds,
                mostLinks(cluster.servers().stream().map(SimServer::machine)),
                kinds);
        stage.windDown();
        new Progress(cluster, ledger).awaitWork();
        return figures;
    }

    private void count(boolean ofHost, Frame frame, int bytes) {
        byKind.merge((ofHost ? "host " : "server ") + frame.getClass().getSimpleName(), 1L, Long::sum);
        if (ofHost) {
            hostFrames++;
            hostBytes += bytes;
        } else if (frame instanceof GroupFrame.Leading) {
            announcements++;
        } else {
            serverFrames++;
        }
    }

    private static int mostLinks(Stream<SimMachine> machines) {
        return machines.mapToInt(
                        machine -> Objects.requireNonNull(machine.process()).links())
                .max()
                .orElseThrow();
    }
}
