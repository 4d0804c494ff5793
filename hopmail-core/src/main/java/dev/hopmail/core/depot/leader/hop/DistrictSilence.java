package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.group.GroupContext;
import java.util.List;

/**
 * Says whether most of a district's hosts are silent, and have yet to be declared down. An agent that came meanwhile would
 * probably stand still until it was rescued. See journal/silent-regions.md.
 */
final class DistrictSilence {
    /** A follower hears its hosts seldom. So for this long, a new leader trusts only those that have answered its welcome. */
    private static final int NEWCOMER_TICKS = 100;

    private final GroupContext<?> context;
    private final Uplinks uplinks;
    private long ticks;
    private boolean silent = true;

    DistrictSilence(GroupContext<?> context, Uplinks uplinks) {
        this.context = context;
        this.uplinks = uplinks;
    }

    /** {@code unwell} is as from {@link WatchedHosts#review}. */
    void tick(List<HostSession> unwell) {
        ticks++;
        int notDown = context.topology().district(context.group()).size();
        int unheard = 0;
        for (HostSession session : unwell) {
            ClusterMap.Host host = session.inMap();
            if (host != null && host.depot() == context.group()) {
                notDown -= session.shunned() ? 1 : 0;
                unheard += session.shunned() || isHeard(session) ? 0 : 1;
            }
        }
        silent = 2 * unheard > notDown;
    }

    private boolean isHeard(HostSession session) {
        Uplinks.Uplink uplink = uplinks.of(session.host);
        return uplink != null && uplink.isHeard() && (session.inSession() || ticks > NEWCOMER_TICKS);
    }

    boolean holds() {
        return silent;
    }
}
