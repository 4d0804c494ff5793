package dev.hopmail.bench.crew;

import dev.hopmail.bench.wire.Futures;
import dev.hopmail.runtime.fault.Puppet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Stops one depot leader on this machine at a step of a hop, for one occurrence at a time. */
final class Traps {
    private final Set<Integer> released = new HashSet<>();
    private final Set<Puppet> armed = ConcurrentHashMap.newKeySet();
    private Task.@Nullable Trap trap;
    private CompletableFuture<Reply> sprung = new CompletableFuture<>();

    synchronized CompletableFuture<Reply> set(Task.Trap trap, List<Puppet> servers) {
        // A participant's tasks can overtake each other.
        if (released.contains(trap.occurrence())) {
            return CompletableFuture.completedFuture(new Reply.Done());
        }
        this.trap = trap;
        sprung = new CompletableFuture<>();
        armed.clear();
        servers.forEach(this::arm);
        return sprung;
    }

    /** Also for a server that starts or wakes while a trap is set, since it may come to lead every depot. */
    synchronized void arm(Puppet server) {
        if (trap == null || sprung.isDone()) {
            return;
        }
        CompletableFuture<Reply> first = sprung;
        armed.add(server);
        Futures.handle(server.arm(trap.step(), trap.agentPrefix(), trap.betweenDistricts()), (hop, failure) -> {
            if (failure == null && first.complete(new Reply.Trapped(server.name(), hop))) {
                armed.stream().filter(other -> !other.equals(server)).forEach(Traps::go);
            }
        });
    }

    synchronized void release(int occurrence) {
        released.add(occurrence);
        sprung.complete(new Reply.Done());
        armed.forEach(Traps::go);
        armed.clear();
    }

    private static void go(Puppet server) {
        var _ = server.go();
    }
}
