package dev.hopmail.core.depot.state;

import dev.hopmail.core.uplink.Input;

/**
 * An agent has asked for a hop, and has neither arrived nor been moved by name since. Only {@link Format3HopRules} has
 * a use for {@code askedBy}, {@code micros} and {@code deferred}.
 *
 * @param failed the hop has failed, so the agent may be wrong about where it is
 */
public record HopRequest(String host, Input.Kind askedBy, long micros, boolean failed, boolean deferred) {}
