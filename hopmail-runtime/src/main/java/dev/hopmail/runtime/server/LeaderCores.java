package dev.hopmail.runtime.server;

import dev.hopmail.runtime.Cores;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Gives depots' leaders a core each, and keeps the server's other threads off those. A leader that shares its core
 * waits for it, and then finds its agents gone from the cache. Leaders beyond the reserved cores share the rest.
 */
public final class LeaderCores {
    // Threads come and go, and each starts on the cores of its maker.
    private static final long REVIEW_NANOS = 500_000_000;

    private final List<Integer> reserved;
    private final Set<String> leaders = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> given = new HashMap<>();

    private LeaderCores(List<Integer> reserved) {
        this.reserved = reserved;
    }

    /** With no cores, it changes nothing. */
    public static LeaderCores reserve(List<Integer> reserved) {
        LeaderCores self = new LeaderCores(reserved.stream().distinct().toList());
        if (reserved.isEmpty()) {
            return self;
        }
        if (!Cores.supported()) {
            throw new IllegalArgumentException("cores can be reserved only on Linux");
        }
        Cores cores = new Cores();
        List<Integer> allowed = cores.allowed();
        for (int core : reserved) {
            boolean usable = core >= 0 && core < Cores.MOST && cores.moveTo(List.of(core));
            cores.moveTo(allowed);
            if (!usable) {
                throw new IllegalArgumentException("this server has no core " + core + " to reserve");
            }
        }
        List<Integer> shared =
                allowed.stream().filter(core -> !reserved.contains(core)).toList();
        if (shared.isEmpty()) {
            throw new IllegalArgumentException("leave at least one core unreserved, for all but the depots' leaders");
        }
        Thread.ofPlatform().daemon().name("leader-cores").start(() -> self.keep(cores, shared));
        return self;
    }

    /** Says whether the depot member on the thread of that name leads. */
    void note(String thread, boolean leading) {
        if (leading) {
            leaders.add(thread);
        } else {
            leaders.remove(thread);
        }
    }

    private void keep(Cores cores, List<Integer> shared) {
        List<Integer> all = Stream.concat(shared.stream(), reserved.stream()).toList();
        for (; ; LockSupport.parkNanos(REVIEW_NANOS)) {
            given.keySet().retainAll(leaders);
            for (String leader : leaders) {
                reserved.stream()
                        .filter(core -> !given.containsValue(core))
                        .findFirst()
                        .ifPresent(core -> given.putIfAbsent(leader, core));
            }
            // The collector's workers run only while the leaders are paused.
            cores.moveAll(thread -> given.containsKey(thread)
                    ? List.of(given.get(thread))
                    : thread.startsWith("GC Thread#") ? all : shared);
        }
    }
}
