package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Holders;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.uplink.Lease;

/** What must wait for a host's {@link Lease} to end, so that no command starts after its attempt has been given up. */
public final class Fencing {
    private Fencing() {}

    /** Whether the agent must be neither moved nor parked, since its host may yet start one of its commands. */
    public static boolean mustWait(Resident agent) {
        return agent.effects.size() > 0
                && agent.effects.headStream().anyMatch(effect -> releasing(agent, effect) || mayStart(agent, effect));
    }

    /** Whether the attempt may yet be started by another process than that one, which must then not be asked about it. */
    static boolean heldByAnother(Resident agent, Effects.Pending effect, long boot) {
        Holders.Holder holder = effect.attempts().holders().latest();
        return holder != null && holder.boot() != boot && mayStart(agent, effect);
    }

    private static boolean releasing(Resident agent, Effects.Pending effect) {
        return Progress.of(agent).phase(effect.number()) instanceof Phase.Releasing attempt && !attempt.read();
    }

    private static boolean mayStart(Resident agent, Effects.Pending effect) {
        AgentSession stay = AgentSession.of(agent);
        HostSession host = stay.host;
        Holders.Holder holder = effect.attempts().holders().latest();
        if (effect.act().read()
                || host == null
                || holder == null
                || !holder.host().equals(agent.host)) {
            return false;
        }
        return (host.inSession() && host.boot() == holder.boot())
                || host.leases.mayRun(
                        holder.boot(), stay.sinceNanos, effect.attempts().putOffBefore());
    }
}
