package dev.hopmail.client;

/**
 * How far an agent has got in one source.
 *
 * @param position -1 if it has been forgotten
 * @param reused whether that source has sent a new record under an old position
 */
public record SourcePosition(String source, long position, boolean reused) {}
