package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.node.Frame;
import java.util.List;

/** Between an agent's depot and one that holds a {@link Segment} of its mail. */
public sealed interface SegmentFrame extends Frame {
    /**
     * Asks for the letters from that position on, until their footprints come to so much. With 0 it is a <b>probe</b>: its answer is an
     * empty piece, which comes behind any piece that is still on its way.
     *
     * @param paidBytes the most that the piece may {@linkplain Piece#cost cost}, or 0 for any
     */
    @Tag(234)
    @Since(8)
    record Ask(
            Segment.Id segment,
            long from,
            long footprint,
            @Since(9) long paidBytes) implements SegmentFrame {}

    /** {@code priceBytes} is 0, or the cost of a first letter that was not paid for. It then has no letters. */
    @Tag(235)
    @Since(8)
    record Piece(
            Segment.Id segment,
            long from,
            List<Entry> letters,
            @Since(9) long priceBytes) implements SegmentFrame {
        public Piece(Segment.Id segment, long from, List<Entry> letters) {
            this(segment, from, letters, 0);
        }

        /** In its target's credit. */
        public long cost() {
            return letters.stream()
                    .mapToLong(letter -> Credits.cost(letter.bytes()))
                    .sum();
        }

        @Override
        public long orderKey() {
            return Integer.toUnsignedLong(segment.agent().hashCode());
        }
    }

    /** Its sender has committed that these are no longer needed. */
    @Tag(236)
    @Since(8)
    record Spent(List<Segment.Id> segments) implements SegmentFrame {}

    /** Their holder has committed that it no longer has them. */
    @Tag(237)
    @Since(8)
    record Freed(List<Segment.Id> segments) implements SegmentFrame {}
}
