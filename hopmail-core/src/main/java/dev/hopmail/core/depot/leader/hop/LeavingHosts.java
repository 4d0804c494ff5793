package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.parcel.Outbound;
import dev.hopmail.core.parcel.Shipper;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The old depot's part when a host changes district. It serves the host until the new depot claims it, and then ends the
 * session and sends the agents after it. So it does with any agent that lands here for a host of another district, which is
 * why a new leader needs to know nothing of how far a move had got.
 */
public final class LeavingHosts {
    // A host's agents stand still until they have landed, so hosts take turns.
    private static final int AGENTS_AT_ONCE = 256;
    private static final String QUEUED = "the agents of other hosts go first";

    private static final int HANG_UP_TICKS = 300;
    // About four seconds of them.
    private static final int CUT_OFF_CLAIMS = 20;
    private static final int CUT_OFF_TICKS = 400;
    private static final int RESTART_TICKS = 30_000;
    /** A grant says no more than this, however much memory there is. */
    private static final long AMPLE_BYTES = 1 << 30;

    private enum Stage {
        SERVED,
        /** The host has been sent its farewell, and may not have had all that went before. */
        DISMISSED,
        /** Releases from before the farewell, and word that they were not sent, are on their way through the log. */
        COMMITTING,
        CEDED
    }

    private static final class Leaver {
        final long version;
        Stage stage = Stage.SERVED;
        DistrictFrame.@Nullable Claim claim;
        String waitsFor = "";
        long dismissedAt;

        /** How often its new depot has said that it does not hear the host, while this one did. */
        long unheardClaims;
        /** The number of the last parcel that can hold one of its agents, once they have all left. */
        @Nullable
        Long lastParcel;

        /** How many of its agents had yet to follow it at the last claim. */
        int left;

        boolean emptied;

        Leaver(long version) {
            this.version = version;
        }
    }

    private final GroupContext<DepotRecord> context;
    private final CededLists lists;
    private final Outbound outbound;
    private final Uplinks uplinks;
    private final HostSessions hosts;
    private final Departures departures;
    private final Shipper shipper;
    private final Evacuation followers;
    private final Map<HostSession, Leaver> leavers = new LinkedHashMap<>();
    private long ticks;
    private long reviewedVersion;
    private int reviewedSessions;

    public LeavingHosts(
            GroupContext<DepotRecord> context,
            DepotState state,
            Uplinks uplinks,
            HostSessions hosts,
            Departures departures,
            Shipper shipper) {
        this.context = context;
        this.lists = new CededLists(context, state);
        this.outbound = state.outbound;
        this.uplinks = uplinks;
        this.hosts = hosts;
        this.departures = departures;
        this.shipper = shipper;
        this.followers = new Evacuation(context, state, MovePace.RESCUE, (agent, _) -> canFollow(agent), this::follow);
    }

    public void claimed(int depot, DistrictFrame.Claim claim) {
        ClusterMap.Host host = context.topology().host(claim.host());
        if (host == null || host.movingFrom() != context.group() || host.moveVersion() != claim.version()) {
            return;
        }
        HostSession session = hosts.session(host.name());
        Leaver leaver = leaver(session, host);
        leaver.claim = claim;
        leaver.unheardClaims = claim.heard() ? 0 : leaver.unheardClaims + (isHeard(session) ? 1 : 0);
        advance(session, host, leaver);
        if (leaver.stage == Stage.CEDED) {
            tellCeded(host, leaver);
            // The room may have gone since it was counted, and those that are left have no host here.
            leaver.waitsFor = session.agents.size() == leaver.left ? whyLeftBehind(session, depot) : "";
            leaver.left = session.agents.size();
        }
        if (!leaver.waitsFor.isEmpty()) {
            context.send(
                    depot,
                    new DistrictFrame.NotYet(
                            host.name(), leaver.version, leaver.waitsFor, leaver.waitsFor.equals(QUEUED)));
        }
    }

    public void tick() {
        ticks++;
        List<HostSession> emptying = new ArrayList<>();
        long version = context.topology().map().version();
        // Only a new map or a new session can bring another leaver.
        boolean same = version == reviewedVersion && hosts.sessions().size() == reviewedSessions;
        reviewedVersion = version;
        reviewedSessions = hosts.sessions().size();
        for (HostSession session : same ? List.copyOf(leavers.keySet()) : hosts.sessions()) {
            context.count(Counter.TICK_VISITS);
            ClusterMap.Host host = context.topology().host(session.host);
            if (host == null || host.depot() == context.group()) {
                leavers.remove(session);
                continue;
            }
            Leaver leaver = leaver(session, host);
            advance(session, host, leaver);
            if (leaver.stage == Stage.CEDED && !session.agents.isEmpty()) {
                emptying.add(session);
            }
        }
        followers.tick(emptying);
    }

    public void stop() {
        followers.stop();
    }

    private Leaver leaver(HostSession session, ClusterMap.Host host) {
        return leavers.compute(
                session, (_, old) -> old != null && old.version == host.moveVersion() ? old : newLeaver(host));
    }

    /** A move that had long waited under another leader may have done so because the host was cut off. */
    private Leaver newLeaver(ClusterMap.Host host) {
        Leaver leaver = new Leaver(host.moveVersion());
        Uplinks.Uplink uplink = uplinks.of(host.name());
        if (uplink != null && uplink.ticksHeardDuring(leaver.version) > CUT_OFF_TICKS) {
            leaver.unheardClaims = CUT_OFF_CLAIMS + 1;
        }
        return leaver;
    }

