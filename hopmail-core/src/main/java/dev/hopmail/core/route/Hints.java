package dev.hopmail.core.route;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A bounded cache of where agents were lately. An entry lasts one to two periods unless it is confirmed again. */
public final class Hints {
    private static final int MAX_SIZE = 1_000_000;

    /** One entry. It changes in place, since a store into a long-lived table is work for the collector. */
    public static final class Hint {
        private int depot;
        private long incarnation;
        private int generation;

        public int depot() {
            return depot;
        }

        public long incarnation() {
            return incarnation;
        }
    }

    private final Map<String, Hint> hints = new HashMap<>();
    private final ArrayDeque<String> order = new ArrayDeque<>();
    private final long periodNanos;
    private long agedAt;
    private int generation;

    public Hints(long periodNanos, long now) {
        this.periodNanos = periodNanos;
        this.agedAt = now;
    }

    public @Nullable Hint get(String agent) {
        Hint hint = hints.get(agent);
        return hint != null && fresh(hint) ? hint : null;
    }

    private boolean fresh(Hint hint) {
        return generation - hint.generation <= 1;
    }

    public void learn(String agent, int depot, long incarnation) {
        if (incarnation == 0) {
            return;
        }
        Hint hint = hints.get(agent);
        if (hint == null) {
            hint = new Hint();
            hints.put(agent, hint);
            order.add(agent);
            if (order.size() > MAX_SIZE) {
                hints.remove(order.remove());
            }
        }
        if (incarnation >= hint.incarnation || !fresh(hint)) {
            hint.depot = depot;
            hint.incarnation = incarnation;
            hint.generation = generation;
        }
    }

    /** Ages the cache, and frees a few stale entries. */
    public void tick(long now) {
        if (now - agedAt > periodNanos) {
            agedAt = now;
            generation++;
        }
        for (int i = Math.min(32, order.size()); i > 0; i--) {
            String agent = order.remove();
            if (get(agent) == null) {
                hints.remove(agent);
            } else {
                order.add(agent);
            }
        }
    }
}
