package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Invariant;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The hosts that {@link Rescue} must look at in each tick: all but those that are well. A host that is well stays so until the map
 * changes, or until an uplink closes or falls silent, so only then is every host looked at again.
 */
final class WatchedHosts {
    private final GroupContext<?> context;
    private final Uplinks uplinks;
    private final HostSessions hosts;
    private List<HostSession> watched = List.of();
    private long seenVersion = -1;
    private long seenLosses;
    private int seenSessions;

    WatchedHosts(GroupContext<?> context, Uplinks uplinks, HostSessions hosts) {
        this.context = context;
        this.uplinks = uplinks;
        this.hosts = hosts;
    }

    /** Gives them in the order of their sessions. Every other session is of a host of this district that can take agents. */
    List<HostSession> review() {
        if (changed()) {
            context.topology().district(context.group()).forEach(host -> hosts.session(host.name()));
            seenVersion = context.topology().map().version();
            seenLosses = uplinks.losses();
            seenSessions = hosts.sessions().size();
            watched = unwell(hosts.sessions());
        } else if (!watched.isEmpty()) {
            watched = unwell(watched);
        }
        return watched;
    }

    private boolean changed() {
        return seenVersion != context.topology().map().version()
                || seenLosses != uplinks.losses()
                || seenSessions != hosts.sessions().size();
    }

    private List<HostSession> unwell(Collection<HostSession> sessions) {
        return sessions.stream()
                .filter(session -> {
                    context.count(Counter.TICK_VISITS);
                    return !isWell(session);
                })
                .toList();
    }

    private boolean isWell(HostSession session) {
        ClusterMap.Host host = session.inMap();
        return host != null
                && host.depot() == context.group()
                && !host.draining()
                && !session.drainKnown
                && !session.shunned()
                && session.inSession()
                && session.uplink != null
                && session.uplink.isHeard()
                && !uplinks.mayFailWhileHeard()
                && !hosts.cededByNewerMap(session);
    }

    /** Checks that none is missed, by a pass over every host. */
    void audit() {
        Set<HostSession> known = Set.copyOf(watched);
        Invariant.check(
                changed() || hosts.sessions().stream().allMatch(session -> known.contains(session) || isWell(session)),
                "a host that is not well is watched");
    }
}
