package dev.hopmail.runtime.cluster;

import dev.hopmail.core.cluster.Names;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Finds loopback addresses for a trial cluster's servers, each of which needs two ports in a row. */
public final class Ports {
    // Below the usual ranges of ephemeral ports, or an outgoing connection could take a restarting server's.
    private static final int FIRST = 10_000;
    private static final int LAST = 16_384;

    /**
     * The UDP twins of the ports given out, held until this process ends. A server's own port is free until it starts and
     * while it is down, and another trial cluster could take it.
     */
    private static final List<DatagramSocket> RESERVED = new ArrayList<>();

    private Ports() {}

    /** Addresses that are free now, and that no other running process has been given. */
    public static List<String> free(int servers) throws IOException {
        List<String> addresses = new ArrayList<>();
        while (addresses.size() < servers) {
            addresses.add(loopback(freeRange(2)));
        }
        return List.copyOf(addresses);
    }

    /** The first of that many such ports in a row. */
    public static synchronized int freeRange(int count) throws IOException {
        RandomGenerator random = new SecureRandom();
        for (int tries = 0; tries < LAST; tries++) {
            int first = 2 * random.nextInt(FIRST / 2, (LAST - count) / 2);
            if (IntStream.range(first, first + count).allMatch(port -> reserve(port) && isFree(port))) {
                return first;
            }
        }
        throw new IOException("too few ports are free from " + FIRST + " to " + LAST);
    }

    private static boolean reserve(int port) {
        try {
            return RESERVED.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        } catch (SocketException taken) {
            return false;
        }
    }

    /** Addresses from that port upward, free or not. */
    public static List<String> from(int port, int servers) {
        return IntStream.range(0, servers).mapToObj(i -> loopback(port + 2 * i)).toList();
    }

    /** Refuses a server's address if its port or the next is taken. */
    public static void requireFree(String address) throws IOException {
        int port = Names.portOf(address);
        if (!isFree(port) || !isFree(port + 1)) {
            throw new IOException("port " + (isFree(port) ? port + 1 : port)
                    + " is in use; choose others with --port, where 0 takes any that are free");
        }
    }

    private static String loopback(int port) {
        return Names.address("127.0.0.1", port);
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
