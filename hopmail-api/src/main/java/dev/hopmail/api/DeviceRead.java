package dev.hopmail.api;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A request for a device's value. It is bound to a host as an {@link Effect} is, and repeated until it is answered or its
 * deadline passes. It waits for the agent's earlier commands to that device, unless an unknown outcome holds those.
 *
 * @param query what the connector needs besides the device's name, or {@link Payload#EMPTY}
 * @param deadline or null for {@link #PATIENCE} after the turn
 */
public record DeviceRead(
        String connector,
        String device,
        Payload query,
        @Nullable Instant deadline,
        @Nullable String host) {
    public static final Duration PATIENCE = Duration.ofSeconds(10);

    public static DeviceRead of(String connector, String device) {
        return of(connector, device, Payload.EMPTY);
    }

    public static DeviceRead of(String connector, String device, Object query) {
        return new DeviceRead(connector, device, Payload.forDevice(query), null, null);
    }

    public DeviceRead before(Instant time) {
        return new DeviceRead(connector, device, query, time, host);
    }

    /** As {@link Effect#at}. */
    public DeviceRead at(String name) {
        return new DeviceRead(connector, device, query, deadline, name);
    }
}
