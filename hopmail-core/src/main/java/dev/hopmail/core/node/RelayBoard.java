package dev.hopmail.core.node;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** What a server's members and its trunks tell each other about relays. Thread-safe. */
public final class RelayBoard {
    private static final long LEADING_NANOS = 1_000_000_000;
    private static final long NEVER = Long.MIN_VALUE;

    /**
     * Which servers may carry this one's frames.
     *
     * @param version that of the map which it follows from
     * @param gapNanos between the packets on a link to a relay
     * @param relays for each other server, the best first
     * @param candidates all the others that {@code relays} names
     * @param addresses of all that may be a relay
     */
    public record Plan(
            long version,
            long gapNanos,
            Map<String, List<String>> relays,
            List<String> candidates,
            Map<String, String> addresses) {
        public static Plan none(long version) {
            return new Plan(version, 0, Map.of(), List.of(), Map.of());
        }
    }

    // Each is what has happened since a member last took it.
    public final AtomicLong sent = new AtomicLong();
    public final AtomicLong passed = new AtomicLong();
    public final AtomicLong dropped = new AtomicLong();
    public final AtomicLong fallbacks = new AtomicLong();
    public final AtomicLong shunned = new AtomicLong();

    private final AtomicReference<Plan> plan = new AtomicReference<>(Plan.none(Long.MIN_VALUE));

    private volatile long ledAt = NEVER;

    /** A depot's leader says so at each tick, since it has no packets to spare for others. */
    public void noteLeading(long now) {
        ledAt = now;
    }

    public boolean leadsDepot(long now) {
        long last = ledAt;
        return last != NEVER && now - last < LEADING_NANOS;
    }

    public Plan plan() {
        return plan.get();
    }

    /** Keeps the newer. */
    public void post(Plan next) {
        plan.updateAndGet(last -> next.version() >= last.version() ? next : last);
    }
}
