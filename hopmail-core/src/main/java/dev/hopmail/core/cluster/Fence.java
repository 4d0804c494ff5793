package dev.hopmail.core.cluster;

import dev.hopmail.core.node.Identity;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a new era shuts out the servers that took no part in it. Like {@link Admissions}, it is made of entries of
 * {@link ClusterMap#revoked}, so it works at any backup's level and outlasts later restores.
 *
 * <p>A server that is known is revoked by name, and becomes a <b>stray</b>, which the new servers dial to tell it of their
 * era. One that is not known is refused by its certificate's <b>generation</b>. That is the number of the last restored era
 * that its issuer knew of, or a higher one if it was issued for servers that take over. It is 0 before either.
 */
public final class Fence {
    // No server can have such a name, and so it travels in every list of revoked servers.
    private static final String BELOW = "generation<";
    private static final String EXCEPT = " except ";
    private static final Pattern LEFT_OUT = Pattern.compile(BELOW + "([0-9]{1,18})" + EXCEPT + "(.*)");
    private static final String STRAY = "stray:";
    private static final String GONE = "gone:";

    /** A revoked server that may still serve an earlier era at that address. */
    public record Stray(String name, String address) {}

    private Fence() {}

    /** The entry that revokes every server whose certificate has a lower generation. */
    public static String revokingBelow(long generation) {
        return revoking(BELOW + generation);
    }

    public static String revoking(String server) {
        return ClusterMap.revocationOf(new Identity(Identity.Role.SERVER, server));
    }

    public static boolean revokesGenerations(String entry) {
        return entry.startsWith(revoking(BELOW));
    }

    /** The lowest generation that a list of {@linkplain ClusterMap#revokedServers revoked servers} still trusts. */
    public static long leastGeneration(Collection<String> revokedServers) {
        return revokedServers.stream()
                .filter(name -> name.startsWith(BELOW) && name.matches(BELOW + "[0-9]{1,18}"))
                .mapToLong(name -> Long.parseLong(name.substring(BELOW.length())))
                .reduce(0, Math::max);
    }

    /**
     * Whether a restored map leaves out a server from before its era. One of a later generation may have been added since
     * that map, and be the only one left to say so.
     */
    public static boolean leavesOut(ClusterMap map, String server, long generation) {
        return map.statedEra().restored()
                && generation < map.era()
                && map.servers().stream().noneMatch(listed -> listed.name().equals(server));
    }

    /**
     * The list for hosts and clients, which have no map to ask whom it {@link #leavesOut}. So beside the revoked servers it has
     * an entry such as {@code generation<5 except server-0,server-1}.
     */
    public static List<String> serversToShun(ClusterMap map) {
        if (!map.statedEra().restored() || map.drill() || map.trial()) {
            return map.revokedServers();
        }
        String listed = map.servers().stream().map(ClusterMap.Server::name).collect(Collectors.joining(","));
        return Stream.concat(map.revokedServers().stream(), Stream.of(BELOW + map.era() + EXCEPT + listed))
                .toList();
    }

    /** Whether such lists refuse that server by its generation. One that any list of an era excepts was added in that era. */
    public static boolean shuns(Collection<String> lists, String server, long generation) {
        Map<Long, Boolean> excepted = new HashMap<>();
        for (String entry : lists) {
            Matcher parts = LEFT_OUT.matcher(entry);
            if (parts.matches() && generation < Long.parseLong(parts.group(1))) {
                excepted.merge(
                        Long.parseLong(parts.group(1)),
                        List.of(parts.group(2).split(",")).contains(server),
                        Boolean::logicalOr);
            }
        }
        return generation < leastGeneration(lists) || excepted.containsValue(false);
    }

    /** The entry that makes a revoked server a stray. */
    public static String straying(ClusterMap.Server server) {
        return STRAY + server.name() + " " + server.address();
    }

    /** The entry by which an operator says that a stray will not run again. */
    public static String gone(String server) {
        return GONE + server;
    }

    /** Those that the map's servers should dial. A drill has none, since the servers that it revokes are in use. */
    public static List<Stray> strays(ClusterMap map) {
        if (map.drill() || map.trial()) {
            return List.of();
        }
        Set<String> entries = Set.copyOf(map.revoked());
        Set<String> taken =
                map.servers().stream().map(ClusterMap.Server::address).collect(Collectors.toSet());
        return map.revoked().stream()
                .filter(entry -> entry.startsWith(STRAY))
                .map(entry -> entry.substring(STRAY.length()).split(" ", 2))
                .filter(parts -> parts.length == 2)
                .map(parts -> new Stray(parts[0], parts[1]))
                .filter(stray -> entries.contains(revoking(stray.name()))
                        && !entries.contains(gone(stray.name()))
                        && !taken.contains(stray.address()))
                .toList();
    }
}
