package dev.hopmail.bench.outside;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.bench.workload.Units;
import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One outside sender's mail to one agent, retried in order until it is acknowledged. It numbers the messages itself,
 * since a {@link Sender}'s refusal is final and later mail would pass the refused.
 */
final class Correspondence {
    /** What all correspondences add up to. */
    record Totals(AtomicLong unacknowledged, Map<String, Long> refusals) {}

    private final Client client;
    private final Totals totals;
    private final RetryQueue retries;
    private final SortedMap<Long, Supplier<Payload>> unacknowledged = new TreeMap<>();
    private @Nullable Lane lane;
    private long last;
    private long next = 1;

    /** How far ahead of the oldest unacknowledged number it posts. 0 during the pause after a refusal. */
    private int window = Limits.LANE_WINDOW;

    /** Counts the fresh starts, so that the refusals of one round cause only one. */
    private int round;

    /** The number whose answer ends the current retry, or 0. */
    private long retried;

    Correspondence(Client client, String sender, String agent, Totals totals, RetryQueue retries) {
        this.retries = retries;
        this.client = client;
        this.totals = totals;
        open(sender, agent, () -> {});
    }

    private void open(String sender, String agent, Runnable answered) {
        Futures.handle(client.openLane(sender, agent), (opened, failure) -> {
            answered.run();
            if (failure == null) {
                opened(opened);
            } else if (failure.getCause() instanceof HopmailException refusal && passes(refusal.problem())) {
                retries.add(() -> open(sender, agent, retries::answered));
            }
        });
    }

    private synchronized void opened(Lane opened) {
        lane = opened;
        pump();
    }

    /** The payload is made for each attempt, so that a backlog takes little memory. */
    synchronized void send(Supplier<Payload> payload) {
        totals.unacknowledged().incrementAndGet();
        unacknowledged.put(++last, payload);
        pump();
    }

    private void pump() {
        while (lane != null
                && !unacknowledged.isEmpty()
                && next <= last
                && next - unacknowledged.firstKey() < window
                && window > 0) {
            long number = next++;
            int postedIn = round;
            Supplier<Payload> payload = unacknowledged.get(number);
            if (payload != null) {
                Futures.handle(
                        client.post(lane, number, payload.get(), null).exceptionally(Receipt::of),
                        (receipt, _) -> answered(number, postedIn, receipt));
            }
        }
    }

    private synchronized void answered(long number, int postedIn, Receipt receipt) {
        if (number == retried && postedIn == round) {
            endRetry();
        }
        if (receipt.acknowledged()) {
            if (unacknowledged.remove(number) != null) {
                totals.unacknowledged().decrementAndGet();
                window = window == 0 ? 0 : Math.min(window + 1, Limits.LANE_WINDOW);
                pump();
            }
        } else if (postedIn == round
                && unacknowledged.containsKey(number)
                && passes(Objects.requireNonNull(receipt.problem()))) {
            endRetry();
            round++;
            window = 0;
            retries.add(this::startAgain);
        }
    }

    private synchronized void startAgain() {
        next = unacknowledged.isEmpty() ? last + 1 : unacknowledged.firstKey();
        window = 1;
        retried = next;
        if (unacknowledged.isEmpty()) {
            endRetry();
        }
        pump();
    }

    private void endRetry() {
        if (retried != 0) {
            retried = 0;
            retries.answered();
        }
    }

    /** Counts a refusal. One that would only come again leaves its message unacknowledged, which fails the run. */
    private boolean passes(Problem problem) {
        totals.refusals().merge(Units.word(problem), 1L, Long::sum);
        return problem == Problem.OVERLOADED || problem == Problem.OUT_OF_ORDER || problem == Problem.TIMEOUT;
    }
}
