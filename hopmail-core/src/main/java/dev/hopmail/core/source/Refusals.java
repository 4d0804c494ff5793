package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * What an agent knows of events that a spool could not keep, or that were withheld from it. The device may repeat one after later events. Only the boot of the
 * spool that refused it is sure to know it then.
 *
 * @param tag that boot's in the {@link EventTail}, or -1
 * @param passedMicros the latest time among the events that it has brought since, or 0
 * @param earlierMicros the same for the refusals of earlier boots
 * @param aheadMicros {@link Sighting#aheadMicros} of the last event with a time, by which those without one are placed
 */
@Since(9)
public record Refusals(int tag, long passedMicros, long earlierMicros, long aheadMicros) {
    static final Refusals NONE = new Refusals(-1, 0, 0, 0);

    /** The last event with a time may have waited at its device. */
    private static final long WAIT_MICROS = 5_000_000;

    Refusals by(int boot) {
        return boot == tag ? this : new Refusals(boot, 0, boundFor(boot), aheadMicros);
    }

    /** Whether an event that the tail lacks may be one of them. */
    boolean mayInclude(Sighting event, int boot) {
        long bound = boundFor(boot);
        return event.atStart() && bound > 0 && (event.untimed() || event.micros() <= bound);
    }

    /** The agent gets that event. Repeats come only at a connection's start. */
    Refusals after(Sighting event, int boot) {
        long ahead = event.timed() ? event.aheadMicros() : aheadMicros;
        long earlier = event.atStart() ? earlierMicros : 0;
        if (boot == tag) {
            long micros = event.timed() ? event.micros() : event.takenMicros() + ahead + WAIT_MICROS;
            return new Refusals(tag, Math.max(passedMicros, micros), earlier, ahead);
        }
        return event.atStart() ? new Refusals(tag, passedMicros, earlier, ahead) : new Refusals(NONE.tag, 0, 0, ahead);
    }

    private long boundFor(int boot) {
        return boot == tag ? earlierMicros : Math.max(earlierMicros, passedMicros);
    }
}
