package dev.hopmail.bench.crew;

import dev.hopmail.bench.wire.Futures;
import dev.hopmail.core.node.Observer;
import dev.hopmail.runtime.fault.Puppet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Stops one depot leader on this machine at a step of a hop, for one occurrence at a time. */
final class Traps {
    private final Set<Integer> released = new HashSet<>();
    private List<Puppet> armed = List.of();
    private CompletableFuture<Reply> sprung = new CompletableFuture<>();

    synchronized CompletableFuture<Reply> set(Task.Trap trap, List<Puppet> servers) {
        // A participant's tasks can overtake each other.
        if (released.contains(trap.occurrence())) {
            return CompletableFuture.completedFuture(new Reply.Done());
        }
        CompletableFuture<Reply> first = new CompletableFuture<>();
        sprung = first;
        armed = servers;
        List<CompletableFuture<Observer.Hop>> hops = servers.stream()
                .map(server -> server.arm(trap.step(), trap.agentPrefix(), trap.betweenDistricts()))
                .toList();
        for (int i = 0; i < servers.size(); i++) {
            Puppet server = servers.get(i);
            Futures.handle(hops.get(i), (hop, failure) -> {
                if (failure == null && first.complete(new Reply.Trapped(server.name(), hop))) {
                    servers.stream().filter(other -> !other.equals(server)).forEach(Traps::go);
                }
            });
        }
        return first;
    }

    synchronized void release(int occurrence) {
        released.add(occurrence);
        sprung.complete(new Reply.Done());
        armed.forEach(Traps::go);
        armed = List.of();
    }

    private static void go(Puppet server) {
        var _ = server.go();
    }
}
