package dev.hopmail.core.parcel;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Predicate;

/** The parcels that have a piece for one depot. They take turns to spend that depot's credit. */
final class PieceQueue<S> {
    private final SequencedSet<S> waiting = new LinkedHashSet<>();
    private long unansweredBytes;

    void add(S shipment) {
        waiting.add(shipment);
    }

    void remove(S shipment) {
        waiting.remove(shipment);
    }

    boolean has(S shipment) {
        return waiting.contains(shipment);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Adds unanswered bytes, or takes them away. */
    void charge(long bytes) {
        unansweredBytes += bytes;
    }

    /** {@code sendPiece} sends at most one, and says whether its parcel has another that may follow. */
    void serve(long grantedBytes, Predicate<S> sendPiece) {
        while (!waiting.isEmpty() && unansweredBytes < grantedBytes) {
            S next = waiting.removeFirst();
            if (sendPiece.test(next)) {
                waiting.add(next);
            }
        }
    }
}
