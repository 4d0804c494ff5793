package dev.hopmail.client;

/**
 * Where an agent is.
 *
 * @param host empty while it has none
 * @param incarnation orders an agent's locations. It is above the agent's own from the time that its host changes district
 *     until its next hop
 */
public record Location(String host, int depot, long incarnation) {}
