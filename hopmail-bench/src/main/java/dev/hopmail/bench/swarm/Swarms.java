package dev.hopmail.bench.swarm;

import dev.hopmail.bench.wire.Futures;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.runtime.Jvm;
import dev.hopmail.runtime.TestTools;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.fault.Impairable;
import dev.hopmail.runtime.fault.Impairment;
import dev.hopmail.runtime.fault.Puppet;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The bench's end of one machine's {@link Swarm}s. */
public final class Swarms implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    /** The first start is not measured. With many more at once, the handshakes would outlast a link's time to set up. */
    private static final int JOINING_FOR_A_CORE = 100;

    private final List<Puppet> processes = new ArrayList<>();
    private final Map<String, Puppet> byHost = new HashMap<>();

    /** Shares the hosts evenly among as few processes as it may, and starts nothing yet. */
    public Swarms(ClusterFolder folder, List<String> hosts, int mostInEach, List<String> jvmFlags, String breaker) {
        if (hosts.isEmpty()) {
            return;
        }
        String seeds = String.join(",", folder.read().seeds());
        int count = Math.ceilDiv(hosts.size(), mostInEach);
        int inEach = Math.ceilDiv(hosts.size(), count);
        int joining = Math.ceilDiv(JOINING_FOR_A_CORE * Runtime.getRuntime().availableProcessors(), count);
        hosts.stream().gather(Gatherers.windowFixed(inEach)).forEach(together -> {
            String name = together.getFirst() + "-and-" + (together.size() - 1) + "-more";
            List<String> arguments = List.of(
                    folder.path().toString(), seeds, breaker, String.join(",", together), Integer.toString(joining));
            Puppet process = new Puppet(
                    name,
                    () -> Jvm.command(
                            Jvm.Profile.LARGE_HOST,
                            Jvm.obeying(jvmFlags),
                            testTools(),
                            Swarm.class.getName(),
                            arguments),
                    folder.log(name),
                    true);
            processes.add(process);
            together.forEach(host -> byHost.put(host, process));
        });
    }

    /** They come after a host's own class path, so its start cache still fits. */
    private static List<Path> testTools() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(Path::of)
                .filter(TestTools::include)
                .toList();
    }

    public List<Puppet> processes() {
        return List.copyOf(processes);
    }

    public Set<String> hosts() {
        return Set.copyOf(byHost.keySet());
    }

    /** Starts the hosts, and returns when their depots have accepted them. */
    public void start() throws InterruptedException {
        processes.forEach(Puppet::start);
        Futures.await(
                "starting hosts",
                PATIENCE,
                Futures.all(processes.stream().map(Puppet::ready).toList()));
    }

    /** Returns once it is done. Names that are not those of its hosts are passed over. */
    public void order(Collection<String> names, SwarmOrder.Deed deed) throws InterruptedException {
        Futures.await("a fault of hosts that share a process", PATIENCE, send(names, deed));
    }

    private CompletableFuture<Void> send(Collection<String> names, SwarmOrder.Deed deed) {
        return CompletableFuture.allOf(
                names.stream()
                        .filter(byHost::containsKey)
                        .collect(Collectors.groupingBy(byHost::get))
                        .entrySet()
                        .stream()
                        .map(share -> share.getKey()
                                .pass(Codec.of(SwarmOrder.class).encode(new SwarmOrder(share.getValue(), deed))))
                        .toArray(CompletableFuture<?>[]::new));
    }

    public Impairable linksOf(String host) {
        return new Impairable() {
            @Override
            public CompletableFuture<Void> impair(long id, Impairment impairment) {
                return send(List.of(host), new SwarmOrder.Impair(id, impairment));
            }

            @Override
            public CompletableFuture<Void> heal(long id) {
                return send(List.of(host), new SwarmOrder.Heal(id));
            }
        };
    }

    @Override
    public void close() {
        processes.parallelStream().forEach(Puppet::kill);
    }
}
