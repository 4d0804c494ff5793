package dev.hopmail.client;

/**
 * Where an agent is.
 *
 * @param host empty while it has none
 */
public record Location(String host, int depot, long incarnation) {}
