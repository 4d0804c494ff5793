package dev.hopmail.core.host;

import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Undeliverable;

/**
 * Copies the bytes that pass between a host and a handler. The host keeps an input until its turn commits, so a run
 * that changed it in place and was abandoned would change what the next run is given.
 */
final class Copies {
    private Copies() {}

    static Payload of(Payload payload) {
        return payload.bytes().length == 0
                ? payload
                : new Payload(payload.kind(), payload.bytes().clone());
    }

    static Undeliverable of(Undeliverable returned) {
        return new Undeliverable(returned.receiver(), of(returned.payload()), returned.reason());
    }

    static DeviceReading of(DeviceReading reading) {
        return new DeviceReading(
                reading.id(), reading.device(), reading.status(), of(reading.value()), reading.detail());
    }
}
