package dev.hopmail.sim.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A simulated deployment. Servers, and districts of consecutive hosts, go round three regions. For groups of four,
 * servers go round a fourth too.
 *
 * @param farNanos the one-way delay between regions
 * @param snapshotBytes how much log a member gathers before it takes a snapshot
 * @param machines the servers on whose machines some hosts are listed. If there are any, homes get servers of their own
 */
public record Shape(
        int servers,
        int groupSize,
        int homes,
        List<String> hosts,
        int districtSize,
        long farNanos,
        int snapshotBytes,
        Tuning tuning,
        LogTuning logTuning,
        Map<String, String> machines,
        boolean twoSites) {
    private static final int REGIONS = 3;

    public Shape(
            int servers,
            int groupSize,
            int homes,
            List<String> hosts,
            int districtSize,
            long farNanos,
            int snapshotBytes,
            Tuning tuning,
            LogTuning logTuning,
            Map<String, String> machines) {
        this(
                servers,
                groupSize,
                homes,
                hosts,
                districtSize,
                farNanos,
                snapshotBytes,
                tuning,
                logTuning,
                machines,
                false);
    }

    public Shape(
            int servers,
            int groupSize,
            int homes,
            List<String> hosts,
            int districtSize,
            long farNanos,
            int snapshotBytes,
            Tuning tuning,
            LogTuning logTuning) {
        this(servers, groupSize, homes, hosts, districtSize, farNanos, snapshotBytes, tuning, logTuning, Map.of());
    }

    /** This shape with that many servers, which go round only two regions, in the layout of {@link Sites}. */
    public Shape atTwoSites(int count) {
        return new Shape(
                count,
                Sites.GROUP_SIZE,
                homes,
                hosts,
                districtSize,
                farNanos,
                snapshotBytes,
                tuning,
                logTuning,
                machines,
                true);
    }

    /** {@code host-1}, {@code host-2} and so on. */
    public static List<String> numberedHosts(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(i -> "host-" + i).toList();
    }

    static ClusterMap.Server server(int number, String region) {
        String name = "server-" + number;
        return new ClusterMap.Server(name, name + ":7000", region, name);
    }

    static String region(int index) {
        return "region-" + index % REGIONS;
    }

    static String serverRegion(int index, int groupSize) {
        return "region-" + index % (groupSize == 4 ? 4 : REGIONS);
    }

    ClusterMap plan(List<String> agentTypes, Map<String, String> regions) {
        ClusterMap plan = Planner.plan(
                "sim",
                IntStream.range(0, servers)
                        .mapToObj(i -> server(i + 1, twoSites ? region(i % 2) : serverRegion(i, groupSize)))
                        .toList(),
                IntStream.range(0, hosts.size())
                        .mapToObj(i -> new ClusterMap.Host(
                                hosts.get(i),
                                regions.getOrDefault(hosts.get(i), region(i / Math.max(1, districtSize))),
                                machines.getOrDefault(hosts.get(i), hosts.get(i)),
                                0,
                                false))
                        .toList(),
                new Layout(districtSize, groupSize, homes, machines.isEmpty() ? 0 : groupSize, 0, false),
                agentTypes);
        return twoSites ? Planner.twoSites(plan) : plan;
    }
}
