package dev.hopmail.bench.swarm;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Freezes processes, or a swarm's hosts, for about 50 ms at a time, as a hypervisor does that withholds their processors. */
public final class Starvation<P> {
    private static final long MEAN_FREEZE_NANOS = 50_000_000;

    private final Consumer<P> freeze;
    private final Consumer<P> wake;
    private final Map<Integer, List<Thread>> byOccurrence = new ConcurrentHashMap<>();

    /** {@code wake} resumes a process, unless another event has paused it. */
    public Starvation(Consumer<P> freeze, Consumer<P> wake) {
        this.freeze = freeze;
        this.wake = wake;
    }

    public void begin(int occurrence, List<P> processes, double frozen) {
        byOccurrence.put(
                occurrence,
                processes.stream()
                        .map(process -> Thread.ofPlatform().daemon().start(() -> starve(process, frozen)))
                        .toList());
    }

    public void end(int occurrence) {
        byOccurrence.getOrDefault(occurrence, List.of()).forEach(Thread::interrupt);
    }

    public void endAll() {
        byOccurrence.keySet().forEach(this::end);
    }

    private void starve(P process, double frozen) {
        try {
            while (true) {
                long awake = System.nanoTime();
                sleep(MEAN_FREEZE_NANOS
                        * (1 / frozen - 1)
                        * ThreadLocalRandom.current().nextDouble(0.5, 1.5));
                freeze.accept(process);
                // Signals take time too, so the freeze is fitted to how long it really ran.
                sleep((System.nanoTime() - awake) * frozen / (1 - frozen));
                wake.accept(process);
            }
        } catch (InterruptedException ended) {
            wake.accept(process);
        }
    }

    private static void sleep(double nanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos((long) nanos));
    }
}
