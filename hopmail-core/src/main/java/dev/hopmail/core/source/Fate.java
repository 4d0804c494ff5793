package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/** What has become of a source's record, for good. The order is part of the wire format. */
public enum Fate {
    SAVED,
    /** The record that was saved at its position is this very one. */
    DUPLICATE,
    /** Its position is no longer remembered, and it has no time, or none later than the last record's. */
    PRESUMED_DUPLICATE,
    /** It was never saved, and its position has passed. */
    REUSED,
    /** It cannot be compared, and its source has reused positions, left some out near it, or been forgotten. */
    DOUBTFUL,
    RETIRED,
    /** Its position is no longer remembered, and its time is later than the last record's, though not the newest. */
    @Since(value = 7, earlier = "DOUBTFUL")
    UNPROVEN,
    /** It was not saved, since another host seems to have reported it for the same device. */
    @Since(value = 7, earlier = "DOUBTFUL")
    REPORTED_ELSEWHERE
}
