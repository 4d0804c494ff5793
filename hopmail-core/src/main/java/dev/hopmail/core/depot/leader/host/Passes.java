package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Action;
import java.util.ArrayDeque;
import java.util.Objects;

/**
 * Lets due timers pass a message that waits for room, since one of them may be what frees it. The agent is loaded again, and is sent
 * no mail until they have fired.
 */
final class TimersFirst {
    /** Each pass costs a load of the agent. */
    private static final long GAP_NANOS = 10_000_000_000L;

    private static final long LONGEST_NANOS = 5_000_000_000L;

    private record Pass(Resident agent, AgentSession stay, long dueMicros, long endNanos) {}

    private final Env env;
    private final ArrayDeque<Pass> passes = new ArrayDeque<>();

    TimersFirst(Env env) {
        this.env = env;
    }

    /** Says whether it has begun a pass, for which the caller must load the agent. */
    boolean begin(Hold hold) {
        Resident agent = hold.agent();
        AgentSession stay = AgentSession.of(agent);
        if (hold.timer()
                || agent.attachment != 0
                || env.nanos() - stay.holds().heldAtNanos < GAP_NANOS
                || stay.timersHeld
                || agent.health.isPaused()
                || !hasTimerDue(agent, env.micros())) {
            return false;
        }
        stay.holds().timersFirst = true;
        passes.add(new Pass(agent, stay, env.micros(), env.nanos() + LONGEST_NANOS));
        return true;
    }

    private static boolean hasTimerDue(Resident agent, long micros) {
        Action.SetTimer timer = agent.memory().nextTimer();
        return timer != null && timer.dueMicros() <= micros;
    }

    void tick() {
        for (int left = passes.size(); left > 0; left--) {
            Pass pass = passes.remove();
            AgentSession stay = pass.stay();
            if (!stay.equals(pass.agent().session)) {
                continue;
            }
            if (env.nanos() - pass.endNanos() < 0
                    && !stay.timersWait()
                    && hasTimerDue(pass.agent(), pass.dueMicros())) {
                passes.add(pass);
            } else {
                stay.holds().timersFirst = false;
                if (stay.loaded) {
                    Deliveries.feed(Objects.requireNonNull(stay.host), pass.agent());
                }
            }
        }
    }
}
