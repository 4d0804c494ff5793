package dev.hopmail.core.cluster;

import java.util.List;

/**
 * The roster's state, as every server and client holds it. A higher version replaces a lower.
 *
 * @param agentTypes every type that can be created: those built in and those of the active bundle
 * @param bundle the active code bundle's version, or 0
 */
public record ClusterMap(
        String cluster,
        long version,
        List<Server> servers,
        List<Group> groups,
        List<Host> hosts,
        List<String> agentTypes,
        long bundle) {
    public static final int ROSTER = 0;

    /** A process that runs members of groups. */
    public record Server(String name, String address, String region, String machine) {}

    /**
     * A replicated log.
     *
     * @param members servers, the preferred leader first
     */
    public record Group(int id, Kind kind, List<String> members) {}

    /** What a group's log holds. */
    public enum Kind {
        ROSTER,
        HOME,
        DEPOT
    }

    /** A process that runs agents, in the district of one depot. */
    public record Host(String name, String region, String machine, int depot, boolean draining) {}
}
