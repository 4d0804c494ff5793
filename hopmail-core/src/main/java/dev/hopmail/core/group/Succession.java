package dev.hopmail.core.group;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses when a leader hands over: to a member that outclasses it, to one that hears clearly more hosts, or else back to
 * the preferred one once that is about as quick. See journal/slow-server.md.
 */
final class Succession {
    static final long INTERVAL_NANOS = 200_000_000;
    // In intervals. A restarted member needs a while to warm up, but a deaf leader is about to evict healthy hosts.
    private static final int DEAF_PATIENCE = 2;
    private static final int RETURN_PATIENCE = 50;

    // A backlog may be there because this server leads too much, so it puts a return off only for so long.
    private static final int BEHIND_PATIENCE = 150;
    private static final int SLOW_PATIENCE = 10;
    // A slow interval outweighs this many quick ones, so a server that is slow on and off counts as slow.
    private static final int SLOW_WEIGHT = 4;
    // Stalls this long have taken a second to show, and each further interval puts all its mail into the tail.
    private static final long GROSS_STALL_NANOS = 20_000_000;
    private static final int GROSS_WEIGHT = 4 * SLOW_WEIGHT;
    private static final long FIRST_REST_NANOS = 100_000_000_000L;
    private static final long LONGEST_REST_NANOS = 600_000_000_000L;
    private static final long REPORT_LIFE_NANOS = 3 * INTERVAL_NANOS;

    /** An {@code urgent} change cannot wait for a {@link Handover}. */
    record Choice(String member, boolean urgent) {}

    private record Report(GroupFrame.Hearing hearing, long at) {}

    private final Map<String, Report> reports = new TreeMap<>();
    private @Nullable String candidate;
    private @Nullable Report counted;
    private int streak;
    private int slowScore;
    /** Since it last took office, those in a row in which nobody outclassed it. Once there are enough, that stands. */
    private int soundReviews;

    private boolean hasLeft;
    private long leftAt;
    private long restNanos;
    private String whyLeft = "";

    void heard(String member, GroupFrame.Hearing hearing, long now) {
        reports.put(member, new Report(hearing, now));
    }

    /** Why it gave the lead up, while it may not have it again, or else empty. */
    String resting(long now) {
        return hasLeft && now - leftAt < restNanos ? whyLeft : "";
    }

    /**
     * Called once an interval. Gives those that should lead in this member's place, once some have long been quicker.
     *
     * @param typical null if its load may explain that
     */
    List<String> relief(List<String> members, Slowness own, @Nullable Slowness typical, int ownHosts, long now) {
        reports.values().removeIf(report -> now - report.at() > REPORT_LIFE_NANOS);
        List<String> quicker = members.stream()
                .filter(member -> {
                    GroupFrame.Hearing other = hearingOf(member);
                    return other != null
                            && hearsAboutAsMany(member, ownHosts)
                            && (outclasses(other, own) || (typical != null && typical.outclassedBy(other.typical())));
                })
                .toList();
        if (soundReviews < RETURN_PATIENCE) {
            soundReviews = quicker.isEmpty() ? soundReviews + 1 : 0;
        }
        boolean gross = stallsGrossly(own);
        List<String> rested = quicker.stream()
                .filter(member ->
                        Objects.requireNonNull(hearingOf(member)).resting().isEmpty())
                .toList();
        // Rests keep a load that starves any leader from going round. A leader that has borne its load is slowed by
        // something else.
        List<String> better = rested.isEmpty() && soundReviews == RETURN_PATIENCE
                ? quicker.stream()
                        .filter(member -> gross
                                || own.farBehind(Objects.requireNonNull(hearingOf(member))
                                        .strict()))
                        .toList()
                : rested;
        int weight = gross ? GROSS_WEIGHT : SLOW_WEIGHT;
        slowScore = Math.clamp(slowScore + (better.isEmpty() ? -1L : weight), 0, SLOW_PATIENCE * SLOW_WEIGHT);
        return slowScore == SLOW_PATIENCE * SLOW_WEIGHT ? better : List.of();
    }

    /** A member that hears clearly fewer hosts would only hand the lead back. */
    boolean hearsAboutAsMany(String member, int ownHosts) {
        GroupFrame.Hearing other = hearingOf(member);
        return other != null && ownHosts <= withMargin(other.hosts());
    }

    private boolean outclasses(GroupFrame.Hearing other, Slowness own) {
        return own.outclassedBy(evenDisk(other.strict(), own));
    }

