package dev.hopmail.core.depot.state;

/**
 * An agent's place in a ring of agents whose handlers all waited for each other. While it has one, it handles only the
 * mail that is in the ring already, and has more room for that, so the ring drains.
 *
 * @param caps how many times the usual cap its queue for {@code to} may hold
 */
public record Ring(String from, String to, int caps) {}
