package dev.hopmail.core.cluster;

/**
 * A machine to plan for, and how many processes of each kind it runs.
 *
 * @param address its DNS name or IP address, without a port; needed only if it runs servers
 * @param site as a {@link ClusterMap.Server}'s
 */
public record Machine(String name, String address, String region, int hosts, int servers, String site) {
    public Machine(String name, String address, String region, int hosts, int servers) {
        this(name, address, region, hosts, servers, "");
    }
}
