package dev.hopmail.core.log;

import dev.hopmail.core.codec.Since;
import java.util.List;

/**
 * How a member's monotonic clock relates to its peers'. Kept in its machine's memory, since that clock outlasts a process.
 *
 * @param clock names the member's clock, from a boot of its machine or a loss of time until the next
 */
@Since(8)
public record ClockNotes(long clock, List<Offset> peers) {
    /** That peer's clock was at least {@code aheadNanos} ahead when the member's own read {@code atNanos}. */
    @Since(8)
    public record Offset(String member, long clock, long aheadNanos, long atNanos) {}
}
