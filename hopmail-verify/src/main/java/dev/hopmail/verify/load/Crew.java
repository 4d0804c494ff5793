package dev.hopmail.verify.load;

import dev.hopmail.client.HopmailException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs jobs side by side. A call that the cluster fails ends only that round of its job. */
public final class Crew implements AutoCloseable {
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    private volatile boolean stopping;

    public static void sleep(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    void once(Runnable job) {
        threads.execute(() -> round(job));
    }

    /** Repeats a job until this crew is closed, with a rest after each round. */
    void repeat(Duration rest, Runnable job) {
        threads.execute(() -> {
            while (!stopping && failures.isEmpty()) {
                round(job);
                sleep(rest);
            }
        });
    }

    private void round(Runnable job) {
        try {
            job.run();
        } catch (HopmailException delayedOrRefused) {
            // The cluster may do that. What the job had learned by then is recorded.
        } catch (RuntimeException e) {
            failures.add(e);
        }
    }

    /** Waits for the rounds in progress, and throws if any job broke. */
    @Override
    public void close() {
        stopping = true;
        threads.close();
        if (!failures.isEmpty()) {
            throw new IllegalStateException("a client of the check broke: " + failures.peek(), failures.peek());
        }
    }
}
