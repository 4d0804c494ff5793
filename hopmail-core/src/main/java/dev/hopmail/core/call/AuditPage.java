package dev.hopmail.core.call;

import java.util.List;

/**
 * One read of the audit trail as a feed.
 *
 * @param entries each group's in its own order, and otherwise by time
 * @param gaps what the reader has missed since its cursor
 * @param cursor where the next read goes on
 * @param more whether that one would bring something at once
 */
public record AuditPage(List<AuditEntry> entries, List<Gap> gaps, String cursor, boolean more) {
    /** {@code missed} is 0 if nobody knows how many entries it was. */
    public record Gap(String group, long missed, String detail) {}
}
