package dev.hopmail.core.lock;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.core.store.Footprint;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Enough of a command for a person to know it again.
 *
 * @param micros when its turn recorded it
 * @param shared whether its connector is
 * @param digest of the whole command, of which the summary may show only a part
 */
public record CommandNote(
        long micros,
        String connector,
        boolean shared,
        String device,
        String agent,
        String id,
        String summary,
        long digest) {
    private static final int SUMMARY_CHARS = 100;
    private static final int MOST_SUMMARISED_BYTES = 4 << 10;
    private static final Pattern NUMBER_IN_ID = Pattern.compile("#(\\d{1,18})(-\\p{XDigit}+)?$");

    public static String summaryOf(Payload command) {
        if (command.bytes().length > MOST_SUMMARISED_BYTES) {
            return (command.kind() + " of " + command.bytes().length + " bytes").strip();
        }
        String text = command.toString();
        return text.codePointCount(0, text.length()) <= SUMMARY_CHARS
                ? text
                : text.substring(0, text.offsetByCodePoints(0, SUMMARY_CHARS - 1)) + "…";
    }

    /** Whether the same agent tells the same device the very same thing in both. */
    boolean isLike(CommandNote other) {
        return digest == other.digest && agent.equals(other.agent) && device.equals(other.device);
    }

    /** Whether it is one of the first that many effects of its agent. */
    public boolean isAmongFirst(long effects) {
        Matcher number = NUMBER_IN_ID.matcher(id);
        return number.find() && Long.parseLong(number.group(1)) <= effects;
    }

    /** The narrowest lock that covers it, if that host performs it. */
    public Target target(String host) {
        return shared ? Target.shared(connector) : Target.oneDevice(host, device);
    }

    long footprint() {
        return Footprint.ITEM + Footprint.ofTexts(connector, device, agent, id, summary);
    }

    public CommandNote asLocal() {
        return new CommandNote(micros, connector, false, device, agent, id, summary, digest);
    }

    /** Throws if a host has made it larger than an honest one could. */
    public void check() {
        Limits.checkText("a connector's", connector);
        Limits.checkText("a device's", device);
        Limits.checkText("an agent's", agent);
        if (id.length() + summary.length() > 4 * (Limits.NAME_CHARS + SUMMARY_CHARS)) {
            throw new IllegalArgumentException("the note of a command is too long");
        }
    }
}
