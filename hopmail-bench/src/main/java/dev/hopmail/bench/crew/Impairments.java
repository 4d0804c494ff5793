package dev.hopmail.bench.crew;

import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.workload.WorkloadEvent;
import dev.hopmail.runtime.fault.Impairable;
import dev.hopmail.runtime.fault.NetworkFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** This machine's part in network events. */
final class Impairments {
    private final NetworkFaults hubs = new NetworkFaults();
    // Hosts never talk to each other, so each is spared the names of thousands.
    private final NetworkFaults hosts = new NetworkFaults(name -> !Naming.isHost(name));
    private final Map<Integer, List<Runnable>> undo = new ConcurrentHashMap<>();

    void add(String name, Impairable process) {
        (Naming.isHost(name) ? hosts : hubs).add(name, process);
    }

    void impair(Task.Impair task) {
        Set<String> on = Set.copyOf(task.on());
        Set<String> peers = Set.copyOf(task.peers());
        undo.put(
                task.occurrence(),
                List.of(apply(hubs, task.event(), on, peers), apply(hosts, task.event(), on, peers)));
    }

    private static Runnable apply(NetworkFaults faults, WorkloadEvent event, Set<String> on, Set<String> peers) {
        return switch (event.action()) {
            case BLACKOUT -> faults.silence(on);
            case PARTITION -> faults.partition(on, peers);
            case ONE_WAY -> faults.oneWay(on, peers);
            case LINK ->
                faults.link(
                        on,
                        peers,
                        Duration.ofNanos(event.delay() * 1_000),
                        Duration.ofNanos(event.jitter() * 1_000),
                        event.loss().value(),
                        event.mbit().value());
            default -> throw new IllegalArgumentException(event.describe() + " does nothing to the network");
        };
    }

    void heal(int occurrence) {
        Objects.requireNonNullElse(undo.remove(occurrence), List.<Runnable>of()).forEach(Runnable::run);
    }
}