    private void advance(HostSession session, ClusterMap.Host host, Leaver leaver) {
        if (leaver.stage == Stage.SERVED) {
            leaver.waitsFor = obstacle(session, host, leaver);
            session.keptBack = leaver.claim != null && !leaver.waitsFor.isEmpty() && !mayCall(host);
            if (leaver.waitsFor.isEmpty()) {
                hosts.dismiss(session);
                leaver.dismissedAt = ticks;
                leaver.stage = Stage.DISMISSED;
            }
        }
        Uplinks.Uplink uplink = session.uplink;
        if (leaver.stage == Stage.DISMISSED && (!isHeard(session) || ticks - leaver.dismissedAt > HANG_UP_TICKS)) {
            if (uplink != null) {
                uplinks.close(uplink);
            }
            leaver.stage = Stage.COMMITTING;
            context.propose(new DepotRecord.CedeHost(
                    host.name(), context.topology().map().version()));
            context.afterCommit(() -> {
                leaver.stage = Stage.CEDED;
                tellCeded(host, leaver);
            });
        }
        if (leaver.stage == Stage.CEDED && !leaver.emptied && allLanded(session, host.depot(), leaver)) {
            leaver.emptied = true;
            tellCeded(host, leaver);
        }
    }

    /** Why the host is better off here for now, or empty. */
    private String obstacle(HostSession session, ClusterMap.Host host, Leaver leaver) {
        DistrictFrame.Claim claim = leaver.claim;
        if (host.movingFrom() != context.group()) {
            return "";
        } else if (claim == null) {
            return "its new depot has not asked for it";
        } else if (!hosts.isYetToLeave(session, host)) {
            return "";
        } else if (!claim.heard() && (mayCall(host) || mayBeRestarting(host, leaver))) {
            return wasCutOff(host, leaver) ? DistrictFrame.Stuck.CUT_OFF : "it has yet to reach its new depot's leader";
        } else if (session.inSession() && isHeard(session) && standingStill(host.depot()) >= AGENTS_AT_ONCE) {
            return QUEUED;
        }
        return shortage(session.agents, host.depot());
    }

    /** Whether this member hears the host, or it has not had time to dial again. */
    private boolean mayCall(ClusterMap.Host host) {
        return silentTicks(host) < JoiningHosts.DIAL_TICKS;
    }

    /** Whether it could not reach its new depot while it ran, and so would have none if it were given up now. */
    private boolean mayBeRestarting(ClusterMap.Host host, Leaver leaver) {
        return wasCutOff(host, leaver) && silentTicks(host) < RESTART_TICKS;
    }

    /** A member that has never heard the host has only the map's word. */
    private static boolean wasCutOff(ClusterMap.Host host, Leaver leaver) {
        ClusterMap.Move move = host.move();
        return leaver.unheardClaims > CUT_OFF_CLAIMS || (move != null && move.cutOff());
    }

    private long silentTicks(ClusterMap.Host host) {
        Uplinks.Uplink uplink = uplinks.of(host.name());
        return uplink == null ? uplinks.ticks() : uplink.silentTicks();
    }

    private static boolean isHeard(HostSession session) {
        return session.uplink != null && session.uplink.isHeard();
    }

    private int standingStill(int target) {
        int agents = 0;
        for (Map.Entry<HostSession, Leaver> each : leavers.entrySet()) {
            ClusterMap.Host host = context.topology().host(each.getKey().host);
            if (each.getValue().stage != Stage.SERVED && host != null && host.depot() == target) {
                agents += each.getKey().agents.size();
            }
        }
        return agents;
    }

    /** They go one by one, so only an agent that does not fit alone is stuck. */
    private String whyLeftBehind(HostSession session, int target) {
        return session.agents.stream()
                .map(agent -> shortage(List.of(agent), target))
                .filter(why -> !why.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** What that depot lacks to take all those agents, or empty. */
    private String shortage(Iterable<Resident> agents, int target) {
        long heap = 0;
        long all = 0;
        for (Resident agent : agents) {
            heap += agent.parcelFootprint();
            all += agent.footprint();
        }
        Grant grant = context.grantFrom(target);
        if (heap > grant.largestParcel() && grant.largestParcel() < AMPLE_BYTES) {
            return "its new depot has no memory for its agents";
        }
        return all - heap > grant.largestBacklog() ? "its new depot has no disk for its agents' mail" : "";
    }

    private boolean allLanded(HostSession session, int target, Leaver leaver) {
        if (!session.agents.isEmpty()) {
            leaver.lastParcel = null;
            return false;
        }
        long last = Objects.requireNonNullElse(leaver.lastParcel, outbound.issuedTo(target));
        leaver.lastParcel = last;
        return outbound.parcels().stream()
                .noneMatch(
                        parcel -> parcel.id().group() == target && parcel.id().number() <= last);
    }

    private void tellCeded(ClusterMap.Host host, Leaver leaver) {
        if (leaver.claim != null) {
            lists.tell(host, leaver.claim, leaver.emptied);
        }
    }

    /** While the new depot is out of reach it stays, where an operator can still read it and move it. */
    private boolean canFollow(Resident agent) {
        ClusterMap.Host host = context.topology().host(agent.host);
        return host != null && host.depot() != context.group() && context.connected(host.depot());
    }

    private Destinations.@Nullable Move follow(Resident agent) {
        ClusterMap.Host host = Objects.requireNonNull(context.topology().host(agent.host));
        if (!departures.hasCredit(agent, host)) {
            return null;
        }
        departures.followHost(agent, host);
        return shipper.whenAllLanded(host.depot())::getAsBoolean;
    }
}
