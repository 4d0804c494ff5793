package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Each host's link to this member, and how long it has been silent. Followers keep them too, so that a new leader has
 * its hosts at once. Silence is counted in ticks, so a pause of this process is not blamed on the hosts.
 */
public final class Uplinks {
    private static final int HEARD_TICKS = (int) (2 * HostFrame.Beat.INTERVAL_NANOS / GroupContext.TICK_NANOS);
    private static final int BEAT_TICKS = (int) (HostFrame.Beat.INTERVAL_NANOS / GroupContext.TICK_NANOS);
    private static final int LONGEST_REST_TICKS = HostFrame.Beat.METERED_RESTING_BEATS * BEAT_TICKS;
    // On a thin line a large frame's parts are further apart than beats, and under a new leader it would begin again.
    private static final int PART_TICKS = 2 * HEARD_TICKS;
    private static final int LONGEST_SILENCE_TICKS = 1 << 20;
    // Each answer wakes the host. It gives a link up after seven unanswered beats, so one answer may still be lost.
    private static final int BEATS_PER_ANSWER = 3;
    // Several times the longest wait of a host that dials again.
    private static final int RIVAL_TICKS = 300;
    private static final int USUAL_ELECTION_TICKS = 70;
    // A follower answers only some beats, so a host may hang up on one that stands still for not much longer than this.
    private static final long STALL_NANOS = 1_000_000_000;
    // A dial that began during the stall may first have to time out.
    private static final int REDIAL_TICKS = 400;

    /** One host's link, kept after it has closed. */
    public final class Uplink {
        public final String host;
        public final Link link;
        public boolean open = true;
        /** The tick from which {@link #silentTicks} counts. */
        private long silentFrom = ticks;

        // How it stands in the running counts.
        private long heardThrough = LapsingCount.NEVER;
        private long strandedThrough = LapsingCount.NEVER;
        private int countedOpen;
        private int countedHolding;
        /** The longest silence that it has lately come back from. */
        public int longestSilence;

        public long clockOffsetMicros;
        /** The same for the time of its turns and timers. */
        public long turnOffsetMicros;

        public long certificateExpiry = Long.MAX_VALUE;

        public long timersHeldMicros;
        public long codeLateSeconds;
        public long bundle;
        private long eventsLost;
        private long spooling;
        private String unreachable = "";

        /** How many of its beats in a row have said that its clock is unchecked. */
        public long uncheckedBeats;
        /** The step that its turns follow, by its own word. */
        @Nullable
        Canary trying;

        /** It was closed for its certificate, which says nothing of the host. */
        public boolean expired;

        public final long boot;
        private long beats;
        /** The tick until which its host may still be dialling again, after a stall of this member. */
        private long excusedUntil;

        private boolean resting;
        /** The silence that its last beat announced. */
        private int restTicks;
        /** The tick of its last beat, or of the last answer that stood in for one. */
        private long beatAt;
        /** The tick at which part of a large frame last came. */
        private long partAt = Integer.MIN_VALUE;
        /** When another process was last refused under its name. */
        private long rivalTick = Integer.MIN_VALUE;
        /** It has been heard since, so the other is not merely its successor. */
        private boolean outlivedRival;

        /** The host's latest move, and the tick from which this link has known of it. */
        private long moveVersion;

        private long moveKnownAt;

        private Uplink(String host, Link link, long boot) {
            this.host = host;
            this.link = link;
            this.boot = boot;
        }

        /** Whether events wait in its host's spool. A full line may delay beats, so an open link will do. */
        public boolean isSpooling() {
            return open && spooling != 0;
        }

        /** Whether a follower should answer the beat just heard. */
        public boolean answerDue() {
            return restTicks > 0 || beats % BEATS_PER_ANSWER == 1;
        }

        /** Whether a leader's answer to the beat just heard could. A link's first is sent before any welcome. */
        public boolean mayRenewLease(HostFrame.Beat beat) {
            return beat.askedNanos() != 0 && beats > 1;
        }

        /** Since it was last heard, less the rest that it announced, or, once closed, since then. */
        public long silentTicks() {
            return ticks - silentFrom;
        }

        public boolean isHeard() {
            return open && silentTicks() <= HEARD_TICKS;
        }

        /** For how many ticks this member has heard the host while that move was under way. */
        public long ticksHeardDuring(long move) {
            return move == moveVersion ? beatAt - moveKnownAt : 0;
        }

        private void noteMove(ClusterMap.Host known, long tick) {
            if (moveVersion != known.moveVersion()) {
                moveVersion = known.moveVersion();
                moveKnownAt = tick;
            }
        }

