package dev.hopmail.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an IEC 60870-5-104 station reports of one point. It is the message of an event, and the value of a read.
 *
 * @param value 1 for a switch or signal that is on, which for a switch means closed, and otherwise 0. For a measurement, its number
 * @param flaws why the value should not be trusted. It is empty for a good one
 * @param time the station's own, or null if it gave none or called its clock invalid
 * @param interrogated whether the station was asked for it, as after each connection. It need not be a change then
 */
@NeedsLevel(8)
public record PointValue(
        String point,
        double value,
        List<Flaw> flaws,
        @Nullable Instant time,
        boolean interrogated) {
    /** The standard's quality bits, and the two states of a switch that are no position. */
    public enum Flaw {
        INVALID,
        NOT_TOPICAL,
        SUBSTITUTED,
        BLOCKED,
        OVERFLOW,
        /** The station has marked it as sent for a test. */
        TEST,
        /** Neither of a switch's contacts is made, as while it travels. */
        INTERMEDIATE,
        /** Both are. */
        INDETERMINATE
    }

    /** Whether it is on, and has no flaw. */
    public boolean on() {
        return flaws.isEmpty() && value == 1;
    }

    /** Whether it is off, and has no flaw. */
    public boolean off() {
        return flaws.isEmpty() && value == 0;
    }
}
