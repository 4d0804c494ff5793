package dev.hopmail.core.uplink;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Which clocks judge an effect's deadline. Its depot's leader and its host both go by this. */
public final class Deadline {
    private Deadline() {}

    /**
     * The time to compare with the effect's deadline. It is never earlier than its turn's time plus its age, so a clock that is
     * set back gives it no more.
     *
     * @param within null if its deadline is an instant
     * @param ageMicros by monotonic clocks, or empty if they have stopped since it was recorded
     * @param hostMicros by its host's own wall clock
     * @param depotMicros by the wall clocks of most of its depot's servers
     */
    public static long nowMicros(
            Action.Act effect,
            Action.@Nullable Within within,
            OptionalLong ageMicros,
            long hostMicros,
            long depotMicros) {
        long byAge = effect.recordedMicros() + ageMicros.orElse(0);
        if (within == null) {
            // Nobody can tell a fast host from slow servers, and only a late command does harm.
            return Math.max(byAge, Math.max(hostMicros, depotMicros));
        }
        return ageMicros.isPresent() ? byAge : Math.max(byAge, depotMicros);
    }
}
