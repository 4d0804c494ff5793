package dev.hopmail.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The turns that led to something, oldest first. A long chain keeps its first step, those with a reason, and its latest.
 *
 * @param traceparent the W3C trace context with which it began, if any
 */
public record Cause(@Nullable String traceparent, List<Step> steps) {
    /**
     * One turn.
     *
     * @param number its place in the whole chain, from 1
     * @param input what it handled, such as {@code the timer reclose}
     * @param reason what it gave to {@code Turn.because}, or empty
     */
    public record Step(long number, String agent, String input, Instant time, String reason) {}
}
