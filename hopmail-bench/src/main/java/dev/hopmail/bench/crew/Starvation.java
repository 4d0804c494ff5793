package dev.hopmail.bench.crew;

import dev.hopmail.runtime.fault.Puppet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Freezes processes for about 50 ms at a time, as a hypervisor does that withholds their processors. */
final class Starvation {
    private static final long MEAN_FREEZE_NANOS = 50_000_000;

    private final Consumer<Puppet> wake;
    private final Map<Integer, List<Thread>> byOccurrence = new ConcurrentHashMap<>();

    /** {@code wake} resumes a process, unless another event has paused it. */
    Starvation(Consumer<Puppet> wake) {
        this.wake = wake;
    }

    void begin(int occurrence, List<Puppet> processes, double frozen) {
        byOccurrence.put(
                occurrence,
                processes.stream()
                        .map(process -> Thread.ofPlatform().daemon().start(() -> starve(process, frozen)))
                        .toList());
    }

    void end(int occurrence) {
        byOccurrence.getOrDefault(occurrence, List.of()).forEach(Thread::interrupt);
    }

    void endAll() {
        byOccurrence.keySet().forEach(this::end);
    }

    private void starve(Puppet process, double frozen) {
        try {
            while (true) {
                long awake = System.nanoTime();
                sleep(MEAN_FREEZE_NANOS
                        * (1 / frozen - 1)
                        * ThreadLocalRandom.current().nextDouble(0.5, 1.5));
                process.pause();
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
