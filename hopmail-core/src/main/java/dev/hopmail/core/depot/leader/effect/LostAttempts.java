package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;

/**
 * When an attempt that is in another agent's way is given up, because its host is down and its agent has not left. Waiting
 * could still bring its true outcome, but an unknown one is at least shown, and can be resolved.
 */
final class LostAttempts {
    // Until its deadline a retry may settle it, so its host gets time for a reboot.
    private static final long REBOOT_NANOS = 60_000_000_000L;

    private LostAttempts() {}

    static boolean isLost(Resident agent, boolean pastDeadline, Uplinks uplinks) {
        AgentSession stay = AgentSession.of(agent);
        HostSession host = stay.host;
        if (host == null || !host.down || stay.leaving || Fencing.mustWait(agent)) {
            return false;
        }
        Uplinks.Uplink uplink = uplinks.of(agent.host);
        long silentNanos = (uplink == null ? uplinks.ticks() : uplink.silentTicks()) * GroupContext.TICK_NANOS;
        return silentNanos >= (pastDeadline ? EffectDispatcher.AWAY_NANOS : REBOOT_NANOS);
    }
}
