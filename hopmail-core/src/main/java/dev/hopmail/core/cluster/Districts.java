package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides each region's hosts into districts. Every server that is not kept free leads, since its leaders' packets are what
 * limits a server, and no more depots are made than that takes, since each one adds parcels and packets. See journal/load-spreading.md.
 */
public final class Districts {
    /** Evening out the servers is not worth districts smaller than this. */
    private static final int LEAST_HOSTS_TO_EVEN_OUT = 25;

    private Districts() {}

    /** How many districts a region has by default: equally many for each of the pool's servers that should lead there. */
    public static int wanted(String region, int hosts, List<Server> pool) {
        int servers = Math.max(1, Layout.leaders(serversIn(region, pool), pool.size()));
        return Math.min(hosts, servers * Math.ceilDiv(hosts, servers * Layout.DISTRICT_HOSTS));
    }

    /** The servers that are to lead depots. Those that stay free are taken evenly from each region's list, and so from its sites. */
    static List<Server> leaders(List<Server> pool) {
        Map<String, Integer> seen = new HashMap<>();
        List<Server> leaders = new ArrayList<>();
        for (Server server : pool) {
            int servers = serversIn(server.region(), pool);
            int wanted = Layout.leaders(servers, pool.size());
            if ((seen.merge(server.region(), 1, Integer::sum) - 1) * wanted % servers < wanted) {
                leaders.add(server);
            }
        }
        return leaders;
    }

    public static int serversIn(String region, List<Server> pool) {
        return (int)
                pool.stream().filter(server -> server.region().equals(region)).count();
    }

    /** The districts of a new cluster, whose depots run on the pool's servers. */
    static List<List<Host>> of(List<Host> hosts, List<Server> pool, Layout layout) {
        List<List<Host>> regions = List.copyOf(hosts.stream()
                .collect(Collectors.groupingBy(Host::region, LinkedHashMap::new, Collectors.toList()))
                .values());
        int[] counts = layout.districtSize() == 0
                ? defaultCounts(regions, pool, hosts.size())
                : regions.stream()
                        .mapToInt(region -> Math.ceilDiv(region.size(), layout.districtSize()))
                        .toArray();
        List<List<Host>> districts = new ArrayList<>();
        for (int i = 0; i < counts.length; i++) {
            List<Host> region = regions.get(i);
            int count = counts[i];
            int from = 0;
            List<Integer> sizes = Planner.split(region.size(), count);
            for (int district = 0; district < count; district++) {
                int first = layout.striped() ? district : from;
                districts.add(IntStream.range(0, sizes.get(district))
                        .mapToObj(nth -> region.get(first + nth * (layout.striped() ? count : 1)))
                        .toList());
                from += sizes.get(district);
            }
        }
        return districts;
    }

    private static int[] defaultCounts(List<List<Host>> regions, List<Server> pool, int hosts) {
        int[] counts = regions.stream()
                .mapToInt(region -> wanted(region.getFirst().region(), region.size(), pool))
                .toArray();
        Comparator<Integer> bySize =
                Comparator.comparingDouble(i -> (double) regions.get(i).size() / counts[i]);
        List<Integer> all = IntStream.range(0, counts.length).boxed().toList();
        while (Arrays.stream(counts).sum() < Math.min(3, hosts)) {
            counts[Collections.max(all, bySize)]++;
        }
        // Regions without servers are led from the others. Two such districts on three servers would leave one idler.
        List<Integer> unserved = all.stream()
                .filter(i -> serversIn(regions.get(i).getFirst().region(), pool) == 0)
                .toList();
        int stray = unserved.stream().mapToInt(i -> counts[i]).sum();
        int more = IntStream.rangeClosed(0, 2)
                .filter(n -> (stray + n * unserved.size()) % pool.size() == 0)
                .findFirst()
                .orElse(0);
        if (stray < 2 * pool.size()
                && unserved.stream()
                        .allMatch(i -> regions.get(i).size() >= (counts[i] + more) * LEAST_HOSTS_TO_EVEN_OUT)) {
            unserved.forEach(i -> counts[i] += more);
        }
        return counts;
    }
}
