package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.effect.ArrivingHosts;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The new depot's part when a host changes district. It claims the host, and welcomes it once the old depot has let it go.
 * That answer raises this depot's cut number, so the numbers in a host's record of commands never fall.
 */
public final class JoiningHosts {
    private static final int REPEAT_TICKS = 20;
    // The longest that a host waits before it dials again, and a little.
    static final int DIAL_TICKS = 150;
    private static final int STUCK_TICKS = 400;
    private static final int OVERDUE_TICKS = 500;
    private static final int ALERT_TICKS = 1_000;

    private static final class Joiner {
        final long version;
        final long since;
        final int from;
        long repeatAt;
        long cededTick;
        DistrictFrame.Taken taken = DistrictFrame.Taken.none(0);
        boolean heard;
        boolean finished;
        String waitsFor = "its old depot does not answer";

        Joiner(ClusterMap.Host host, long since) {
            this.version = host.moveVersion();
            this.from = host.movingFrom();
            this.since = since;
        }
    }

    private final GroupContext<DepotRecord> context;
    private final Uplinks uplinks;
    private final HostSessions hosts;
    private final ArrivingHosts arriving;
    /** By host, its latest move to this district. */
    private final Map<String, Joiner> joiners = new HashMap<>();

    /** By depot, the last answer that brought any further. */
    private final Map<Integer, DistrictFrame.Taken> furthest = new HashMap<>();

    private long ticks;

    public JoiningHosts(
            GroupContext<DepotRecord> context, Uplinks uplinks, HostSessions hosts, ArrivingHosts arriving) {
        this.context = context;
        this.uplinks = uplinks;
        this.hosts = hosts;
        this.arriving = arriving;
    }

    public void tick() {
        ticks++;
        for (ClusterMap.Host host : context.topology().movingHosts()) {
            if (host.depot() == context.group()) {
                pursue(host);
            }
        }
    }

    private void pursue(ClusterMap.Host host) {
        Joiner joiner = joiners.compute(
                host.name(),
                (_, old) -> old != null && old.version == host.moveVersion() ? old : new Joiner(host, ticks));
        Uplinks.Uplink uplink = uplinks.of(host.name());
        boolean heard = uplink != null && uplink.isHeard();
        if (ticks < joiner.repeatAt && heard == joiner.heard) {
            return;
        }
        joiner.heard = heard;
        joiner.repeatAt = ticks + REPEAT_TICKS;
        if (joiner.finished) {
            context.tellRoster(new DistrictFrame.Moved(host.name(), joiner.version));
        } else {
            DistrictFrame.Taken taken = context.env().levels().has(Feature.BOUNDED_LISTS) ? taken(joiner) : null;
            context.send(joiner.from, new DistrictFrame.Claim(host.name(), joiner.version, heard, taken));
        }
    }

    private DistrictFrame.Taken taken(Joiner joiner) {
        DistrictFrame.Taken any = furthest.getOrDefault(joiner.from, joiner.taken);
        return new DistrictFrame.Taken(
                any.term(), any.shared(), any.term() == joiner.taken.term() ? joiner.taken.local() : 0);
    }

    /** Says whether this leader now has all the outcomes. A page may answer an earlier leader, and so leave some out. */
    private boolean take(Joiner joiner, DistrictFrame.Page page) {
        DistrictFrame.Taken from = page.from();
        DistrictFrame.Taken had = taken(joiner);
        if (from.term() > had.term()) {
            had = DistrictFrame.Taken.none(from.term());
        }
        if (from.term() < had.term() || from.shared() > had.shared() || from.local() > had.local()) {
            return false;
        }
        joiner.taken = new DistrictFrame.Taken(
                from.term(), Math.max(had.shared(), page.through()), Math.max(had.local(), page.through()));
        furthest.put(joiner.from, joiner.taken);
        if (!page.last()) {
            joiner.repeatAt = ticks;
        }
        return page.last();
    }

    /** That group's last leader has taken this depot's claims with it. */
    public void leaderChanged(int group) {
        for (ClusterMap.Host host : context.topology().movingHosts()) {
            Joiner joiner = joiners.get(host.name());
            if (joiner != null && host.movingFrom() == group) {
                joiner.repeatAt = ticks;
            }
        }
    }

    public void notYet(DistrictFrame.NotYet answer) {
        Joiner joiner = joiners.get(answer.host());
        if (joiner != null && joiner.version == answer.version()) {
            joiner.waitsFor = answer.why();
            if (!answer.queued() && ticks - joiner.since > STUCK_TICKS) {
                context.tellRoster(new DistrictFrame.Stuck(answer.host(), answer.version(), answer.why()));
            }
        }
    }

    public void ceded(DistrictFrame.Ceded answer) {
        Joiner joiner = joiners.get(answer.host());
        DistrictFrame.Page page = answer.page();
        if (joiner == null || joiner.version != answer.version() || (page != null && !take(joiner, page))) {
            return;
        }
        boolean allHere = arriving.expect(answer) && answer.emptied();
        HostSession session = hosts.session(answer.host());
        if (session.cededAt != joiner.version) {
            session.cededAt = joiner.version;
            joiner.cededTick = ticks;
            hosts.greet(session);
        }
        joiner.waitsFor = allHere ? "the roster has yet to record its end" : "some of its agents have yet to follow it";
        if (allHere) {
            // Once the move has ended, a later leader has only the log for the old depot's cut number.
            context.afterCommit(() -> {
                joiner.finished = true;
                joiner.repeatAt = ticks;
            });
        }
    }

    /** Whether the host's silence says nothing, since it has yet to be handed over or to find this depot. */
    boolean awaits(HostSession session) {
        Joiner joiner = joiners.isEmpty() || session.welcomed ? null : joiners.get(session.host);
        return joiner != null
                && (session.cededAt == joiner.version ? ticks - joiner.cededTick < DIAL_TICKS : session.moving());
    }

    /** Of a host that is awaited: that has taken so long that no more agents should be sent to it. */
    boolean overdue(HostSession session) {
        return ticks - Objects.requireNonNull(joiners.get(session.host)).since > OVERDUE_TICKS;
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        for (ClusterMap.Host host : context.topology().movingHosts()) {
            Joiner joiner = joiners.get(host.name());
            if (joiner != null && joiner.version == host.moveVersion() && ticks - joiner.since > ALERT_TICKS) {
                alerts.add(new DepotStatus.Alert(
                        "move-waits",
                        host.name(),
                        "its move from depot " + host.movingFrom() + " to depot " + host.depot() + " waits, since "
                                + joiner.waitsFor));
            }
        }
    }
}
