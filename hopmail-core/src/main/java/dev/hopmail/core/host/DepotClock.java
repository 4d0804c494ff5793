package dev.hopmail.core.host;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The time of a host's turns and timers: its own wall clock, kept within a second of those of most of its depot's members.
 * Deadlines and timers travel with their agent, so a wrong clock would stretch them on every other host.
 */
final class DepotClock {
    static final long TOLERANCE_MICROS = 1_000_000;
    private static final long RENEWAL_NANOS = 10_000_000_000L;
    // Just ahead of the beat that each member would get anyway.
    private static final long METERED_RENEWAL_NANOS =
            (HostFrame.Beat.METERED_RESTING_BEATS - 1) * HostFrame.Beat.INTERVAL_NANOS;
    // By then the two machines' clocks may have drifted apart.
    private static final long STALE_NANOS = 600_000_000_000L;
    // A member that has missed two askings, which most others answered, may be off.
    private static final long WITNESS_NANOS = 2 * RENEWAL_NANOS + 2_000_000_000;
    // Time for a majority to answer, before one witness will do.
    private static final long PATIENCE_NANOS = 2_000_000_000;
    private static final long UNBOUNDED = Long.MAX_VALUE / 4;

    /**
     * How far a wall clock is ahead of this host's monotonic one, which no jump moves. A slow answer only widens it.
     *
     * @param nanos when it was learnt
     */
    private record Lead(long leastMicros, long mostMicros, long nanos) {
        boolean differsFrom(Lead other) {
            return leastMicros - other.mostMicros > TOLERANCE_MICROS
                    || other.leastMicros - mostMicros > TOLERANCE_MICROS;
        }
    }

    private final Env env;
    private final Runnable ask;
    private final Map<String, Lead> leads = new HashMap<>();
    private final Set<String> onThisMachine = new HashSet<>();
    private List<ClusterMap.Server> listed = List.of();
    /** After a failover, the site whose members alone are asked. */
    private String site = "";

    private List<String> members = List.of();

    /** The members share one clock, so there may be no other to ask. */
    private boolean oneMachine;

    private long askedNanos;
    private @Nullable Long forgotNanos;
    private long firstAnswerNanos;
    /** How far its own wall clock was ahead of the monotonic one when it last looked. */
    private long ownLeadMicros;

    /** Whether a majority has bounded its clock, and that still counts. */
    private boolean bounded;
    /** When the host changed district, for as long as it goes by what its old depot's members agreed. */
    private @Nullable Long carriedNanos;

    private volatile Lead agreed = new Lead(-UNBOUNDED, UNBOUNDED, 0);
    /** The most that any other machine's clock leads by, once a majority is known. */
    private volatile long furthestMicros = UNBOUNDED;

    /** {@code ask} soon asks every member for the time. */
    DepotClock(Env env, Runnable ask) {
        this.ask = ask;
        this.env = env;
        this.ownLeadMicros = ownLeadMicros();
    }

    /** From any thread. */
    long micros() {
        return corrected(env.micros());
    }

    /**
     * The time for deadlines. If even one member on another machine is as far ahead as the host's own clock, that may be
     * the right one. If the host's is behind most members', it is theirs, with a margin. From any thread.
     */
    long latestMicros() {
        long own = env.micros();
        long base = env.nanos() / 1_000;
        Lead lead = agreed;
        long behind = base + lead.leastMicros - own;
        // A question that waited in a stall allows a time that is seconds too late, so a small error gets a small
        // margin.
        return behind > 0
                ? base + Math.min(lead.mostMicros, lead.leastMicros + behind)
                : Math.max(within(lead, own), Math.min(own, base + furthestMicros + TOLERANCE_MICROS));
    }

    /** The servers' time, without the tolerance. It is the host's own if their answers allow that. From any thread. */
    long serversMicros() {
        return serversMicros(agreed, env.micros());
    }

    private long serversMicros(Lead lead, long own) {
        long base = env.nanos() / 1_000;
        return Math.clamp(own, base + lead.leastMicros, base + lead.mostMicros);
    }

    /** How far {@link #micros} is ahead of that. From any thread. */
    long aheadOfServersMicros() {
        long own = env.micros();
        return Math.clamp(own - serversMicros(agreed, own), -TOLERANCE_MICROS, TOLERANCE_MICROS);
    }

