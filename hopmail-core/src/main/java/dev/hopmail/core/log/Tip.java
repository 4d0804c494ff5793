package dev.hopmail.core.log;

/** The last entry of a log, synced or not, with the log's {@linkplain Digests digest} there. */
public record Tip(long index, long term, long digest) {}
