package dev.hopmail.core.spool;

import dev.hopmail.core.spool.SpooledEvent.Kind;

/** One connection to a device. Each is known by its identity. */
final class DeviceConnection {
    private static final long START_NANOS = 10_000_000_000L;

    /** How many events the device may repeat at its start. */
    final int mostRepeats;

    private final long beganNanos;

    DeviceConnection(int mostRepeats, long beganNanos) {
        this.mostRepeats = mostRepeats;
        this.beganNanos = beganNanos;
    }

    Kind kindOfUntimed(long nanos) {
        return nanos - beganNanos < START_NANOS ? Kind.EARLY_UNTIMED_EVENT : Kind.UNTIMED_EVENT;
    }
}
