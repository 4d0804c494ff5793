package dev.hopmail.bench;

import dev.hopmail.bench.wire.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The coordinator's threads. One that fails adds to the run's problems, and the run goes on to its report. */
final class Jobs implements AutoCloseable {
    interface Job {
        void run() throws InterruptedException;
    }

    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final Consumer<String> onProblem;
    private volatile boolean closed;

    Jobs(Consumer<String> onProblem) {
        this.onProblem = onProblem;
    }

    Thread start(String what, Job job) {
        Thread thread = Thread.ofPlatform().name(what).daemon().start(() -> {
            try {
                job.run();
            } catch (InterruptedException | RuntimeException e) {
                if (!closed) {
                    onProblem.accept(what + ": " + Futures.cause(e));
                }
            }
        });
        threads.add(thread);
        return thread;
    }

    /** Runs a job again and again, with a rest between. */
    Thread repeat(String what, Duration rest, Job job) {
        return start(what, () -> {
            while (!closed) {
                job.run();
                Thread.sleep(rest);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
    }
}
