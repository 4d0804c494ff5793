package dev.hopmail.core.hold;

import dev.hopmail.core.store.Footprint;

/**
 * A command that may or may not have acted. It holds its device against every agent until it is resolved.
 *
 * @param number among its agent's effects
 * @param host the one that it was bound to, or empty for a shared connector
 */
public record UnknownOutcome(String id, String agent, long number, String host, String connector, String device) {
    /** Whether a command for a device of the same name, with that host and connector, is for this very device. */
    public boolean sharesDeviceWith(String otherHost, String otherConnector) {
        return host.equals(otherHost) || ((host.isEmpty() || otherHost.isEmpty()) && connector.equals(otherConnector));
    }

    public long footprint() {
        return 2L * Footprint.ENTRY + Footprint.ofTexts(id, agent, host, connector, device);
    }
}