    HostFrame.Beat.Check check() {
        if (!settled()) {
            return HostFrame.Beat.Check.PENDING;
        }
        return furthestMicros == UNBOUNDED ? HostFrame.Beat.Check.NONE : HostFrame.Beat.Check.MAJORITY;
    }

    private long corrected(long own) {
        return within(agreed, own);
    }

    private long within(Lead lead, long own) {
        long base = env.nanos() / 1_000;
        return Math.clamp(own, base + lead.leastMicros - TOLERANCE_MICROS, base + lead.mostMicros + TOLERANCE_MICROS);
    }

    /** That of the member's last answer, or 0. */
    long roundTripMicros(String member) {
        Lead lead = leads.get(member);
        return lead == null ? 0 : lead.mostMicros - lead.leastMicros;
    }

    /** Of the members' last answers, or 0. It is the line's own, since they are seldom all busy at once. */
    long quickestRoundTripMicros() {
        return leads.keySet().stream().mapToLong(this::roundTripMicros).min().orElse(0);
    }

    /** What is added to the host's own clock. */
    long correctionMicros() {
        long own = env.micros();
        return corrected(own) - own;
    }

    /** Whether turns and attempts may run. A host that reaches only its leader works if their clocks agree. */
    boolean settled() {
        noticeLeap();
        if (bounded) {
            return true;
        }
        if (env.nanos() - firstAnswerNanos <= PATIENCE_NANOS) {
            return false;
        } else if (unmoved().filter(lead -> !matchesOwn(lead)).isPresent()) {
            return leads.size() > members.size() / 2;
        }
        boolean witnessed = leads.entrySet().stream().anyMatch(lead -> witnesses(lead.getKey(), lead.getValue()));
        if (witnessed) {
            dropBounds();
        }
        return witnessed;
    }

    /**
     * The latest answer of a member on another machine that still shows what a majority last agreed on. It proves that the
     * host has not slept, so the clocks that disagree with it have jumped, and only a new majority outweighs it.
     */
    private Optional<Lead> unmoved() {
        Lead last = agreed;
        return leads.entrySet().stream()
                .filter(each -> last.mostMicros != UNBOUNDED && !onThisMachine.contains(each.getKey()))
                .map(Map.Entry::getValue)
                .filter(lead -> !lead.differsFrom(last))
                .max(Comparator.comparingLong(Lead::nanos));
    }

    private long ownLeadMicros() {
        return env.micros() - env.nanos() / 1_000;
    }

    private void noticeLeap() {
        long before = ownLeadMicros;
        ownLeadMicros = ownLeadMicros();
        if (ownLeadMicros - before > TOLERANCE_MICROS) {
            forgotNanos = env.nanos() - 1;
            doubtLeadsUntil(env.nanos());
            ask.run();
        }
    }

    /**
     * A wall clock has jumped against the monotonic one, which may have stood still in a suspension. The bounds stay until the clock
     * is settled again, so that a clock which was only set ends no attempt that is under way.
     */
    private void doubtLeadsUntil(long nanos) {
        leads.values().removeIf(lead -> lead.nanos - nanos <= 0);
        bounded = false;
        firstAnswerNanos = env.nanos();
        carryOver();
    }

    private boolean witnesses(String member, Lead lead) {
        return (oneMachine || !onThisMachine.contains(member)) && matchesOwn(lead);
    }

    private boolean matchesOwn(Lead lead) {
        long own = env.micros();
        return within(lead, own) == own;
    }

    void setMembers(List<ClusterMap.Server> all) {
        listed = all;
        site = env.eras().failovers().history().alone();
        List<ClusterMap.Server> servers = Sites.serving(site, all);
        members = servers.stream().map(ClusterMap.Server::name).toList();
        oneMachine = servers.stream().map(ClusterMap.Server::machine).distinct().count() == 1;
        leads.keySet().retainAll(members);
        review();
    }

    /** Keeps its correction until most of another depot's members have answered. */
    void carryOver() {
        carriedNanos = env.nanos();
    }

    /** Goes by its own clock until the members have answered again. */
    void forget() {
        leads.clear();
        forgotNanos = env.nanos();
        ownLeadMicros = ownLeadMicros();
        dropBounds();
        carryOver();
    }

    private void dropBounds() {
        agreed = new Lead(-UNBOUNDED, UNBOUNDED, 0);
        furthestMicros = UNBOUNDED;
    }

