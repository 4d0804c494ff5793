package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.uplink.Action;

/**
 * The work that an agent brought to its host. Turns behind a hop are fenced, and so are its effects' outcomes. An agent
 * that always left at once would therefore finish none of it, so its next hop waits a little.
 */
public final class HopDelay {
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private long until;
    private long mailThrough;
    private long effectsThrough;
    private boolean askedOnArrival;

    /** Its host has just been sent it. */
    public void count(Resident agent, long now) {
        until = now + PATIENCE_NANOS;
        mailThrough = agent.mailbox.taken() + agent.mailbox.size();
        effectsThrough = agent.effects.recorded();
        askedOnArrival = false;
    }

    /** Any other turn that asks for a hop has itself made headway with the mail or the timers. */
    void askedOnArrival() {
        askedOnArrival = true;
    }

    boolean holdBack(Resident agent, long now) {
        if (!AgentSession.of(agent).loaded || now - until >= 0) {
            return false;
        }
        for (Effects.Pending effect : agent.effects.heads()) {
            if (effect.number() <= effectsThrough && !effect.unknown()) {
                return true;
            }
        }
        if (!askedOnArrival) {
            return false;
        }
        Action.SetTimer next = agent.memory.nextTimer();
        return (agent.mailbox.size() > 0 && agent.mailbox.taken() < mailThrough)
                || (next != null && next.dueMicros() <= agent.trail().getLast().micros());
    }
}
