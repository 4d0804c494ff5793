package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Observer;
import org.jspecify.annotations.Nullable;

/** A parcel's journey. */
public sealed interface ParcelFrame extends Frame {
    /**
     * One piece.
     *
     * @param format that of the cargo's bytes, or 0 for any before 3
     * @param hop on the first piece of a hop that was asked for, for observers
     * @param sent its sender's steady time, if the cargo has readings of that clock
     * @param restore only in logs of format 4
     */
    @Tag(50)
    record Piece(
            long number,
            int index,
            int count,
            Slice bytes,
            Observer.@Nullable Hop hop,
            @Since(3) int format,
            @Since(4) @Nullable LastRestore restore,
            @Since(5) @Nullable SteadyTime sent)
            implements ParcelFrame {
        public Piece(long number, int index, int count, Slice bytes, Observer.@Nullable Hop hop, int format) {
            this(number, index, count, bytes, hop, format, null, null);
        }

        @Override
        public Priority priority() {
            return count > 1 ? Priority.BULK : Priority.ORDINARY;
        }

        @Override
        public long orderKey() {
            return number;
        }
    }

    /** Follows the pieces that have gone unanswered, and asks whether the target has that many. */
    @Tag(52)
    record Probe(long number, int pieces) implements ParcelFrame {
        @Override
        public long orderKey() {
            return number;
        }
    }

    /** Answers a probe: the pieces after these were lost. */
    @Tag(53)
    record Missing(long number, int pieces) implements ParcelFrame, Control {}

    /** The target has committed this many pieces, or the whole parcel. */
    @Tag(51)
    record Have(long number, int pieces) implements ParcelFrame, Control {
        public static final int ALL = -1;
    }
}
