package dev.hopmail.core.depot.state;

import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import org.jspecify.annotations.Nullable;

/** The timer that an operator's retry waits for, as it was before some other turn. */
record RetriedTimer(String name, long dueMicros) {
    static @Nullable RetriedTimer before(Resident agent, Input turn) {
        Input awaited = agent.health.awaited();
        if (awaited == null || awaited.kind() != Input.Kind.TIMER || awaited.equals(turn)) {
            return null;
        }
        Action.SetTimer timer = agent.memory().timer(awaited.key());
        return timer == null ? null : new RetriedTimer(awaited.key(), timer.dueMicros());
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
