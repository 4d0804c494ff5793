package dev.hopmail.core.hold;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.store.Footprint;
import java.util.List;
import java.util.stream.Stream;

/**
 * A command that may or may not have acted. It holds its device against every agent until it is resolved.
 *
 * @param number among its agent's effects
 * @param host the one that it was bound to, or empty for a shared connector
 * @param heirs the hosts to which the register has given its device since
 * @param attempt 0 for an outcome. Otherwise there is none yet: its agent has left a depot with this attempt under way, and
 *     other agents' commands wait there. Its id then begins with {@link #prefixOfAttempts}
 */
public record UnknownOutcome(
        String id,
        String agent,
        long number,
        String host,
        String connector,
        String device,
        List<String> heirs,
        @Since(9) int attempt) {
    public static String prefixOfAttempts(String id) {
        return id + ' ';
    }

    /** Of the id alone, since the digits in a device's name can cancel those of its command's number. */
    @Override
    public int hashCode() {
        return id.hashCode();
    }

    public boolean underWay() {
        return attempt != 0;
    }

    /** That of its command. */
    public String commandId() {
        return underWay() ? id.substring(0, id.lastIndexOf(' ')) : id;
    }

    public UnknownOutcome asAttempt(int made) {
        return new UnknownOutcome(prefixOfAttempts(id) + made, agent, number, host, connector, device, heirs, made);
    }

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
        return new UnknownOutcome(id, agent, number, host, connector, device, all, attempt);
    }

    public long footprint() {
        return 4L * Footprint.ENTRY
                + Footprint.ofTexts(id, agent, host, connector, device)
                + (long) Footprint.NAME * heirs.size();
    }
}
