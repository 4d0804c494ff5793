package dev.hopmail.runtime.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Faults between named processes, turned into what each of them must apply. Each call returns, once its fault is in
 * force, the action that ends it. The two sets may overlap, and a packet still meets each fault once.
 */
public final class NetworkFaults {
    private static final AtomicLong IDS = new AtomicLong();

    private final Map<String, Impairable> processes = new ConcurrentHashMap<>();
    private final Predicate<String> linked;

    public NetworkFaults() {
        this(_ -> true);
    }

    /** Its processes have links only to the peers that {@code linked} accepts, and are spared the names of the rest. */
    public NetworkFaults(Predicate<String> linked) {
        this.linked = linked;
    }

    /** Adds a process under its identity's name. One on another machine need only be named in the faults. */
    public void add(String name, Impairable process) {
        processes.put(name, process);
    }

    public Runnable partition(Set<String> on, Set<String> peers) {
        Function<String, Set<String>> others = others(on, peers);
        return apply(name -> Impairment.cut(others.apply(name), Impairment.Cut.HOLD));
    }

    /** What {@code on} sends to {@code peers} does not arrive. */
    public Runnable oneWay(Set<String> on, Set<String> peers) {
        List<String> senders = linked(on);
        return apply(name -> Impairment.cut(peers.contains(name) ? senders : List.of(), Impairment.Cut.HOLD));
    }

    /** Nobody hears from these processes, not even that they have died. */
    public Runnable silence(Set<String> on) {
        List<String> silent = linked(on);
        return apply(name -> Impairment.cut(silent, Impairment.Cut.LOSE));
    }

    /**
     * Impairs both directions.
     *
     * @param loss the share of packets lost
     * @param mbit a cap for each process in {@code on}, in each direction; 0 for none
     */
    public Runnable link(Set<String> on, Set<String> peers, Duration delay, Duration jitter, double loss, double mbit) {
        Function<String, Set<String>> others = others(on, peers);
        return apply(name -> new Impairment(
                List.copyOf(others.apply(name)),
                Impairment.Cut.NONE,
                delay.toNanos() / 1_000,
                jitter.toNanos() / 1_000,
                (int) Math.round(loss * 1e6),
                on.contains(name) ? Math.round(mbit * 1e6) : 0,
                on.contains(name) ? 0 : Math.round(mbit * 1e6)));
    }

    private List<String> linked(Set<String> names) {
        return names.stream().filter(linked).toList();
    }

    /** For each process, those at the other end. */
    private Function<String, Set<String>> others(Set<String> on, Set<String> peers) {
        List<String> linkedOn = linked(on);
        List<String> linkedPeers = linked(peers);
        return name -> {
            Set<String> others = new HashSet<>(on.contains(name) ? linkedPeers : List.of());
            others.addAll(peers.contains(name) ? linkedOn : List.of());
            return others;
        };
    }

    private Runnable apply(Function<String, Impairment> shareOf) {
        long id = IDS.incrementAndGet();
        List<Impairable> told = new ArrayList<>();
        List<CompletableFuture<Void>> inForce = new ArrayList<>();
        processes.forEach((name, process) -> {
            Impairment share = shareOf.apply(name);
            // A process's links to itself never cross the network.
            List<String> peers =
                    share.peers().stream().filter(peer -> !peer.equals(name)).toList();
            if (!peers.isEmpty()) {
                told.add(process);
                inForce.add(process.impair(id, share.towards(peers)));
            }
        });
        inForce.forEach(CompletableFuture::join);
        return () -> told.stream().map(process -> process.heal(id)).toList().forEach(CompletableFuture::join);
    }
}
