package dev.hopmail.core.depot.state;

import dev.hopmail.core.uplink.Input;

/**
 * An agent has asked to leave its chosen host, and has not arrived at another.
 *
 * @param askedBy the kind of turn that asked
 * @param failed this hop or one before it has failed, so the agent may be wrong about where it is
 * @param deferred its copy has been fenced, so that a turn runs only after the hop
 */
public record HopRequest(String host, Input.Kind askedBy, long micros, boolean failed, boolean deferred) {}
