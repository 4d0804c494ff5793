package dev.hopmail.core.spool;

import dev.hopmail.core.spool.SpooledEvent.Kind;

/** One connection to a device. Each is known by its identity. It says which events may be repeats or late copies. Safe for any thread. */
final class DeviceConnection {
    private static final long START_NANOS = 10_000_000_000L;
    /** A device that has been silent so long, with all its events acknowledged, has no backlog. */
    private static final long IDLE_NANOS = 2_000_000_000L;
    /** No device waits longer for an acknowledgment. */
    private static final long LAG_NANOS = 300_000_000_000L;

    /** Twice as long as a change's second report may take on a line that has no backlog. */
    private static final long YOUTH_NANOS = 60_000_000_000L;

    /** How many events the device may repeat at its start. */
    final int mostRepeats;

    private final long beganNanos;
    private long events;
    private int unsettled;
    private long settledNanos;
    private long heardNanos;
    private boolean wasIdle;
    private boolean pastRepeats;
    /** Whether the device has been idle since it last may have had a backlog. */
    private boolean caughtUp;

    DeviceConnection(int mostRepeats, long beganNanos) {
        this.mostRepeats = mostRepeats;
        this.beganNanos = beganNanos;
        settledNanos = beganNanos;
        heardNanos = beganNanos;
    }

    /** For its next event, which must later be {@link #settled}. */
    synchronized Kind take(boolean timed, long nanos) {
        hear(nanos);
        unsettled++;
        long age = nanos - beganNanos;
        boolean amongRepeats = ++events <= mostRepeats && !pastRepeats && !wasIdle && age < LAG_NANOS;
        if (age < START_NANOS || amongRepeats) {
            return timed ? Kind.EARLY_TIMED_EVENT : Kind.EARLY_UNTIMED_EVENT;
        }
        return timed ? Kind.TIMED_EVENT : caughtUp ? Kind.UNTIMED_EVENT : Kind.LAGGING_UNTIMED_EVENT;
    }

    /** Whether a change's first report may have come before this connection began. */
    synchronized boolean isYoung(long nanos) {
        return nanos - beganNanos < (wasIdle ? YOUTH_NANOS : LAG_NANOS);
    }

    synchronized void pastRepeats() {
        pastRepeats = true;
    }

    synchronized void settled(long nanos) {
        unsettled--;
        settledNanos = nanos;
    }

    synchronized void stillUp(long nanos) {
        boolean idle = unsettled == 0 && nanos - settledNanos >= IDLE_NANOS;
        wasIdle |= idle;
        caughtUp |= idle;
        hear(nanos);
    }

    /** After a long silence the host may have been frozen, with old events in its socket. */
    private void hear(long nanos) {
        caughtUp &= nanos - heardNanos < LAG_NANOS;
        heardNanos = nanos;
    }
}
