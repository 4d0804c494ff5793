package dev.hopmail.core.flow;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Credit for single letters that are too large for their senders' share. Senders get it in the order of asking, and only a few at a
 * time, since hundreds of such letters at once would not fit a heap.
 */
final class Loans<S> {
    /** A sender that still waits asks again well within this. */
    private static final long ASKING_NANOS = 1_000_000_000;
    /** For a letter that never comes. One that is only slow has mostly arrived by then. */
    private static final long LENDING_NANOS = 5_000_000_000L;

    private record Loan(long bytes, long since) {}

    private final Map<S, Loan> asked = new LinkedHashMap<>();
    private final Map<S, Loan> lent = new LinkedHashMap<>();

    void ask(S sender, long bytes, long now) {
        if (lentTo(sender) < bytes) {
            lent.remove(sender);
            asked.put(sender, new Loan(bytes, now));
        }
    }

    void took(S sender, long bytes) {
        if (!lent.isEmpty() && bytes >= lentTo(sender) / 2) {
            lent.remove(sender);
        }
    }

    /** One loan can always be had, however little room there is. */
    void review(long now, long roomBytes) {
        if (asked.isEmpty() && !any()) {
            return;
        }
        asked.values().removeIf(loan -> now - loan.since > ASKING_NANOS);
        lent.values().removeIf(loan -> now - loan.since > LENDING_NANOS);
        long left = roomBytes - lent.values().stream().mapToLong(Loan::bytes).sum();
        for (var askers = asked.entrySet().iterator(); askers.hasNext(); ) {
            Map.Entry<S, Loan> next = askers.next();
            long bytes = next.getValue().bytes;
            if (bytes > left && !lent.isEmpty()) {
                return;
            }
            lent.put(next.getKey(), new Loan(bytes, now));
            left -= bytes;
            askers.remove();
        }
    }

    boolean any() {
        return !lent.isEmpty();
    }

    long lentTo(S sender) {
        Loan loan = lent.isEmpty() ? null : lent.get(sender);
        return loan == null ? 0 : loan.bytes;
    }
}
