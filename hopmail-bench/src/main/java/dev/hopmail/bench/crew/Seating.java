package dev.hopmail.bench.crew;

import dev.hopmail.bench.deploy.BenchMachine;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What differs from one participant to the next.
 *
 * @param prepared the cluster file and credentials that all participants share, or null to make them afresh
 * @param work where its temporary folder goes, with the servers' data
 * @param logs where to keep its processes' logs, or null to delete them
 * @param listenOnAll whether to listen on all interfaces, rather than on the machine's listed address
 * @param orderly whether its processes are asked to end, rather than killed
 */
public record Seating(
        int index,
        @Nullable Path prepared,
        Path work,
        @Nullable Path logs,
        boolean listenOnAll,
        boolean orderly) {

    public InetSocketAddress listenAddress(BenchMachine site, int port) {
        return listenOnAll ? new InetSocketAddress(port) : new InetSocketAddress(site.address(), port);
    }
}