        private void heard() {
            longestSilence = Math.clamp(silentTicks(), longestSilence, LONGEST_SILENCE_TICKS);
            long from = ticks + restTicks;
            if (from != silentFrom) {
                silentFrom = from;
                recount();
            }
        }

        /** Must follow each change to what it reads. */
        private void recount() {
            long through = open ? silentFrom + HEARD_TICKS : LapsingCount.NEVER;
            heardThrough = heardHosts.move(heardThrough, open ? Math.max(through, partAt + PART_TICKS) : through);
            strandedThrough = strandedHosts.move(strandedThrough, resting ? LapsingCount.NEVER : through);
            losses += open ? 0 : countedOpen;
            openHosts -= countedOpen;
            holdingHosts -= countedHolding;
            countedOpen = open ? 1 : 0;
            countedHolding = open && timersHeldMicros > 0 ? 1 : 0;
            openHosts += countedOpen;
            holdingHosts += countedHolding;
        }
    }

    private final GroupContext<DepotRecord> context;
    private final Map<String, Uplink> byHost = new LinkedHashMap<>();
    /** Kept while a host is away. */
    private final Map<String, HostClock> clocks = new HashMap<>();

    private final LapsingCount heardHosts = new LapsingCount(LONGEST_REST_TICKS + PART_TICKS);
    private final LapsingCount strandedHosts = new LapsingCount(LONGEST_REST_TICKS + HEARD_TICKS);
    private int openHosts;
    private int holdingHosts;
    private long losses;
    private long ticks;
    private long tickedAt;
    private long wakings;
    private long complaints;
    private long bundle;
    private @Nullable Canary canary;

