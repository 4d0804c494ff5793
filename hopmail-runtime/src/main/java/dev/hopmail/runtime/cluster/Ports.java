package dev.hopmail.runtime.cluster;

import dev.hopmail.core.cluster.Names;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Finds loopback addresses for a trial cluster's servers, each of which needs two ports in a row. */
public final class Ports {
    // Below the usual ranges of ephemeral ports, or an outgoing connection could take a restarting server's.
    private static final int FIRST = 10_000;
    private static final int LAST = 16_384;

    private Ports() {}

    /** Addresses that are free now. */
    public static List<String> free(int servers) throws IOException {
        Set<Integer> ports = new LinkedHashSet<>();
        RandomGenerator random = new SecureRandom();
        for (int tries = 0; ports.size() < servers; tries++) {
            if (tries > LAST) {
                throw new IOException("too few ports are free from " + FIRST + " to " + LAST);
            }
            int port = 2 * random.nextInt(FIRST / 2, LAST / 2);
            if (isFree(port) && isFree(port + 1)) {
                ports.add(port);
            }
        }
        return ports.stream().map(Ports::loopback).toList();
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
