package dev.hopmail.runtime.server;

import dev.hopmail.runtime.Cores;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Gives depots' leaders a core each, and keeps the server's other threads off those. A leader that shares its core
 * waits for it, and then finds its agents gone from the cache. Leaders beyond the reserved cores share the rest. A
 * reserved core is often idle, so while the rest are too few, all threads share all cores.
 */
public final class LeaderCores {
    /**
     * The cores to keep.
     *
     * @param anyDepot cores for whichever depots the server leads
     * @param byDepot a core for each of those depots, which servers on one machine take over with its leadership
     */
    public record Reserved(List<Integer> anyDepot, Map<Integer, Integer> byDepot) {
        public static final Reserved NONE = new Reserved(List.of(), Map.of());

        private List<Integer> all() {
            return Stream.concat(anyDepot.stream(), byDepot.values().stream()).toList();
        }
    }

    // Threads come and go, and each starts on the cores of its maker.
    private static final long REVIEW_MILLIS = 500;

    private final Reserved reserved;
    private final Map<String, Integer> depotsLed = new ConcurrentHashMap<>();
    private final Map<String, Integer> given = new HashMap<>();
    private final Semaphore changes = new Semaphore(0);

    private LeaderCores(Reserved reserved) {
        this.reserved = reserved;
    }

    /** With no cores, it changes nothing. */
    public static LeaderCores reserve(Reserved reserved) {
        LeaderCores self = new LeaderCores(reserved);
        List<Integer> wanted = reserved.all();
        if (wanted.isEmpty()) {
            return self;
        }
        if (!Cores.supported()) {
            throw new IllegalArgumentException("cores can be reserved only on Linux");
        }
        Cores cores = new Cores();
        List<Integer> allowed = cores.allowed();
        for (int core : wanted) {
            boolean usable = core >= 0 && core < Cores.MOST && cores.moveTo(List.of(core));
            cores.moveTo(allowed);
            if (!usable) {
                throw new IllegalArgumentException("this server has no core " + core + " to reserve");
            }
        }
        List<Integer> shared =
                allowed.stream().filter(core -> !wanted.contains(core)).toList();
        if (shared.isEmpty()) {
            throw new IllegalArgumentException("leave at least one core unreserved, for all but the depots' leaders");
        }
        Thread.ofPlatform().daemon().name("leader-cores").start(() -> self.keep(cores, shared));
        return self;
    }

    /** Says whether that depot's member, on the thread of that name, leads. */
    void note(int depot, String thread, boolean leading) {
        if (leading != depotsLed.containsKey(thread)) {
            depotsLed.compute(thread, (_, _) -> leading ? depot : null);
            changes.release();
        }
    }

    private void keep(Cores cores, List<Integer> shared) {
        List<Integer> all =
                Stream.concat(shared.stream(), reserved.all().stream()).toList();
        Crowding crowding = new Crowding(System.nanoTime());
        try {
            while (true) {
                changes.drainPermits();
                if (crowding.review(cores.times(), System.nanoTime())) {
                    cores.moveAll(_ -> all);
                } else {
                    place(cores, shared);
                }
                var _ = changes.tryAcquire(REVIEW_MILLIS, TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void place(Cores cores, List<Integer> shared) {
        given.keySet().retainAll(depotsLed.keySet());
        depotsLed.forEach((thread, depot) -> Stream.concat(
                        Stream.ofNullable(reserved.byDepot().get(depot)), reserved.anyDepot().stream())
                .filter(core -> !given.containsValue(core))
                .findFirst()
                .ifPresent(core -> given.putIfAbsent(thread, core)));
        // The collector's workers run only while this server's leaders are paused.
        List<Integer> collector = Stream.of(shared, reserved.anyDepot(), given.values())
                .flatMap(Collection::stream)
                .toList();
        cores.moveAll(thread -> given.containsKey(thread)
                ? List.of(given.get(thread))
                : thread.startsWith("GC Thread#") ? collector : shared);
    }
}
