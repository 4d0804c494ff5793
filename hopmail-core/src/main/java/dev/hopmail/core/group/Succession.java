package dev.hopmail.core.group;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses when a leader hands over: away from a slow server, to a member that hears clearly more hosts, or else back to
 * the preferred one once that is well.
 */
final class Succession {
    static final long INTERVAL_NANOS = 200_000_000;
    // In intervals. A restarted member needs a while to warm up, but a deaf leader is about to evict healthy hosts.
    private static final int DEAF_PATIENCE = 2;
    private static final int RETURN_PATIENCE = 50;

    // A backlog may be there because this server leads too much, so it puts a return off only for so long.
    private static final int BEHIND_PATIENCE = 150;
    private static final long FIRST_REST_NANOS = 20_000_000_000L;
    private static final long LONGEST_REST_NANOS = 600_000_000_000L;

    /** An {@code urgent} change cannot wait for a {@link Handover}. */
    record Choice(String member, boolean urgent) {}

    private record Report(int hosts, boolean well, long majorityNanos, long at) {}

    private final Map<String, Report> reports = new TreeMap<>();
    private @Nullable String candidate;
    private int streak;
    private boolean slow;
    private boolean delayed;
    private long majorityNanos;
    private boolean hasLeft;
    private long leftAt;
    private long restNanos;

    void heard(String member, GroupFrame.Hearing hearing, long now) {
        reports.put(member, new Report(hearing.hosts(), hearing.well(), hearing.majorityNanos(), now));
    }

    /** A member whose lines are {@code delayed}, even by load alone, would be no relief to another. */
    void setLines(boolean slow, boolean delayed, long majorityNanos) {
        this.majorityNanos = majorityNanos;
        this.slow = slow;
        this.delayed = delayed;
    }

    GroupFrame.Hearing hearing(int hosts, long now) {
        return new GroupFrame.Hearing(hosts, !delayed && (!hasLeft || now - leftAt >= restNanos), majorityNanos);
    }

    /** While this member is slow: those that are well, hear about as many hosts, and would commit much sooner. When every line grows longer, some only just count as slow and others only just do not. */
    List<String> relief(List<String> members, int ownHosts, long now) {
        forgetOldReports(now);
        return members.stream()
                .filter(member -> {
                    Report report = reports.get(member);
                    return slow
                            && report != null
                            && report.well()
                            && 2 * report.majorityNanos() < majorityNanos
                            && ownHosts <= withMargin(report.hosts());
                })
                .toList();
    }

    /** A line may bear a follower's load and not a leader's, so each relapse doubles the time until the next try. */
    void leftForSlowness(long now) {
        boolean relapse = hasLeft && now - leftAt < restNanos + LONGEST_REST_NANOS;
        restNanos = relapse ? Math.clamp(2 * restNanos, FIRST_REST_NANOS, LONGEST_REST_NANOS) : 0;
        hasLeft = true;
        leftAt = now;
    }

    private static int withMargin(int hosts) {
        return hosts + hosts / 4;
    }

    private void forgetOldReports(long now) {
        reports.values().removeIf(report -> now - report.at() > 3 * INTERVAL_NANOS);
    }

    /** Called once an interval while leading. Gives the member to hand over to, or null. */
    @Nullable
    Choice successor(List<String> members, int ownHosts, boolean behind, Predicate<String> caughtUp, long now) {
        forgetOldReports(now);
        String best = null;
        int patience = behind ? BEHIND_PATIENCE : RETURN_PATIENCE;
        int most = withMargin(ownHosts);
        for (String member : members) {
            Report report = reports.get(member);
            if (report != null && report.hosts() > most) {
                best = member;
                most = report.hosts();
                patience = DEAF_PATIENCE;
            } else if (report != null
                    && report.well()
                    && report.hosts() >= ownHosts
                    && member.equals(members.getFirst())) {
                best = member;
            }
        }
        streak = best != null && best.equals(candidate) ? streak + 1 : 1;
        candidate = best;
        boolean urgent = patience == DEAF_PATIENCE;
        if (best == null || streak < patience || !(urgent || caughtUp.test(best))) {
            return null;
        }
        streak = 0;
        return new Choice(best, urgent);
    }
}
