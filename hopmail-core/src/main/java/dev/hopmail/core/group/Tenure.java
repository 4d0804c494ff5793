package dev.hopmail.core.group;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a member makes of the others' reports. The roster chooses leaders, by the order of a group's members in the map. A leader
 * departs from that order only for what cannot wait: it stalls grossly, or does not hear its hosts. See journal/placement.md.
 */
final class Tenure {
    static final long INTERVAL_NANOS = 200_000_000;
    // In intervals.
    private static final int SOUND_INTERVALS = 50;
    private static final int LEAST_TENURE = 10;
    /** With more of its time withheld, a new leader stalls for seconds. */
    private static final int ROBBED_PERCENT = 25;

    private static final int SLOW_SCORE = 40;
    // A slow interval outweighs this many quick ones, so a server that is slow on and off counts as slow.
    private static final int SLOW_WEIGHT = 4;
    private static final long FIRST_REST_NANOS = 100_000_000_000L;
    private static final long LONGEST_REST_NANOS = 600_000_000_000L;
    private static final long REPORT_LIFE_NANOS = 3 * INTERVAL_NANOS;

    /** For how many intervals a member must have been fit before a lead goes back to it. */
    enum Wait {
        /** From a server that has no room for it, to one that is as warm. */
        SHORT(5),
        /** A restarted member needs a while to warm up. */
        USUAL(50),
        /** A backlog may be there because this server leads too much, so it puts a return off only for so long. */
        BEHIND(150);

        private final int intervals;

        Wait(int intervals) {
            this.intervals = intervals;
        }
    }

    private record Report(GroupFrame.Hearing hearing, long at) {}

    private final BooleanSupplier large;
    private final Map<String, Report> reports = new TreeMap<>();
    /** By member, the intervals for which it has been fit to lead. */
    private final Map<String, Integer> fitFor = new TreeMap<>();
    /** Those that have been slow or silent, and have not been fit for the usual wait since. */
    private final Set<String> blemished = new TreeSet<>();

    private Map.@Nullable Entry<String, Report> outbid;
    private String lastFirst = "";
    /** The member that the roster has lately put first, until it leads or has been offered the lead. Or empty. */
    private String chosen = "";

    private int stolenPercent;
    private int slowScore;
    private int intervalsInOffice;
    /** Since it last took office, those in a row in which it did not stall. Once there are enough, that stands. */
    private int soundIntervals;

    private boolean hasLeft;
    private boolean ledSinceLeaving;
    private long leftAt;
    private long restNanos;
    private String whyLeft = "";

    Tenure(BooleanSupplier large) {
        this.large = large;
    }

    /** On a large cluster's busy network, sound lines differ by tens of milliseconds from one second to the next. */
    private int lineDiscount() {
        return large.getAsBoolean() ? 4 : 1;
    }

    void heard(String member, GroupFrame.Hearing hearing, long now) {
        reports.put(member, new Report(hearing, now));
    }

    /** Called once an interval. Gives those that should lead in this member's place, once it has long stalled grossly. */
    List<String> relief(List<String> members, Slowness own, int ownHosts, long now) {
        reports.values().removeIf(report -> now - report.at() > REPORT_LIFE_NANOS);
        List<String> quicker = members.stream()
                .filter(member -> hearsAboutAsMany(member, ownHosts)
                        && own.grosslyBehind(evenDisk(strict(member), own), lineDiscount()))
                .toList();
        if (soundIntervals < SOUND_INTERVALS) {
            soundIntervals = quicker.isEmpty() ? soundIntervals + 1 : 0;
        }
        List<String> rested = quicker.stream()
                .filter(member -> hearingOf(member).resting().isEmpty())
                .toList();
        // Rests keep a load that starves any leader from going round. One that has borne its load is slowed by
        // something else.
        List<String> better = rested.isEmpty() && soundIntervals == SOUND_INTERVALS ? quicker : rested;
        // Stalls have taken a second to show, and each further interval puts all its mail into the tail.
        boolean stalls = better.stream().anyMatch(member -> own.stallsGrosslyBeside(strict(member)));
        int weight = stalls ? 4 * SLOW_WEIGHT : SLOW_WEIGHT;
        // Lesser stalls count too, since gross ones begin as such. Alone they end nothing.
        boolean slow =
                !better.isEmpty() || reports.keySet().stream().anyMatch(member -> own.stallsBeside(strict(member)));
        slowScore = Math.clamp(slowScore + (slow ? weight : -1L), 0, SLOW_SCORE);
        return slowScore == SLOW_SCORE ? better : List.of();
    }

