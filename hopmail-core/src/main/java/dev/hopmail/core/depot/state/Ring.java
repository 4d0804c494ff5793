package dev.hopmail.core.depot.state;

/**
 * In logs up to format 4, an agent's place in a ring of agents whose handlers all waited for each other. It gave the agent more room.
 *
 * @param caps how many times the usual cap each of its queues may hold, since the ring's mail need not all go to {@code to}
 * @param micros when it was given. Each new leader and each hop starts a leader's own count afresh
 */
public record Ring(String from, String to, int caps, long micros) {}
