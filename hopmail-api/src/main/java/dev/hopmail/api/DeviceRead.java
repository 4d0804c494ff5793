package dev.hopmail.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request for a device's value. It says where and until when as an {@link Effect} does, and is repeated until it is answered
 * or its deadline passes. It waits for the agent's earlier commands to that device, unless an unknown outcome holds those.
 *
 * @param query what the connector needs besides the device's name, or {@link Payload#EMPTY}
 * @param timeLimit if neither this nor {@code deadline} is set, it has {@link #PATIENCE}
 */
@SuppressWarnings("InlineMeSuggester") // No old call has a replacement that means the same.
public record DeviceRead(
        String connector,
        String device,
        Payload query,
        @Nullable Instant deadline,
        @Nullable String host,

        @NeedsLevel(8) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        Duration timeLimit) {
    public static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final String INSTEAD =
            "DeviceRead.at(host, connector, device), or DeviceRead.shared(connector, device) for a"
                    + " shared connector. Change before(turn.now().plus(...)) to within(...)";

    /** Use {@link #at(String, String, String)} or {@link #shared(String, String)}. */
    @Replaced(level = 8, by = INSTEAD)
    public DeviceRead {}

    /** @deprecated as {@link Effect#of} */
    @Deprecated
    @Replaced(level = 8, by = INSTEAD)
    public DeviceRead(
            String connector, String device, Payload query, @Nullable Instant deadline, @Nullable String host) {
        this(connector, device, query, deadline, host, null);
    }

    /** As {@link Effect#at(String, String, String, Object)}. */
    @NeedsLevel(8)
    public static DeviceRead at(String host, String connector, String device) {
        return at(host, connector, device, Payload.EMPTY);
    }

    @NeedsLevel(8)
    public static DeviceRead at(String host, String connector, String device, Object query) {
        return new DeviceRead(
                connector, device, Payload.forDevice(query), null, Limits.checkText("a host's", host), null);
    }

    /** As {@link Effect#shared}. */
    @NeedsLevel(8)
    public static DeviceRead shared(String connector, String device) {
        return shared(connector, device, Payload.EMPTY);
    }

    @NeedsLevel(8)
    public static DeviceRead shared(String connector, String device, Object query) {
        return new DeviceRead(connector, device, Payload.forDevice(query), null, "", null);
    }

    /** @deprecated as {@link Effect#of} */
    @Deprecated
    @Replaced(level = 8, by = INSTEAD)
    public static DeviceRead of(String connector, String device) {
        return of(connector, device, Payload.EMPTY);
    }

    /** @deprecated as {@link Effect#of} */
    @Deprecated
    @Replaced(level = 8, by = INSTEAD)
    public static DeviceRead of(String connector, String device, Object query) {
        return new DeviceRead(connector, device, Payload.forDevice(query), null, null, null);
    }

    /** As {@link Effect#within}. */
    @NeedsLevel(8)
    public DeviceRead within(Duration limit) {
        return new DeviceRead(
                connector, device, query, deadline, host, Deadlines.earlier(timeLimit, Objects.requireNonNull(limit)));
    }

    /** As {@link Effect#before}. */
    public DeviceRead before(Instant time) {
        return new DeviceRead(connector, device, query, Deadlines.earlier(deadline, time), host, timeLimit);
    }

    /** @deprecated as {@link Effect#of} */
    @Deprecated
    @Replaced(level = 8, by = INSTEAD)
    public DeviceRead at(String name) {
        return new DeviceRead(connector, device, query, deadline, name, timeLimit);
    }
}