    /** Called at each tick. Says whether the roster has chosen that member, which has yet to get the lead. */
    boolean awaitsLead(String first, String self, @Nullable String leader, long now) {
        if (!first.equals(lastFirst)) {
            chosen = lastFirst.isEmpty() ? "" : first;
            if (lastFirst.equals(self) && (!hasLeft || slowScore > 0)) {
                // A spell counts the same whether the roster or this member notices it first.
                leftForSlowness("the roster found it slow", now);
            }
            lastFirst = first;
        }
        if (chosen.equals(leader)) {
            chosen = "";
        }
        return !chosen.isEmpty();
    }

    /** Takes the last interval's reading, which alone is too rough. */
    void withheld(int percent) {
        stolenPercent = (stolenPercent + percent) / 2;
    }

    int stolenPercent() {
        return stolenPercent;
    }

    /** Whether much of that member's time is withheld just now, and more than of this one's. An idle member shows no stalls for that. */
    boolean robbed(String member) {
        return reports.containsKey(member)
                && hearingOf(member).stolenPercent() > Math.max(ROBBED_PERCENT, stolenPercent);
    }

    /** Whether it has just reported, and is not {@link #robbed}. */
    boolean hasItsTime(String member) {
        return reports.containsKey(member) && !robbed(member);
    }

    boolean warmingUp(String member) {
        return !reports.containsKey(member) || hearingOf(member).warmingUp();
    }

    /** Called once an interval, after {@link #relief}. A follower counts too, so that as a new leader it knows its heirs. */
    void countFit(List<String> members, Slowness own, int ownHosts) {
        intervalsInOffice = Math.min(intervalsInOffice + 1, LEAST_TENURE);
        fitFor.keySet().stream().filter(member -> !reports.containsKey(member)).forEach(blemished::add);
        blemished.retainAll(members);
        fitFor.keySet().retainAll(reports.keySet());
        for (String member : reports.keySet()) {
            long step = fit(member, own, ownHosts) ? 1 : -2 * SLOW_WEIGHT;
            fitFor.put(member, Math.clamp(fitFor.getOrDefault(member, 0) + step, 0, Wait.BEHIND.intervals));
            if (fitFor.getOrDefault(member, 0) >= Wait.USUAL.intervals) {
                blemished.remove(member);
            } else if (!objectionTo(member, own, "").isEmpty()) {
                blemished.add(member);
            }
        }
    }

    private boolean fit(String member, Slowness own, int ownHosts) {
        return reports.containsKey(member)
                && hearingOf(member).hosts() >= ownHosts
                && objectionTo(member, own, "").isEmpty();
    }

    /** Whether this leader may give the lead to that member now. The roster's choice need not wait, unless it has a blemish. */
    boolean ready(String member, Slowness own, int ownHosts, Wait wait) {
        boolean waited = intervalsInOffice >= Math.min(LEAST_TENURE, wait.intervals)
                && fitFor.getOrDefault(member, 0) >= wait.intervals;
        return (waited || (member.equals(chosen) && !blemished.contains(member)))
                && fit(member, own, ownHosts)
                && !robbed(member);
    }

    /** If the handover fails, the next waits. */
    void offeredTo(String member) {
        fitFor.remove(member);
        chosen = member.equals(chosen) ? "" : chosen;
    }