    /** Called at each beat. Says whether the members should be asked for the time. */
    boolean wantsTime(boolean metered) {
        if (!site.equals(env.eras().failovers().history().alone())) {
            carryOver();
            setMembers(listed);
        }
        long now = env.nanos();
        if (leads.values().removeIf(lead -> now - lead.nanos > STALE_NANOS) || carriedNanos != null) {
            review();
        }
        // All clocks may have been set together, and then the correction must end at once.
        if (settled()
                && correctionMicros() == 0
                && now - askedNanos < (metered ? METERED_RENEWAL_NANOS : RENEWAL_NANOS)) {
            return false;
        }
        askedNanos = now;
        return true;
    }

    void heard(String member, DepotFrame.Time time) {
        noticeLeap();
        long now = env.nanos();
        boolean outdated = forgotNanos != null && time.askedNanos() - forgotNanos <= 0;
        if (members.contains(member) && !outdated && now - time.askedNanos() >= 0) {
            if (time.sameMachine()) {
                onThisMachine.add(member);
            }
            Lead lead = new Lead(time.micros() - now / 1_000, time.micros() - time.askedNanos() / 1_000, now);
            Lead earlier = leads.get(member);
            if (earlier != null && lead.differsFrom(earlier)) {
                doubtLeadsUntil(Math.max(time.askedNanos(), earlier.nanos));
            }
            if (leads.isEmpty()) {
                firstAnswerNanos = now;
            }
            leads.put(member, lead);
            review();
        }
    }

    /** Only a majority can show that the host's clock is wrong. Any two overlap, so the bounds cannot cross. */
    private void review() {
        int majority = members.size() / 2 + 1;
        boolean checked = isDecided(majority) && isBackedElsewhere(agreement(majority));
        Lead unmoved = checked || leads.size() < majority ? null : unmoved().orElse(null);
        if (unmoved != null) {
            // Or drift would part them in the end. A slow answer would widen the bounds.
            agreed = unmoved.mostMicros - unmoved.leastMicros < TOLERANCE_MICROS ? unmoved : agreed;
            return;
        } else if (!checked && carriedNanos != null && env.nanos() - carriedNanos < STALE_NANOS) {
            return;
        }
        carriedNanos = null;
        if (!checked) {
            dropBounds();
            bounded = false;
            return;
        }
        agreed = agreement(majority);
        long[] learnt = leads.values().stream().mapToLong(Lead::nanos).sorted().toArray();
        long witnessSince = learnt[learnt.length - majority] - WITNESS_NANOS;
        furthestMicros = leads.entrySet().stream()
                .filter(lead -> !onThisMachine.contains(lead.getKey()) && lead.getValue().nanos - witnessSince >= 0)
                .mapToLong(lead -> lead.getValue().mostMicros)
                .reduce(-UNBOUNDED, Math::max);
        bounded = true;
    }

    /** While members that have answered disagree, one that has not may side with either. */
    private boolean isDecided(int majority) {
        if (leads.size() < majority || leads.size() == members.size()) {
            return leads.size() >= majority;
        }
        return leads.values().stream().anyMatch(lead -> countShowing(lead.leastMicros) >= majority);
    }

    private long countShowing(long leadMicros) {
        return leads.values().stream()
                .filter(lead -> lead.leastMicros <= leadMicros && leadMicros <= lead.mostMicros + 2 * TOLERANCE_MICROS)
                .count();
    }

    private Lead agreement(int majority) {
        long[] least =
                leads.values().stream().mapToLong(Lead::leastMicros).sorted().toArray();
        long[] most =
                leads.values().stream().mapToLong(Lead::mostMicros).sorted().toArray();
        return new Lead(least[least.length - majority], most[majority - 1], 0);
    }

    /** A member on the host's machine has the host's clock, and so cannot bear it out against all the others that answer. */
    private boolean isBackedElsewhere(Lead agreement) {
        long lead = Math.clamp(ownLeadMicros(), agreement.leastMicros, agreement.mostMicros);
        List<Lead> others = leads.entrySet().stream()
                .filter(each -> !onThisMachine.contains(each.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        return others.isEmpty()
                || (others.stream().anyMatch(other -> lead >= other.leastMicros - TOLERANCE_MICROS)
                        && others.stream().anyMatch(other -> lead <= other.mostMicros + TOLERANCE_MICROS));
    }
}
