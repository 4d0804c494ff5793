package dev.hopmail.bench.check;

import dev.hopmail.bench.agent.LoadSchedule;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.client.Client;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads agents' committed states through the client, many at a time. */
public final class StateReader {
    private static final int KIB_IN_FLIGHT = 128 << 10;
    private static final int LEAST_KIB = 64;

    private final Map<Integer, FinalState> states = new ConcurrentHashMap<>();
    private final Map<Integer, String> failures = new ConcurrentHashMap<>();

    /** Reads the agents, and gives up on the rest once no read has succeeded for {@code patience}. */
    public StateReader(LoadSchedule script, List<? extends Client> clients, int[] agents, Duration patience)
            throws InterruptedException {
        Semaphore room = new Semaphore(KIB_IN_FLIGHT);
        long progressAt = System.nanoTime();
        int progress = 0;
        for (int i = 0; i < agents.length; i++) {
            int agent = agents[i];
            if (states.size() > progress) {
                progress = states.size();
                progressAt = System.nanoTime();
            } else if (System.nanoTime() - progressAt > patience.toNanos()) {
                failures.put(agent, "not asked, since no other read succeeds");
                continue;
            }
            int weight = LEAST_KIB + (script.stateBytes(agent) >> 10);
            room.acquire(weight);
            Client client = clients.get(i % clients.size());
            Supplier<CompletableFuture<FinalState>> read = () -> client.peek(script.name(agent))
                    .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                    .thenApply(FinalState::of);
            long lateAt = System.nanoTime() + patience.toNanos() / 2;
            Futures.handle(
                    // One that timed out may only have queued behind the other checkers' reads.
                    read.get()
                            .exceptionallyCompose(failure -> System.nanoTime() - lateAt > 0
                                    ? read.get()
                                    : CompletableFuture.failedFuture(failure)),
                    (state, failure) -> {
                        if (failure == null) {
                            states.put(agent, state);
                        } else {
                            failures.put(agent, Futures.cause(failure));
                        }
                        room.release(weight);
                    });
        }
        room.acquire(KIB_IN_FLIGHT);
    }

    public @Nullable FinalState state(int agent) {
        return states.get(agent);
    }

    /** In a system that is still busy, a read that fails shows only that it is behind. */
    public void reportFailures(LoadSchedule script, boolean quiet, CheckResults tally) {
        failures.forEach((agent, cause) -> tally.violation(
                quiet ? BenchViolation.NOT_ONE_COPY : BenchViolation.OUTSTANDING,
                () -> script.name(agent) + " cannot be read: " + cause));
    }
}
