package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * What an agent knows of events that a spool could not keep. The device may repeat one after later events. Only the boot of the
 * spool that refused it is sure to know it then.
 *
 * @param tag that boot's in the {@link EventTail}, or -1
 * @param passedMicros the latest time among the events that it has brought since, or 0
 * @param earlierMicros the same for the refusals of earlier boots
 * @param aheadMicros {@link Sighting#aheadMicros} of the last event with a time, by which those without one are placed
 * @param toldMicros when the agent was last told of one
 */
@Since(9)
public record Refusals(int tag, long passedMicros, long earlierMicros, long aheadMicros, long toldMicros) {
    static final Refusals NONE = new Refusals(-1, 0, 0, 0, 0);

    /** The last event with a time may have waited at its device. */
    private static final long WAIT_MICROS = 5_000_000;
    /** A device that is still connected so much later has had its acknowledgment. */
    private static final long HEARD_MICROS = 300_000_000;

    Refusals by(int boot, long nowMicros) {
        return new Refusals(boot, boot == tag ? passedMicros : 0, boundFor(boot), aheadMicros, nowMicros);
    }

    /** Whether an event that the tail lacks may be one of them. */
    boolean mayInclude(Sighting event, int boot) {
        long bound = boundFor(boot);
        return event.atStart() && bound > 0 && (event.untimed() || event.micros() <= bound);
    }

    /** The agent gets that event. Repeats come only at a connection's start. */
    Refusals after(Sighting event, int boot) {
        long ahead = event.timed() ? event.aheadMicros() : aheadMicros;
        if (!event.atStart() && (boot != tag || event.takenMicros() > toldMicros + HEARD_MICROS)) {
            return new Refusals(NONE.tag, 0, 0, ahead, 0);
        }
        long micros = event.timed() ? event.micros() : event.takenMicros() + ahead + WAIT_MICROS;
        long passed = boot == tag ? Math.max(passedMicros, micros) : passedMicros;
        return new Refusals(tag, passed, event.atStart() ? earlierMicros : 0, ahead, toldMicros);
    }

    private long boundFor(int boot) {
        return boot == tag ? earlierMicros : Math.max(earlierMicros, passedMicros);
    }
}
