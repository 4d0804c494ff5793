package dev.hopmail.bench.outside;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.bench.workload.Units;
import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Sender;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One outside sender's mail to one agent, retried in order until it is acknowledged. It numbers the messages itself,
 * since a {@link Sender}'s refusal is final and later mail would pass the refused.
 */
final class Correspondence {
    private static final Executor AFTER_A_PAUSE =
            CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Runnable::run);

    /** What all correspondences add up to. */
    record Totals(AtomicLong unacknowledged, Map<String, Long> refusals) {}

    private final Client client;
    private final Totals totals;
    private final Queue<Payload> unsent = new ArrayDeque<>(1);
    private final SortedSet<Long> posted = new TreeSet<>();
    private @Nullable Lane lane;
    private long last;

    Correspondence(Client client, String sender, String agent, Totals totals) {
        this.client = client;
        this.totals = totals;
        open(sender, agent);
    }

    private void open(String sender, String agent) {
        Futures.handle(client.openLane(sender, agent), (opened, failure) -> {
            if (failure == null) {
                opened(opened);
            } else if (failure.getCause() instanceof HopmailException refusal) {
                refused(refusal.problem(), () -> open(sender, agent));
            }
        });
    }

    private synchronized void opened(Lane opened) {
        lane = opened;
        pump();
    }

    synchronized void send(Payload payload) {
        totals.unacknowledged().incrementAndGet();
        unsent.add(payload);
        pump();
    }

    /** Stays within the lane's window, so that no retry is too old. */
    private void pump() {
        while (lane != null
                && !unsent.isEmpty()
                && (posted.isEmpty() || last + 1 - posted.first() < Limits.LANE_WINDOW)) {
            posted.add(++last);
            post(lane, last, unsent.remove());
        }
    }

    private void post(Lane open, long number, Payload payload) {
        Futures.handle(client.post(open, number, payload, null), (receipt, _) -> {
            if (receipt.acknowledged()) {
                acknowledged(number);
            } else {
                refused(Objects.requireNonNull(receipt.problem()), () -> post(open, number, payload));
            }
        });
    }

    private synchronized void acknowledged(long number) {
        totals.unacknowledged().decrementAndGet();
        posted.remove(number);
        pump();
    }

    /** Any other refusal would only come again, so its message stays unacknowledged and fails the run. */
    private void refused(Problem problem, Runnable retry) {
        totals.refusals().merge(Units.word(problem), 1L, Long::sum);
        if (problem == Problem.OVERLOADED || problem == Problem.OUT_OF_ORDER || problem == Problem.TIMEOUT) {
            AFTER_A_PAUSE.execute(retry);
        }
    }
}
