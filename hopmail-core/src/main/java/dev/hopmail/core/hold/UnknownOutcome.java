package dev.hopmail.core.hold;

import dev.hopmail.core.store.Footprint;
import java.util.List;
import java.util.stream.Stream;

/**
 * A command that may or may not have acted. It holds its device against every agent until it is resolved.
 *
 * @param number among its agent's effects
 * @param host the one that it was bound to, or empty for a shared connector
 * @param heirs the hosts to which the register has given its device since
 */
public record UnknownOutcome(
        String id, String agent, long number, String host, String connector, String device, List<String> heirs) {
    /** Whether a command for a device of the same name, with that host and connector, is for this very device. */
    public boolean sharesDeviceWith(String otherHost, String otherConnector) {
        return isAt(otherHost) || ((host.isEmpty() || otherHost.isEmpty()) && connector.equals(otherConnector));
    }

    /** Whether that host has its device, or has had it. */
    public boolean isAt(String otherHost) {
        return host.equals(otherHost) || heirs.contains(otherHost);
    }

    /** With those heirs too. */
    public UnknownOutcome alsoAt(List<String> more) {
        List<String> all =
                Stream.concat(heirs.stream(), more.stream()).distinct().toList();
        return new UnknownOutcome(id, agent, number, host, connector, device, all);
    }

    public long footprint() {
        return 2L * Footprint.ENTRY
                + Footprint.ofTexts(id, agent, host, connector, device)
                + (long) Footprint.NAME * heirs.size();
    }
}
