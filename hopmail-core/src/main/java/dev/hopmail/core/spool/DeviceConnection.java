package dev.hopmail.core.spool;

/**
 * One connection to a device. Each is known by its identity.
 *
 * <p>{@code mostRepeats} is how many events the device may repeat at its start.
 */
final class DeviceConnection {
    final int mostRepeats;

    DeviceConnection(int mostRepeats) {
        this.mostRepeats = mostRepeats;
    }
}