    private boolean stallsGrossly(Slowness own) {
        return reports.values().stream()
                .anyMatch(other -> own.stallNanos()
                        >= GROSS_STALL_NANOS + 4 * other.hearing().strict().stallNanos());
    }

    private GroupFrame.@Nullable Hearing hearingOf(String member) {
        Report report = reports.get(member);
        return report == null ? null : report.hearing();
    }

    /** One quick disk among slow ones commits no sooner. A sync may have to wait for the one before it. */
    private Slowness evenDisk(Slowness other, Slowness own) {
        long[] disks = LongStream.concat(
                        LongStream.of(own.diskNanos()),
                        reports.values().stream()
                                .mapToLong(report -> report.hearing().strict().diskNanos()))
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
        return reports.entrySet().stream()
                .filter(other -> own.outclassedBy(
                        evenDisk(other.getValue().hearing().strict().besideHosts(), own)))
                .map(other -> explain(own, other.getKey()))
                .findFirst()
                .orElse("");
    }

    /** Why that member, which {@link #relief} has just given, is better. */
    String whyRelieved(Slowness own, Slowness typical, String better) {
        GroupFrame.Hearing other = hearingOf(better);
        return other == null || outclasses(other, own)
                ? explain(own, better)
                : typical.explain(other.typical(), better);
    }

    private String explain(Slowness own, String better) {
        GroupFrame.Hearing other = hearingOf(better);
        return other == null ? "" : own.explain(other.strict(), better);
    }

    /** A server may bear a follower's load and not a leader's, so each relapse triples the time until the next try. */
    void leftForSlowness(String why, long now) {
        boolean relapse = hasLeft && now - leftAt < restNanos + LONGEST_REST_NANOS;
        restNanos = relapse ? Math.clamp(3 * restNanos, FIRST_REST_NANOS, LONGEST_REST_NANOS) : 0;
        hasLeft = true;
        leftAt = now;
        whyLeft = why;
    }

    /** What was true of a follower says little of a leader. */
    void tookOffice() {
        slowScore = 0;
        soundReviews = 0;
        streak = 0;
    }

    /** Why that member is too slow to be given the lead, or empty. */
    String objectionTo(String member, Slowness own, Slowness typical, String ownName) {
        GroupFrame.Hearing other = hearingOf(member);
        if (other == null) {
            return "";
        } else if (!other.lenient().aboutAsQuickAs(evenDisk(own, own))) {
            return other.lenient().explain(own, ownName);
        } else if (!other.typical().aboutAsQuickAs(typical)) {
            return other.typical().explain(typical, ownName);
        }
        return other.resting().isEmpty() ? "" : "when it last led, " + other.resting();
    }

    private static int withMargin(int hosts) {
        return hosts + hosts / 4;
    }

    /**
     * Called once an interval while leading, after {@link #relief}. Gives the member to hand over to, or null.
     *
     * @param firstIsQuick whether there is no {@link #objectionTo} the first member
     */
    @Nullable
    Choice successor(
            List<String> members, int ownHosts, boolean firstIsQuick, boolean behind, Predicate<String> caughtUp) {
        String best = null;
        int patience = behind ? BEHIND_PATIENCE : RETURN_PATIENCE;
        int most = withMargin(ownHosts);
        for (String member : members) {
            GroupFrame.Hearing other = hearingOf(member);
            // A follower hears its hosts seldom, so it counts more than the leader only by those that still call for
            // one.
            int heard = other == null ? 0 : Math.min(other.hosts(), ownHosts + other.stranded());
            if (heard > most) {
                best = member;
                most = heard;
                patience = DEAF_PATIENCE;
            } else if (other != null && other.hosts() >= ownHosts && member.equals(members.getFirst())) {
                best = member;
            }
        }
        boolean urgent = patience == DEAF_PATIENCE;
        streak = best != null && best.equals(candidate) ? streak : 0;
        Report report = best == null ? null : reports.get(best);
        if (urgent && streak > 0 && Objects.equals(report, counted)) {
            // It may be from before a host died, so it counts only once.
            return null;
        }
        counted = report;
        streak = urgent || firstIsQuick ? Math.min(streak + 1, patience) : Math.max(0, streak - 2 * SLOW_WEIGHT);
        candidate = best;
        if (best == null || streak < patience || !(urgent || caughtUp.test(best))) {
            return null;
        }
        streak = 0;
        return new Choice(best, urgent);
    }
}
