package dev.hopmail.core.call;

import dev.hopmail.core.store.Footprint;

/** One action of an operator. */
public record AuditEntry(long micros, String operator, String action, String subject, String detail) {
    public long footprint() {
        return Footprint.ITEM + Footprint.ofTexts(operator, action, subject, detail);
    }
}
