package dev.hopmail.gateway.status;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is fetched on demand, by one caller at a time, and shared until it is old. So is a failure. */
public final class Fresh<T> implements Supplier<T> {
    private final long lifeNanos;
    private final LongSupplier clock;
    private final Supplier<T> fetch;
    private @Nullable CompletableFuture<T> latest;
    private long startedNanos;

    public Fresh(Duration life, LongSupplier clock, Supplier<T> fetch) {
        this.lifeNanos = life.toNanos();
        this.clock = clock;
        this.fetch = fetch;
    }

    @Override
    public T get() {
        return current().join();
    }

    private synchronized CompletableFuture<T> current() {
        if (latest == null || (latest.isDone() && clock.getAsLong() - startedNanos >= lifeNanos)) {
            startedNanos = clock.getAsLong();
            latest = CompletableFuture.supplyAsync(fetch, Thread::startVirtualThread);
        }
        return latest;
    }
}
