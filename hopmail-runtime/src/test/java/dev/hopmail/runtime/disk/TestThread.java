package dev.hopmail.runtime.disk;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Lets the test's own thread stand in for a member's. */
final class TestThread implements Env {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final SplittableRandom random = new SplittableRandom();
    long tickNanos;
    Runnable afterTask = () -> {};

    void runUntil(BooleanSupplier done) {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        try {
            while (!done.getAsBoolean()) {
                if (System.nanoTime() > deadline) {
                    throw new AssertionError("the awaited callback never came");
                }
                Runnable task = tasks.poll(1, TimeUnit.MILLISECONDS);
                if (task != null) {
                    task.run();
                    afterTask.run();
                }
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    <T> T await(Consumer<Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        call.accept(result::complete);
        runUntil(result::isDone);
        return result.join();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, this)
                .execute(task);
    }

    @Override
    public long tickNanos() {
        return tickNanos;
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long micros() {
        return System.currentTimeMillis() * 1_000;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Link connect(String server, String address, int group) {
        throw new UnsupportedOperationException("storage dials nobody");
    }
}
