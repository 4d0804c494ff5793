package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * The host whose spool has last fed an agent with a device's events. That spool may hold more when the device or the host
 * leaves, and may bring them after a later host's.
 *
 * @param host empty once the agent has heard that it was removed
 * @param standby it reports by a grant, and so beside another host and not after it
 * @param takenMicros when a spool took the last event that the agent got
 * @param inherited that event came from an earlier host
 */
@Since(9)
public record Feeder(String host, boolean standby, long takenMicros, boolean inherited) {
    public static final Feeder NONE = new Feeder("", false, 0, false);

    /** Hosts keep their time close to the servers'. */
    private static final long SKEW_MICROS = 1_000_000;

    /** Whether the device has come to that host from another, whose spool may have events that will never arrive. */
    public boolean handsOverTo(String next, boolean itsStandby) {
        return !host.isEmpty() && !host.equals(next) && !standby && !itsStandby;
    }

    /** From the first record that the host brings. */
    public Feeder fedBy(String next, boolean itsStandby) {
        return host.equals(next) && standby == itsStandby
                ? this
                : new Feeder(next, itsStandby, takenMicros, !standby && !itsStandby);
    }

    /** Whether an earlier host has delivered what came after an event that was taken then. */
    public boolean hasOvertaken(long micros, long nowMicros) {
        return inherited && micros < takenMicros - SKEW_MICROS && takenMicros <= nowMicros;
    }

    /** A spool keeps its order, so none of its later events can have been overtaken. */
    public Feeder delivered(long micros) {
        return new Feeder(host, standby, micros, false);
    }

    public Feeder removed() {
        return new Feeder("", standby, takenMicros, inherited);
    }

    long bytes() {
        return 64 + 3L * host.length();
    }
}
