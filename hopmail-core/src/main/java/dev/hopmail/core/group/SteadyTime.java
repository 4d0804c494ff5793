package dev.hopmail.core.group;

import java.util.OptionalLong;

/**
 * A reading of a group's {@link SteadyClock}. Only readings of one run can be compared.
 *
 * @param run or 0 if nothing was timed. A later run has a higher number.
 */
public record SteadyTime(long run, long micros) {
    public static final SteadyTime NONE = new SteadyTime(0, 0);

    /** How long before that reading this one was taken, unless the clock has stopped in between. */
    public OptionalLong ageAt(SteadyTime now) {
        return run == 0 || run != now.run ? OptionalLong.empty() : OptionalLong.of(Math.max(0, now.micros - micros));
    }

    public SteadyTime plusMicros(long more) {
        return new SteadyTime(run, micros + more);
    }

    /** This moment on another group's clock, which showed {@code there} when this one showed {@code here}. */
    public SteadyTime converted(SteadyTime here, SteadyTime there) {
        OptionalLong age = ageAt(here);
        return age.isEmpty() ? NONE : new SteadyTime(there.run, there.micros - age.getAsLong());
    }
}
