package dev.hopmail.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A command for something outside Hopmail. An agent's effects on one device are performed one at a time, in order.
 *
 * @param connector the name of a {@link Connector} that the hosts are configured with
 * @param deadline the effect expires if it has not been released by then
 */
public record Effect(
        String connector,
        String device,
        Payload command,
        @Nullable Instant deadline) {
    public static Effect of(String connector, String device, Object command) {
        return new Effect(connector, device, Payload.of(command), null);
    }

    public Effect before(Instant time) {
        return new Effect(connector, device, command, time);
    }
}
