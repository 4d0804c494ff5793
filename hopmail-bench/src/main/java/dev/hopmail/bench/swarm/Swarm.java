package dev.hopmail.bench.swarm;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.runtime.HeapWarmer;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.fault.ControlChannel;
import dev.hopmail.runtime.fault.Faults;
import dev.hopmail.runtime.host.BuiltInCode;
import dev.hopmail.runtime.log.ProcessLog;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A process of many hosts. It lives until the run ends, whatever is done to them. */
public final class Swarm {
    private static final int HOSTS_PER_THREAD = 150;

    private final Map<String, SwarmHost> hosts = new LinkedHashMap<>();
    private final Starvation<SwarmHost> starvation = new Starvation<>(SwarmHost::freeze, SwarmHost::wake);

    private Swarm(List<String> names, SwarmHost.Shared shared, Faults process) {
        List<SwarmThread> threads = IntStream.range(0, Math.ceilDiv(names.size(), HOSTS_PER_THREAD))
                .mapToObj(number -> new SwarmThread("swarm-" + number))
                .toList();
        for (String name : names) {
            hosts.put(name, new SwarmHost(name, shared, threads.get(hosts.size() % threads.size()), process.guest()));
        }
    }

    /** Takes the cluster's folder, its seeds, the breaker's address, the hosts' names, and how many may join at once. The lists have commas. */
    public static void main(String[] arguments) throws InterruptedException {
        ProcessLog.neverBlock();
        CompletableFuture<Swarm> made = new CompletableFuture<>();
        Faults process = new ControlChannel(
                        order -> made.join().obey(Codec.of(SwarmOrder.class).decode(order)))
                .open();
        Swarm swarm = new Swarm(
                List.of(arguments[3].split(",", -1)),
                new SwarmHost.Shared(
                        ClusterFolder.open(Path.of(arguments[0])),
                        List.of(arguments[1].split(",", -1)),
                        arguments[2],
                        new BuiltInCode()),
                process);
        made.complete(swarm);
        swarm.startAll(Integer.parseInt(arguments[4]));
        process.ready();
        HeapWarmer.start();
        new CountDownLatch(1).await();
    }

    /** Returns once each has been accepted by its depot. */
    private void startAll(int atOnce) {
        Semaphore joining = new Semaphore(atOnce);
        hosts.values().parallelStream().forEach(host -> {
            joining.acquireUninterruptibly();
            var _ = host.start().thenRun(joining::release);
        });
        joining.acquireUninterruptibly(atOnce);
    }

    private void obey(SwarmOrder order) {
        List<SwarmHost> named = order.hosts().stream()
                .map(name -> Objects.requireNonNull(hosts.get(name), name))
                .toList();
        switch (order.deed()) {
            case SwarmOrder.Kill() -> atOnce(named, SwarmHost::kill);
            case SwarmOrder.Pause() -> atOnce(named, SwarmHost::pause);
            case SwarmOrder.Revive() ->
                atOnce(named, host -> {
                    var _ = host.start();
                });
            case SwarmOrder.Impair(long id, var impairment) ->
                named.forEach(host -> host.faults.impair(id, impairment).join());
            case SwarmOrder.Heal(long id) ->
                named.forEach(host -> host.faults.heal(id).join());
            case SwarmOrder.SetClock(long skewMicros, var drift) ->
                named.forEach(host -> host.faults.clocks().set(skewMicros, drift.value()));
            case SwarmOrder.Starve(int occurrence, var frozen) -> starvation.begin(occurrence, named, frozen.value());
            case SwarmOrder.Feed(int occurrence) -> starvation.end(occurrence);
        }
    }

    /** Each deed waits for a round of its host's thread, and one after another they would take as many rounds. */
    private static void atOnce(List<SwarmHost> named, Consumer<SwarmHost> deed) {
        named.stream()
                .map(host -> CompletableFuture.runAsync(() -> deed.accept(host), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
