package dev.hopmail.core.depot.state;

import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import org.jspecify.annotations.Nullable;

/** The timer that an operator's retry waits for, as it was before some other turn. */
record RetriedTimer(String name, long dueMicros) {
    static @Nullable RetriedTimer before(Resident agent, Input turn) {
        Input failed = agent.health.failed();
        // Only a retry leaves a failure with nothing counted against it.
        if (failed == null
                || failed.kind() != Input.Kind.TIMER
                || failed.equals(turn)
                || agent.health.attempts() + agent.health.strikes() > 0) {
            return null;
        }
        Action.SetTimer timer = agent.memory().timer(failed.key());
        return timer == null ? null : new RetriedTimer(failed.key(), timer.dueMicros());
    }

    /** If that turn cancelled the timer or set it again, the failed turn will never run, and the retry is over. */
    void after(Resident agent) {
        Action.SetTimer timer = agent.memory().timer(name);
        if (timer == null || timer.dueMicros() != dueMicros) {
            agent.retryOvertaken = true;
            agent.health = agent.health.resumed();
        }
    }
}
