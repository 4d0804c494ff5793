package dev.hopmail.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A command for something outside Hopmail. It says where it acts, by {@link #at(String, String, String, Object)} or {@link
 * #shared}, and until when it may start. An agent's effects on one device are performed one at a time, in order.
 *
 * @param connector the name of a {@link Connector} that the hosts are configured with
 * @param deadline what {@link #before} set
 * @param host the only one that may perform it, or empty for a shared connector. Only {@link #of} leaves it null
 * @param timeLimit what {@link #within} set
 */
@SuppressWarnings("InlineMeSuggester") // No old call has a replacement that means the same.
public record Effect(
        String connector,
        String device,
        Payload command,
        @Nullable Instant deadline,
        @Nullable String host,

        @NeedsLevel(8) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        Duration timeLimit) {
    /** The time within which a command must start, unless it says otherwise. */
    public static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final Duration NO_LIMIT = ChronoUnit.FOREVER.getDuration();
    private static final String INSTEAD =
            "Effect.at(host, connector, device, command), or Effect.shared(connector, device,"
                    + " command) for a shared connector. Its deadline is one minute, even if its device stores ids, unless you add"
                    + " within(Duration), before(Instant) or withoutDeadline(). Change before(turn.now().plus(...)) to within(...)";

    /** Use {@link #at(String, String, String, Object)} or {@link #shared}. */
    @Replaced(level = 8, by = INSTEAD)
    public Effect {}

    /** @deprecated as {@link #of} */
    @Deprecated
    @Replaced(level = 8, by = INSTEAD)
    public Effect(String connector, String device, Payload command, @Nullable Instant deadline, @Nullable String host) {
        this(connector, device, command, deadline, host, null);
    }

    /** @deprecated as {@link #of} */
    @Deprecated
    @Replaced(level = 8, by = INSTEAD)
    public Effect(String connector, String device, Payload command, @Nullable Instant deadline) {
        this(connector, device, command, deadline, null, null);
    }

    /**
     * A command that acts at that host or nowhere. It is refused unless the agent is there, is hopping there, or was moved from
     * there by a crash or a drain. If the connector is shared, every host has the same device, and any may perform it.
     */
    @NeedsLevel(8)
    public static Effect at(String host, String connector, String device, Object command) {
        return new Effect(
                connector, device, Payload.forDevice(command), null, Limits.checkText("a host's", host), PATIENCE);
    }

    /** A command that whichever host has the agent performs. {@link Turn#effect} throws unless the connector is shared. */
    @NeedsLevel(8)
    public static Effect shared(String connector, String device, Object command) {
        return new Effect(connector, device, Payload.forDevice(command), null, "", PATIENCE);
    }

    /**
     * A command for the host that was last chosen for the agent. It has no deadline if its device stores ids.
     *
     * @deprecated another sender's hop can choose that host. Use {@link #at(String, String, String, Object)} or {@link #shared}
     */
    @Deprecated
    @Replaced(level = 8, by = INSTEAD)
    public static Effect of(String connector, String device, Object command) {
        return new Effect(connector, device, Payload.forDevice(command), null, null, null);
    }

    /**
     * No attempt starts later than that long after its turn. One wrong clock makes that time neither longer nor shorter, but
     * most servers' clocks together can end it early. Of several limits the earliest counts.
     */
    @NeedsLevel(8)
    public Effect within(Duration limit) {
        // A nanosecond, which no deadline keeps, tells a minute that was asked for from the default, which gives way.
        Duration given = limit.equals(PATIENCE) ? limit.plusNanos(1) : limit;
        return new Effect(connector, device, command, deadline, host, Deadlines.earlier(givenLimit(), given));
    }

    /**
     * No attempt starts once its host's clock or its depot's shows that time. Use it for a time that comes from outside. Of
     * several limits the earliest counts.
     */
    public Effect before(Instant time) {
        return time == null
                ? this
                : new Effect(connector, device, command, Deadlines.earlier(deadline, time), host, givenLimit());
    }

    private @Nullable Duration givenLimit() {
        return PATIENCE.equals(timeLimit) || NO_LIMIT.equals(timeLimit) ? null : timeLimit;
    }

    /**
     * It is tried until it is answered or withdrawn, even days later. That needs a device that stores ids, so {@link Turn#effect}
     * throws for any other at this host. At another host, such a device's command keeps {@link #PATIENCE}. This lifts only the
     * default, and no limit that {@link #within} or {@link #before} has set.
     */
    @NeedsLevel(8)
    public Effect withoutDeadline() {
        return deadline == null ? within(NO_LIMIT) : this;
    }

    /** Whether {@link #withoutDeadline} made it. */
    @NeedsLevel(8)
    public boolean unlimited() {
        return NO_LIMIT.equals(timeLimit);
    }

    /** @deprecated as {@link #of} */
    @Deprecated
    @Replaced(level = 8, by = INSTEAD)
    public Effect at(String name) {
        return new Effect(connector, device, command, deadline, name, timeLimit);
    }
}
