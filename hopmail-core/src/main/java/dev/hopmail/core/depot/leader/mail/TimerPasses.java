package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets timers fire now and then although their agent has too much mail for a name that does not exist, since one of them
 * may be what creates it. The waits double, so an agent that only adds to that mail adds little.
 */
final class TimerPasses {
    private static final long REVIEW_NANOS = 5_000_000_000L;
    private static final long FIRST_WAIT_MICROS = 10_000_000;

    private final Env env;
    private final Waitlists waitlists;
    /** How late each agent's timer must be for its next pass. */
    private Map<Resident, Long> waits = Map.of();

    private long reviewedAt;

    TimerPasses(Env env, Waitlists waitlists) {
        this.env = env;
        this.waitlists = waitlists;
        this.reviewedAt = env.nanos();
    }

    void tick(long now) {
        if (now - reviewedAt >= REVIEW_NANOS) {
            reviewedAt = now;
            Map<Resident, Long> next = new HashMap<>();
            waitlists.forEachAwaitingName(sender -> {
                if (AgentSession.of(sender).timersHeld) {
                    next.computeIfAbsent(sender, this::review);
                }
            });
            waits = next;
        }
    }

    private long review(Resident sender) {
        long wait = waits.getOrDefault(sender, FIRST_WAIT_MICROS);
        AgentSession stay = AgentSession.of(sender);
        Action.SetTimer timer = sender.memory().nextTimer();
        if (timer == null || env.micros() - timer.dueMicros() < wait || !stay.loaded || stay.hold() != null) {
            return wait;
        }
        HostSessions.tell(
                sender,
                new DepotFrame.PassTimers(sender.attachment, sender.memory().timerCount()));
        return 2 * wait;
    }
}
