package dev.hopmail.core.link;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;

/** What two servers say on the link that their members share. */
public sealed interface TrunkFrame extends Frame permits RelayFrame, TrunkFrame.Alive, TrunkFrame.OfCircuit {
    /**
     * The two halves of a circuit. Each half has a new number, so that nothing of an ended circuit joins a later one.
     *
     * @param from the sender's group
     * @param toHalf 0 until the sender has heard from the other half
     */
    record Ends(int from, int to, long fromHalf, long toHalf) {
        Ends reversed() {
            return new Ends(to, from, toHalf, fromHalf);
        }
    }

    /** A frame for one circuit. */
    sealed interface OfCircuit extends TrunkFrame {
        Ends ends();
    }

    /**
     * Part of one lane of a circuit, with credit for the other direction.
     *
     * @param offset the bytes that this lane has carried before, which shows any loss
     * @param ordinaryRead the bytes that the sender's member has taken in from that lane, as for {@code bulkRead}
     */
    @Tag(130)
    record Carriage(Ends ends, Priority priority, long offset, long ordinaryRead, long bulkRead, Slice bytes)
            implements OfCircuit {
        @Override
        public long orderKey() {
            return priority.ordinal();
        }

        /** The same frame, with its bytes somewhere else. */
        Carriage with(Slice sameBytes) {
            return new Carriage(ends, priority, offset, ordinaryRead, bulkRead, sameBytes);
        }
    }

    /** The sender's half has ended, or it has none. */
    @Tag(131)
    record Hangup(Ends ends) implements OfCircuit, Control {}

    /** Keeps a trunk that is used in one direction from being taken for dead. */
    @Tag(132)
    record Alive() implements TrunkFrame, Control {}
}
