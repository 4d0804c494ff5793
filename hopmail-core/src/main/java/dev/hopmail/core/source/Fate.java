package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/** What has become of a source's record, for good. The order is part of the wire format. */
public enum Fate {
    SAVED,
    /** The record that was saved at its position is this very one. */
    DUPLICATE,
    /** As {@link #UNPROVEN}, and its time is no later than the last record's. Only given below level 8. */
    PRESUMED_DUPLICATE,
    /** It was never saved, and its position has passed. */
    REUSED,
    /** It cannot be compared, and its source has reused positions, left some out near it, or been forgotten. */
    DOUBTFUL,
    RETIRED,
    /** Its position has passed, and nothing contradicts it. It is a duplicate if its source has declared how it numbers. */
    @Since(value = 7, earlier = "DOUBTFUL")
    UNPROVEN,
    /** It was not saved, since it may have come before its source declared its epochs or took its device's name. */
    @Since(value = 7, earlier = "DOUBTFUL")
    REPORTED_ELSEWHERE,
    /** It was not saved, since another host's spool has delivered later events of its device. */
    @Since(value = 9, earlier = "DOUBTFUL")
    OVERTAKEN
}
