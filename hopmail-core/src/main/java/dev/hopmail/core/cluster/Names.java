package dev.hopmail.core.cluster;

import dev.hopmail.core.node.Identity;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What the parts of a cluster may be called. Each check returns its argument. */
public final class Names {
    /** What the names of broadcasts' own agents begin with. */
    public static final String BROADCASTS = "broadcast/";
    /** Begins the name of the lane that one run of the command line makes for itself. */
    public static final String ONE_RUNS_LANE = "cli-";

    // These become file names and certificates' subjects.
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final Pattern ADDRESS = Pattern.compile("([A-Za-z0-9._-]+|\\[[0-9A-Fa-f:.]+]):([0-9]{1,5})");

    private static final Pattern TICKET = Pattern.compile("join-[0-9a-f]{16}");

    private Names() {}

    /** The name in a join token's certificate, which has a host's role. */
    public static String ticket(long number) {
        return "join-" + HexFormat.of().toHexDigits(number);
    }

    static boolean isTicket(Identity identity) {
        return identity.role() == Identity.Role.HOST
                && TICKET.matcher(identity.name()).matches();
    }

    /** The name of a cluster, a machine, a server or a host. */
    public static String check(String what, String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "the " + what + " name \"" + name
                            + "\" must be 1 to 63 ASCII letters, digits, dots, dashes or underscores, starting with a letter or digit");
        }
        return name;
    }

    public static String checkRegion(String region) {
        if (region.isBlank() || region.length() > 63 || region.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException("a region's name must be 1 to 63 printable characters");
        }
        return region;
    }

    /** Whether it is {@code HOST:PORT}, with an IPv6 address in brackets. */
    public static boolean isAddress(String text) {
        return ADDRESS.matcher(text).matches() && portOf(text) <= 65_535;
    }

    /** A server's address, which leaves the next port for HTTP. */
    public static String checkAddress(String address) {
        if (!isAddress(address) || portOf(address) < 1 || portOf(address) > 65_534) {
            throw new IllegalArgumentException(
                    "the address \"" + address + "\" must look like 10.0.0.1:7400, with a port from 1 to 65534");
        }
        return address;
    }

    /** The first name like {@code server-3} that the cluster has never had. */
    public static String nextServer(ClusterMap map) {
        Topology topology = new Topology(map);
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "server-" + number)
                .filter(name -> topology.server(name) == null
                        && !map.revoked().contains(ClusterMap.revocationOf(new Identity(Identity.Role.SERVER, name))))
                .findFirst()
                .orElseThrow();
    }

    /** Names a few, so that a line about a whole region stays short. */
    public static String summary(List<String> names) {
        return names.size() <= 5
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, 4)) + " and " + (names.size() - 4) + " more";
    }

    /** The part of an address before its port, without an IPv6 address's brackets. */
    public static String hostOf(String address) {
        return address.substring(0, address.lastIndexOf(':')).replace("[", "").replace("]", "");
    }

    public static int portOf(String address) {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }

    public static String address(String host, int port) {
        return (host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host) + ":" + port;
    }

    /** A server answers HTTP on the port after its own. */
    public static String httpAddressOf(String serverAddress) {
        return address(hostOf(serverAddress), portOf(serverAddress) + 1);
    }
}
