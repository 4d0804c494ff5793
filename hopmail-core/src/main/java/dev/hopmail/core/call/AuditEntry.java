package dev.hopmail.core.call;

/** One action of an operator. */
public record AuditEntry(long micros, String operator, String action, String subject, String detail) {}
