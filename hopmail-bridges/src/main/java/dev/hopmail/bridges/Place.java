package dev.hopmail.bridges;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Where a record stands in its source.
 *
 * @param topic what the broker keeps in order
 * @param source without the sender's name
 */
record Place(
        String topic,
        String source,
        long position,
        @Nullable Instant time,
        Past past) {
    /** The position of a record that has none, and so gets a new one each time that it is read. */
    static final long UNNUMBERED = Long.MIN_VALUE;

    /** What the broker says of a record's past. */
    enum Past {
        /** It has not given this record before, so a duplicate is its publisher's. */
        NEW,
        MAYBE_REPLAYED,
        /** It has given this very record under this position before. */
        REPLAYED,
        /** It may have given another record under this position. */
        MAYBE_REUSED
    }

    boolean unnumbered() {
        return position == UNNUMBERED;
    }

    /** For a record that an earlier run of the bridge may have sent. */
    Place perhapsSent() {
        return past == Past.NEW ? new Place(topic, source, position, time, Past.MAYBE_REPLAYED) : this;
    }
}
