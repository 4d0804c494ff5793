package dev.hopmail.core.source;

/** What has become of a source's record, for good. The order is part of the wire format. */
public enum Fate {
    SAVED,
    /** The record that was saved at its position is this very one. */
    DUPLICATE,
    /** Its position is no longer remembered, and nothing suggests that it is new. */
    PRESUMED_DUPLICATE,
    /** It was never saved, and its position has passed. */
    REUSED,
    /** Its position is no longer remembered, and its source has reused others. */
    DOUBTFUL,
    RETIRED
}
