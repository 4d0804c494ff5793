package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * What a spool knows of an event that another spool may have had too.
 *
 * @param digest of the device's time and the content, or 0 if it has no such time
 * @param takenMicros when the spool took it, by its host's clock
 */
@Since(9)
public record Sighting(long digest, long takenMicros, Sort sort) {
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
        TIMED_AT_START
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
