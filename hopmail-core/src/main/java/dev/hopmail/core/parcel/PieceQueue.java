package dev.hopmail.core.parcel;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Predicate;

/** The parcels or mailboxes that have a piece to go from one depot to another. They take turns to spend the receiver's credit. */
public final class PieceQueue<S> {
    private final SequencedSet<S> waiting = new LinkedHashSet<>();
    private long unansweredBytes;

    public void add(S shipment) {
        waiting.add(shipment);
    }

    public void remove(S shipment) {
        waiting.remove(shipment);
    }

    boolean has(S shipment) {
        return waiting.contains(shipment);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Adds unanswered bytes, or takes them away. */
    public void charge(long bytes) {
        unansweredBytes += bytes;
    }

    /** {@code sendPiece} sends at most one, and says whether its parcel has another that may follow. */
    public void serve(long grantedBytes, Predicate<S> sendPiece) {
        while (!waiting.isEmpty() && unansweredBytes < grantedBytes) {
            S next = waiting.removeFirst();
            if (sendPiece.test(next)) {
                waiting.add(next);
            }
        }
    }
}
