package dev.hopmail.bench.check;

/** What a {@link CheckResults} holds. Each has a sum, a histogram of microseconds or both, for each of its indexes. */
public enum Figure {
    /** By {@link BenchViolation}. */
    VIOLATIONS,
    /** All messages applied, with warm-up and probes. */
    APPLIED,
    OPERATIONS,
    /** Messages committed in the measured period. */
    ACHIEVED,
    /** By stream, for the measured period. */
    STREAM_LATENCY,
    /** By the second, from the start of warm-up, in which they fell due. */
    SECOND_LATENCY,
    /** By the second, from the start of warm-up, in which they committed. */
    SECOND_APPLIED,
    /** By window, as are the next two. */
    WINDOW_LATENCY,
    WINDOW_HOPS_DUE,
    WINDOW_HOPS_DONE,
    /** By detailed window: the bare round trips between servers' machines. */
    WINDOW_ROUND_TRIPS,
    /** By {@link Inquiry#indexOf}, for detailed windows. */
    DISTRICT_LATENCY,
    /** As {@link StageTimes} numbers them, as is the next. */
    TIMED_MESSAGES,
    STAGE_TIME,
    /** As {@link Lateness} numbers them. */
    LATE_MESSAGES,
    /** From a message's due time to its breaker operation. */
    BREAKER_LATENCY,
    HOPS_DUE,
    HOPS_SKIPPED,
    /** From a hop's due time to the commit of its arrival. */
    HOP_TIME,
    /** By occurrence times the number of groups, plus group; as is the next. */
    PROBE_LATENCY,
    DRAIN_TIME
}
