package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * What a spool knows of an event that another spool may have had too.
 *
 * @param digest of the device's time and the content, or 0 if it has no such time
 * @param takenMicros when the spool took it, by its host's clock
 * @param aheadMicros how far the device's time is ahead of that, or behind
 * @param change its {@link Change}, if it has no time or may come without one
 * @param opens whether it is the first that its connection has brought for this agent
 * @param checked whether servers' clocks bear {@code takenMicros} out. They may not if the host was cut off
 */
@Since(9)
public record Sighting(
        long digest, long takenMicros, Sort sort, long aheadMicros, long change, boolean opens, boolean checked) {
    public static final Sighting OF_REFUSAL = new Sighting(0, 0, Sort.REFUSAL, 0, Change.NONE, false, false);

    /** The order is part of the wire format. */
    @Since(9)
    public enum Sort {
        /** Its repeats are not looked for. */
        PLAIN,
        /** Its connector says that no other event equals it. */
        UNIQUE,
        TIMED,
        UNTIMED,
        /** It has no time, and came at the start of a connection, where repeats come. */
        UNTIMED_AT_START,
        /** It has no time, and may have waited at its device for any length of time. */
        UNTIMED_LAGGING,
        /** It has a time, and came where repeats come. */
        TIMED_AT_START,
        /** No event, but the gap for some that the spool could not keep. */
        REFUSAL
    }

    /** The device's time, if it gave one. */
    long micros() {
        return takenMicros + aheadMicros;
    }

    boolean timed() {
        return sort == Sort.UNIQUE || sort == Sort.TIMED || sort == Sort.TIMED_AT_START;
    }

    /**
     * It was taken no earlier. An unchecked clock may have been ahead, so it counts only as far as the device's agrees.
     *
     * @param deviceAheadMicros how far the device's clock is thought to be ahead
     */
    long earliestMicros(long deviceAheadMicros) {
        if (checked) {
            return takenMicros;
        }
        return timed() ? Math.min(takenMicros, micros() - deviceAheadMicros) : 0;
    }

    boolean untimed() {
        return sort == Sort.UNTIMED || sort == Sort.UNTIMED_AT_START || sort == Sort.UNTIMED_LAGGING;
    }

    boolean atStart() {
        return sort == Sort.UNTIMED_AT_START || sort == Sort.TIMED_AT_START;
    }

    boolean unique() {
        return sort == Sort.UNIQUE;
    }
}
