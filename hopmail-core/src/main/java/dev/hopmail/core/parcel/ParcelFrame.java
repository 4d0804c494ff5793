package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Observer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parcel's journey. */
public sealed interface ParcelFrame extends Frame {
    /**
     * One piece, which leads from one place in its parcel to another.
     *
     * @param hop on the first piece of a hop that was asked for, for observers
     * @param format that of the cargo's parts, but for those that are {@linkplain dev.hopmail.core.codec.Labelled labelled}
     * @param sent its sender's steady time, if the cargo has readings of that clock
     */
    @Tag(50)
    record Piece(
            long number,
            Position from,
            Position to,
            List<Fragment> fragments,
            Observer.@Nullable Hop hop,
            int format,
            @Nullable SteadyTime sent)
            implements ParcelFrame {
        /** In its target's credit. */
        public long cost() {
            return Credits.cost(fragments.stream()
                    .mapToInt(fragment -> fragment.bytes().length())
                    .sum());
        }

        /** Whether it is all of its parcel. */
        public boolean alone() {
            return from.equals(Position.START) && to.isEnd();
        }

        @Override
        public boolean wantsAnswer() {
            return true;
        }

        @Override
        public Priority priority() {
            return alone() ? Priority.ORDINARY : Priority.BULK;
        }

        @Override
        public long orderKey() {
            return number;
        }
    }

    /** Follows the pieces that have gone unanswered, and asks whether the target has come that far. */
    @Tag(52)
    record Probe(long number, Position sent) implements ParcelFrame {
        @Override
        public long orderKey() {
            return number;
        }
    }

    /** Answers a probe: the pieces from there on were lost. */
    @Tag(53)
    record Missing(long number, Position next) implements ParcelFrame, Control {}

    /** The target has committed all before that place. At the end, the parcel has landed. */
    @Tag(51)
    record Have(long number, Position next) implements ParcelFrame, Control {
        /** The next pieces wait for any but the last, and their window would take the wait for a queue. */
        @Override
        public boolean gathers() {
            return next.isEnd();
        }
    }
}
