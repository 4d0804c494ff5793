package dev.hopmail.bench.crew;

import dev.hopmail.bench.check.Rows;
import dev.hopmail.bench.wire.Futures;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;

/** Takes each chunk of rows, exactly once, to the participant that checks its bucket. */
public final class Courier implements Rows.Sink {
    /** A large fleet has tens of thousands of connections, and one lost chunk leaves the run without a verdict. */
    private static final int TRIES = 60;

    private static final Executor AFTER_A_REST = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final BiFunction<Integer, Task.Keep, CompletableFuture<Reply>> crew;
    private final List<Integer> checkers;
    private final int self;
    private final Rows.Sink spool;
    private final AtomicInteger chunks = new AtomicInteger();
    private final Map<Integer, CompletableFuture<Reply>> unconfirmed = new ConcurrentHashMap<>();
    /** The numbers of the chunks that are in the spool, by their sender. */
    private final Map<Integer, BitSet> received = new HashMap<>();

    Courier(
            List<Integer> checkers,
            int self,
            BiFunction<Integer, Task.Keep, CompletableFuture<Reply>> crew,
            Rows.Sink spool) {
        this.checkers = checkers;
        this.crew = crew;
        this.self = self;
        this.spool = spool;
    }

    int checkerOf(int bucket) {
        return checkers.get(bucket % checkers.size());
    }

    @Override
    public void accept(int bucket, byte[] chunk) {
        if (checkerOf(bucket) == self) {
            spool.accept(bucket, chunk);
            return;
        }
        int number = chunks.incrementAndGet();
        CompletableFuture<Reply> kept = send(new Task.Keep(self, number, bucket, chunk), TRIES);
        unconfirmed.put(number, kept);
        Futures.handle(kept, (_, failure) -> {
            if (failure == null) {
                unconfirmed.remove(number);
            }
        });
    }

    private CompletableFuture<Reply> send(Task.Keep task, int tries) {
        return crew.apply(checkerOf(task.bucket()), task)
                .exceptionallyComposeAsync(
                        failure -> failure instanceof IOException && tries > 1
                                ? send(task, tries - 1)
                                : CompletableFuture.failedFuture(failure),
                        AFTER_A_REST);
    }

    synchronized void receive(Task.Keep task) {
        BitSet numbers = received.computeIfAbsent(task.sender(), _ -> new BitSet());
        if (!numbers.get(task.number())) {
            spool.accept(task.bucket(), task.chunk());
            numbers.set(task.number());
        }
    }

    /** Throws if any chunk so far has gone astray. */
    public void awaitDelivery() throws InterruptedException {
        Futures.await("handing over the record", Participants.PATIENCE, Futures.all(List.copyOf(unconfirmed.values())));
    }
}
