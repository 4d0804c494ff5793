package dev.hopmail.api;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A command for something outside Hopmail. An agent's effects on one device are performed one at a time, in order.
 *
 * @param connector the name of a {@link Connector} that the hosts are configured with
 * @param deadline no attempt starts after it. If null, see {@link #PATIENCE}
 * @param host where a local connector performs it, or null for the host that the agent last asked to hop to in an
 *     earlier turn, or was since moved to by name, or else was created on. If that hop fails, the effect is refused
 */
public record Effect(
        String connector,
        String device,
        Payload command,
        @Nullable Instant deadline,
        @Nullable String host) {
    /** The time within which a command without a deadline must start, unless its device is known to store ids. */
    public static final Duration PATIENCE = Duration.ofMinutes(1);

    public Effect(String connector, String device, Payload command, @Nullable Instant deadline) {
        this(connector, device, command, deadline, null);
    }

    public static Effect of(String connector, String device, Object command) {
        return new Effect(connector, device, Payload.forDevice(command), null);
    }

    public Effect before(Instant time) {
        return new Effect(connector, device, command, time, host);
    }

    /**
     * Binds it to that host, where the agent must be or be hopping to. Otherwise it is refused. It makes no difference
     * on a shared connector.
     */
    public Effect at(String name) {
        return new Effect(connector, device, command, deadline, name);
    }
}
