package dev.hopmail.runtime.net;

import dev.hopmail.core.cluster.Names;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;

/** Addresses as people write them. */
public final class Addresses {
    private Addresses() {}

    /** Reads {@code host:port} or {@code [v6]:port}, without looking the host up. */
    public static InetSocketAddress parse(String address) {
        String text = address.strip();
        if (!Names.isAddress(text)) {
            throw new IllegalArgumentException(
                    "'" + address + "' is not an address: write HOST:PORT, as in 10.0.0.7:7400");
        }
        return InetSocketAddress.createUnresolved(Names.hostOf(text), Names.portOf(text));
    }

    /** As {@link #parse}, then looks the host up, which may block. */
    public static InetSocketAddress resolve(String address) {
        return resolveAll(address).getFirst();
    }

    /** The same, with every address that the host has. */
    static List<InetSocketAddress> resolveAll(String address) {
        InetSocketAddress parsed = parse(address);
        try {
            return Arrays.stream(InetAddress.getAllByName(parsed.getHostString()))
                    .map(one -> new InetSocketAddress(one, parsed.getPort()))
                    .toList();
        } catch (UnknownHostException _) {
            throw new IllegalArgumentException("no machine is known by the name " + parsed.getHostString());
        }
    }

    /** Checks the servers' addresses that a host or a client starts from. */
    public static void checkSeeds(List<String> seeds) {
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("no seed was given: name at least one server's HOST:PORT");
        }
        seeds.forEach(Addresses::parse);
    }

    /** Whether a host is an IP address rather than a name. */
    public static boolean isLiteral(String host) {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    /**
     * Refuses a server's address if its name means loopback on this machine, as Debian's {@code /etc/hosts} has it. The
     * server would listen where no other machine can reach it.
     */
    public static void checkReachable(String address) {
        checkReachable(resolve(address));
    }

    static void checkReachable(InetSocketAddress own) {
        String name = own.getHostString();
        if (own.getAddress().isLoopbackAddress() && !isLiteral(name) && !name.matches("(?i)(.*\\.)?localhost\\.?")) {
            throw new IllegalArgumentException("on this machine " + name + " resolves to "
                    + own.getAddress().getHostAddress() + ", which no other machine can reach; correct that line of"
                    + " /etc/hosts, or give the server --listen=0.0.0.0:" + own.getPort()
                    + " (with hopmail start: --server-arg=--listen=0.0.0.0:" + own.getPort() + ")");
        }
    }
}