    public Uplinks(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    /** Notes a frame. Null if its link is not a current one from a host that is of this district or is leaving it. */
    public @Nullable Uplink heard(Link link, Frame frame) {
        String name = link.peer().name();
        Uplink uplink = byHost.get(name);
        if (uplink == null || !uplink.link.equals(link)) {
            ClusterMap.Host host = context.topology().host(name);
            if (host == null
                    || (host.depot() != context.group() && host.movingFrom() != context.group())
                    || !(frame instanceof HostFrame.Beat first)) {
                if (frame instanceof HostFrame.Beat beat
                        && beat.version() < context.topology().map().version()) {
                    // It may have changed district while it was cut off.
                    sendDistrict(link);
                }
                link.close();
                return null;
            }
            if (uplink != null && uplink.boot != first.boot() && uplink.isHeard()) {
                // Two processes that took the session from each other would fence every turn.
                uplink.rivalTick = ticks;
                link.close();
                return null;
            }
            if (uplink != null) {
                close(uplink);
            }
            long excusedUntil = uplink == null ? 0 : uplink.excusedUntil;
            uplink = new Uplink(name, link, first.boot());
            uplink.excusedUntil = excusedUntil;
            uplink.noteMove(host, ticks);
            byHost.put(name, uplink);
        }
        if (frame instanceof HostFrame.Beat beat) {
            wakings += uplink.resting && !beat.resting() ? 1 : 0;
            uplink.resting = beat.resting() && !context.leading();
            uplink.restTicks = BEAT_TICKS * beatsLeftOut(beat);
            if (beat.quietBeats() > 0) {
                link.keepQuiet();
            }
        }
        uplink.heard();
        if (frame instanceof HostFrame.Beat beat) {
            uplink.beats++;
            uplink.beatAt = ticks;
            uplink.outlivedRival = ticks - uplink.rivalTick < RIVAL_TICKS;
            uplink.longestSilence = Math.max(0, uplink.longestSilence - 1 - uplink.restTicks / BEAT_TICKS);
            uplink.certificateExpiry = beat.certificateExpiry();
            uplink.timersHeldMicros = beat.timersHeldMicros();
            uplink.recount();
            uplink.codeLateSeconds = beat.codeLateSeconds();
            uplink.bundle = beat.bundle();
            if ((uplink.eventsLost == 0 && beat.eventsLost() > 0)
                    || (uplink.unreachable.isEmpty() && !beat.unreachable().isEmpty())) {
                complaints++;
            }
            uplink.eventsLost = beat.eventsLost();
            uplink.spooling = beat.spooling();
            uplink.unreachable = beat.unreachable();
            uplink.clockOffsetMicros = beat.micros() - context.env().micros();
            uplink.turnOffsetMicros = uplink.clockOffsetMicros + beat.correctionMicros();
            if (beat.check() == HostFrame.Beat.Check.PENDING) {
                // A new process takes turns as soon as it has checked its clock, before its next beat says so.
                clocks.remove(name);
                uplink.uncheckedBeats++;
            } else {
                uplink.uncheckedBeats = 0;
                clocks.put(name, HostClock.of(beat, context.env(), sharesMachine(name)));
            }
            if (beat.askedNanos() != 0 && !(context.leading() && uplink.mayRenewLease(beat))) {
                link.send(timeFor(uplink, beat.askedNanos(), 0));
            }
            if (context.topology().hasNewsFor(name, beat.version())) {
                sendDistrict(uplink.link);
            }
        } else if (ticks - uplink.beatAt > HEARD_TICKS) {
            // Its beats wait behind these frames in some buffer, and with no answer it would hang up.
            uplink.beatAt = ticks;
            link.send(DepotFrame.Pulse.FOLLOWING);
        }
        return uplink.open ? uplink : null;
    }

    /** A rest counts only if the host is right about whether this member leads. */
    private int beatsLeftOut(HostFrame.Beat beat) {
        if (beat.resting() == context.leading()) {
            return 0;
        }
        int most = beat.resting() ? HostFrame.Beat.METERED_RESTING_BEATS : HostFrame.Beat.METERED_BEATS;
        int usual = beat.resting() ? HostFrame.Beat.RESTING_BEATS - 1 : 0;
        return Math.clamp(beat.quietBeats(), usual, most - 1);
    }

    public DepotFrame.Time timeFor(Uplink uplink, long askedNanos, long holds) {
        return new DepotFrame.Time(askedNanos, context.env().micros(), sharesMachine(uplink.host), holds);
    }

    private boolean sharesMachine(String name) {
        ClusterMap.Host host = context.topology().host(name);
        ClusterMap.Server self = context.topology().server(context.server());
        return host != null && self != null && host.machine().equals(self.machine());
    }

    /** The time for that host's deadlines. It is 0 until the host has said what this member's clock is worth. */
    public long soundMicros(String host) {
        HostClock clock = clocks.get(host);
        return clock == null ? 0 : clock.soundMicros(context.env());
    }

    /** The time by that host's own wall clock. It is 0 until the host has said. */
    public long hostMicros(String host) {
        HostClock clock = clocks.get(host);
        return clock == null ? 0 : clock.hostMicros(context.env());
    }

    /** A host must hear of a deploy before it is sent an agent of a new type, so that cannot wait for its next beat. Nor should a move. */
    public void topologyChanged() {
        for (ClusterMap.Host host : context.topology().movingHosts()) {
            Uplink uplink = byHost.get(host.name());
            if (uplink != null && uplink.open) {
                uplink.noteMove(host, ticks);
                sendDistrict(uplink.link);
            }
        }
        ClusterMap map = context.topology().map();
        if (bundle != map.bundle() || !Objects.equals(canary, map.canary())) {
            bundle = map.bundle();
            canary = map.canary();
            sendDistricts();
        }
    }

    private void sendDistricts() {
        byHost.values().stream().filter(uplink -> uplink.open).forEach(uplink -> sendDistrict(uplink.link));
    }

    private void sendDistrict(Link link) {
        District district = context.topology().districtOf(link.peer().name());
        if (district != null) {
            link.send(new DepotFrame.Redistricted(district));
        }
    }

    public void close(Uplink uplink) {
        uplink.link.close();
        uplink.open = false;
        uplink.recount();
    }

    public void closed(Link link) {
        Uplink uplink = on(link);
        if (uplink != null) {
            uplink.open = false;
            uplink.expired = link.certificateEnding();
            uplink.silentFrom = ticks;
            uplink.recount();
        }
    }

    /** Part of a large frame is a sign of life too. */
    public void arriving(Link link) {
        Uplink uplink = on(link);
        if (uplink != null) {
            uplink.heard();
            uplink.partAt = ticks;
            uplink.recount();
        }
    }

    private @Nullable Uplink on(Link link) {
        Uplink uplink = byHost.get(link.peer().name());
        return uplink != null && uplink.link.equals(link) ? uplink : null;
    }

    /**
     * This member leads now. A live host stopped resting when the last leader fell silent, so silence counts from then. That leader
     * may have been silent only to its followers, though, so each host keeps time to answer its welcome.
     */
    public void endRests() {
        long leaderless = Math.min(context.leaderlessNanos() / GroupContext.TICK_NANOS, USUAL_ELECTION_TICKS);
        for (Uplink uplink : byHost.values()) {
            if (uplink.restTicks > 0 && uplink.open) {
                long silent = uplink.silentTicks();
                uplink.silentFrom = ticks - Math.clamp(leaderless, silent, silent + uplink.restTicks);
            }
            uplink.resting = false;
            uplink.restTicks = 0;
            uplink.recount();
        }
    }

    /** Takes the last leader's word for that host's silence, unless this member has heard it over a beat later than that leader did. */
    public void silentFor(String host, long silentTicks) {
        Uplink uplink = byHost.get(host);
        if (uplink != null && uplink.silentTicks() + uplink.restTicks >= silentTicks - BEAT_TICKS) {
            uplink.silentFrom = Math.min(uplink.silentFrom, ticks - silentTicks);
            uplink.restTicks = 0;
            uplink.recount();
        }
    }

    /** For a follower: how many of the hosts that it hears have no leader that answers. */
    public int stranded() {
        return strandedHosts.count();
    }

    /** Whether at least half of the hosts with open links hold their timers back. */
    public boolean halfHoldTimers() {
        return holdingHosts > 0 && 2 * holdingHosts >= openHosts;
    }

    /** For a leader: how often an uplink has stopped being {@linkplain Uplink#isHeard heard}, or has closed. */
    public long losses() {
        return losses;
    }

    /** Whether tuning gives a host less silence than it may have and still be {@linkplain Uplink#isHeard heard}. */
    public boolean mayFailWhileHeard() {
        return context.tuning().hostSilenceMillis() * 1_000_000L < HEARD_TICKS * GroupContext.TICK_NANOS;
    }

    /** How often a host has stopped resting. */
    public long wakings() {
        return wakings;
    }

    /** How often a host has begun to report lost events, or a device that is out of reach. */
    public long complaints() {
        return complaints;
    }

    public long ticks() {
        return ticks;
    }

    public void tick() {
        long now = context.env().nanos();
        boolean stalled = ticks > 0 && now - tickedAt > STALL_NANOS;
        tickedAt = now;
        if (stalled) {
            // Not one that was silent before, or a member that keeps stalling would never give a dead host up.
            byHost.values().stream()
                    .filter(uplink -> uplink.silentTicks() <= HEARD_TICKS)
                    .forEach(uplink -> uplink.excusedUntil = ticks + 1 + REDIAL_TICKS);
        }
        ticks++;
        heardHosts.tick();
        losses += strandedHosts.tick();
    }

    /** Checks the running counts, by a pass over every host. */
    public void audit() {
        int heard = 0;
        int stranded = 0;
        int open = 0;
        int holding = 0;
        for (Uplink uplink : byHost.values()) {
            heard += uplink.isHeard() || (uplink.open && ticks - uplink.partAt <= PART_TICKS) ? 1 : 0;
            stranded += uplink.isHeard() && !uplink.resting ? 1 : 0;
            open += uplink.open ? 1 : 0;
            holding += uplink.open && uplink.timersHeldMicros > 0 ? 1 : 0;
        }
        Invariant.check(
                heard == heardHosts.count() && stranded == stranded() && open == openHosts && holding == holdingHosts,
                "hosts are counted as they change");
    }

    /** Whether its host may only have hung up because this member stood still. */
    public boolean excuses(Uplink uplink) {
        return ticks < uplink.excusedUntil;
    }

    /** Null if this member has never heard that host. */
    public @Nullable Uplink of(String host) {
        return byHost.get(host);
    }

    public Collection<Uplink> all() {
        return byHost.values();
    }

    /** How many hosts it hears, or has lately had part of a large frame from. */
    public int heardLately() {
        if (context.mapLacksRevocation()) {
            // It would obey none of them, so another member should lead.
            return 0;
        }
        return heardHosts.count();
    }

    List<Uplink> heard() {
        return byHost.values().stream().filter(Uplink::isHeard).toList();
    }

    /** By host, the mask of the devices whose events wait in its spool. */
    public Map<String, Long> spools() {
        Map<String, Long> spools = new TreeMap<>();
        byHost.values().stream().filter(Uplink::isSpooling).forEach(uplink -> spools.put(uplink.host, uplink.spooling));
        return spools;
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        for (Uplink uplink : byHost.values()) {
            if (uplink.eventsLost > 0 && uplink.isHeard()) {
                alerts.add(new DepotStatus.Alert(
                        "spool-loses",
                        uplink.host,
                        "its spool is full or cannot be written, and has lost " + uplink.eventsLost
                                + " events; see its log"));
            }
            if (!uplink.unreachable.isEmpty() && uplink.isHeard()) {
                alerts.add(new DepotStatus.Alert(
                        "device-unreachable",
                        uplink.host,
                        "it has no connection to " + uplink.unreachable + "; see its log"));
            }
            if (uplink.outlivedRival && uplink.isHeard()) {
                alerts.add(new DepotStatus.Alert(
                        "duplicate-host",
                        uplink.host,
                        "a second process runs under this name, and is refused while the first is heard; stop one"));
            }
        }
    }
}
