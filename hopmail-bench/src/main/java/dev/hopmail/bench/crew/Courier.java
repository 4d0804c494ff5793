package dev.hopmail.bench.crew;

import dev.hopmail.bench.check.Rows;
import dev.hopmail.bench.check.Spool;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.wire.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Takes each chunk of rows to the participant that checks its bucket. */
public final class Courier implements Rows.Sink {
    private final Participants crew;
    private final List<Integer> checkers;
    private final int self;
    private final Spool spool;
    private final AtomicLong chunks = new AtomicLong();
    private final Map<Long, CompletableFuture<Reply>> unconfirmed = new ConcurrentHashMap<>();

    Courier(Deployment deployment, int self, Participants crew, Spool spool) {
        this.crew = crew;
        this.self = self;
        this.spool = spool;
        checkers = deployment.checkers();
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
        CompletableFuture<Reply> kept = crew.ask(checkerOf(bucket), new Task.Keep(bucket, chunk));
        long number = chunks.incrementAndGet();
        unconfirmed.put(number, kept);
        Futures.handle(kept, (_, failure) -> {
            if (failure == null) {
                unconfirmed.remove(number);
            }
        });
    }

    /** Throws if any chunk so far has gone astray. */
    public void awaitDelivery() throws InterruptedException {
        Futures.await("handing over the record", Duration.ofMinutes(1), Futures.all(List.copyOf(unconfirmed.values())));
    }
}
