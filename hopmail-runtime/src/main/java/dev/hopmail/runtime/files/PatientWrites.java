package dev.hopmail.runtime.files;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Runs a host's writes in order on other threads, and waits only so long for each. A host serves even while its disk hangs. */
public final class PatientWrites implements Executor {
    private final Duration patience;
    private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

    public PatientWrites(Duration patience) {
        this.patience = patience;
    }

    @Override
    public synchronized void execute(Runnable write) {
        last = last.exceptionally(_ -> null)
                .thenRunAsync(
                        write,
                        task -> Thread.ofPlatform().daemon().name("writes").start(task));
        await(patience);
    }

    /** Waits at most that long for the writes so far. */
    public synchronized void await(Duration longest) {
        last.copy()
                .completeOnTimeout(null, longest.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }
}