    /** Why that member is too slow to be given the lead, or empty. */
    String objectionTo(String member, Slowness own, String ownName) {
        if (!reports.containsKey(member)) {
            return "";
        }
        GroupFrame.Hearing other = hearingOf(member);
        if (!other.lenient().nearlyAsQuickAs(evenDisk(own, own), lineDiscount())) {
            return other.lenient().explain(own, ownName);
        }
        return other.resting().isEmpty() ? "" : "when it last led, " + other.resting();
    }

    /** Called once an interval while leading. Gives a member that has twice said that it hears clearly more hosts, or null. */
    @Nullable
    String hearsMore(List<String> members, int ownHosts) {
        Map.Entry<String, Report> last = outbid;
        outbid = null;
        int most = withMargin(ownHosts);
        for (String member : members) {
            Report report = reports.get(member);
            GroupFrame.Hearing other = report == null ? null : report.hearing();
            // A follower hears its hosts seldom, so it counts more than the leader only by those that still call for
            // one.
            int heard = other == null ? 0 : Math.min(other.hosts(), ownHosts + other.stranded());
            if (report != null && heard > most) {
                outbid = Map.entry(member, report);
                most = heard;
            }
        }
        // A report may be from before a host died, so it counts only once.
        if (last == null || outbid == null || !last.getKey().equals(outbid.getKey()) || last.equals(outbid)) {
            return null;
        }
        outbid = null;
        return last.getKey();
    }

    /** A member that hears clearly fewer hosts would only hand the lead back. */
    boolean hearsAboutAsMany(String member, int ownHosts) {
        return reports.containsKey(member)
                && ownHosts <= withMargin(hearingOf(member).hosts());
    }

    private static int withMargin(int hosts) {
        return hosts + hosts / 4;
    }

    private GroupFrame.Hearing hearingOf(String member) {
        return Objects.requireNonNull(reports.get(member)).hearing();
    }

    Slowness strict(String member) {
        return hearingOf(member).strict();
    }

    /** One quick disk among slow ones commits no sooner. A sync may have to wait for the one before it. */
    private Slowness evenDisk(Slowness other, Slowness own) {
        long[] disks = LongStream.concat(
                        LongStream.of(own.diskNanos()),
                        reports.keySet().stream().map(this::strict).mapToLong(Slowness::diskNanos))
                .sorted()
                .toArray();
        return other.withDiskOfAtLeast(2 * disks[(disks.length - 1) / 2]);
    }

    /** The last entry that any other follower has lately said it has synced, or 0. */
    long othersSyncedIndex() {
        return reports.values().stream()
                .mapToLong(report -> report.hearing().syncedIndex())
                .max()
                .orElse(0);
    }

    /** Why some other follower outclasses this member, wherever their hosts are, or empty. */
    String weakness(Slowness own) {
        return reports.keySet().stream()
                .filter(other -> own.outclassedBy(evenDisk(strict(other), own)))
                .map(other -> own.explain(strict(other), other))
                .findFirst()
                .orElse("");
    }

    /** A server may bear a follower's load and not a leader's, so each relapse triples the time until the next try. */
    void leftForSlowness(String why, long now) {
        if (hasLeft && !ledSinceLeaving) {
            return;
        }
        ledSinceLeaving = false;
        boolean relapse = hasLeft && now - leftAt < restNanos + LONGEST_REST_NANOS;
        restNanos = relapse ? Math.clamp(3 * restNanos, FIRST_REST_NANOS, LONGEST_REST_NANOS) : 0;
        hasLeft = true;
        leftAt = now;
        whyLeft = why;
    }

    /** Why it gave the lead up, while it may not have it again, or else empty. */
    String resting(long now) {
        return hasLeft && now - leftAt < restNanos ? whyLeft : "";
    }

    /** What was true of a follower says little of a leader. */
    void tookOffice() {
        ledSinceLeaving = true;
        slowScore = 0;
        soundIntervals = 0;
        intervalsInOffice = 0;
        outbid = null;
    }
}
