package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that a map makes sense: names are valid and unique, and all that it refers to exists. */
public final class Consistency {
    private Consistency() {}

    /** Throws {@link IllegalArgumentException} for the first thing that is wrong. */
    public static void check(ClusterMap map) {
        check(map, map.hosts());
    }

    /** The same for a map that was consistent before an edit, which changed only those hosts. */
    public static void check(Topology edited, List<Host> changed) {
        check(edited.map(), changed);
        edited.map()
                .servers()
                .forEach(server ->
                        require(edited.host(server.name()) == null, "the name %s is used twice", server.name()));
    }

    private static void check(ClusterMap map, List<Host> hosts) {
        Names.check("cluster", map.cluster());
        // Hosts and servers share one space of names, since their credentials and logs lie side by side.
        Set<String> names = new HashSet<>();
        Set<String> addresses = new HashSet<>();
        for (Server server : map.servers()) {
            require(names.add(Names.check("server", server.name())), "the name %s is used twice", server.name());
            require(
                    addresses.add(Names.checkAddress(server.address())),
                    "two servers need the address %s",
                    server.address());
            String http = Names.httpAddressOf(server.address());
            require(
                    addresses.add(http),
                    "two servers need the address %s; each also takes the port after its own",
                    http);
            Names.check("machine", server.machine());
            Names.checkRegion(server.region());
            if (!server.site().isEmpty()) {
                Names.check("site", server.site());
            }
        }
        Map<Integer, Kind> kinds = new HashMap<>();
        for (Group group : map.groups()) {
            require(kinds.put(group.id(), group.kind()) == null, "the group id %s is used twice", group.id());
            require(
                    group.id() >= 0 && (group.kind() == Kind.ROSTER) == (group.id() == ClusterMap.ROSTER),
                    "the roster's id must be 0 and other groups' ids above it, unlike %s",
                    group.id());
            require(!group.members().isEmpty(), "%s has no members", group.label());
            Stream.concat(group.members().stream(), group.leaving().stream())
                    .forEach(member -> require(
                            names.contains(member),
                            "there is no server named %s",
                            member + ", which " + group.label() + " lists"));
        }
        for (Kind kind : Kind.values()) {
            require(
                    kinds.containsValue(kind),
                    "a cluster needs a %s",
                    kind.name().toLowerCase(Locale.ROOT));
        }
        for (Host host : hosts) {
            require(names.add(Names.check("host", host.name())), "the name %s is used twice", host.name());
            require(kinds.get(host.depot()) == Kind.DEPOT, "the district of host %s is not a depot", host.name());
            Names.check("machine", host.machine());
            Names.checkRegion(host.region());
        }
    }

    private static void require(boolean holds, String problem, Object subject) {
        if (!holds) {
            throw new IllegalArgumentException(problem.replace("%s", subject.toString()));
        }
    }
}
