package dev.hopmail.core.group;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Chooses when a leader hands over: to a member that hears clearly more hosts, or else back to the preferred one. */
final class Succession {
    static final long INTERVAL_NANOS = 200_000_000;
    // In intervals. A restarted member needs a while to warm up, but a deaf leader is about to evict healthy hosts.
    private static final int DEAF_PATIENCE = 2;
    private static final int RETURN_PATIENCE = 50;

    private record Report(int hosts, long at) {}

    private final Map<String, Report> reports = new TreeMap<>();
    private @Nullable String candidate;
    private int streak;

    void heard(String member, int hosts, long now) {
        reports.put(member, new Report(hosts, now));
    }

    /** Called once an interval while leading. Gives the member to hand over to, or null. */
    @Nullable
    String successor(List<String> members, int ownHosts, long now) {
        reports.values().removeIf(report -> now - report.at() > 3 * INTERVAL_NANOS);
        String best = null;
        int patience = RETURN_PATIENCE;
        int most = ownHosts + ownHosts / 4;
        for (String member : members) {
            Report report = reports.get(member);
            if (report != null && report.hosts() > most) {
                best = member;
                most = report.hosts();
                patience = DEAF_PATIENCE;
            } else if (report != null && report.hosts() >= ownHosts && member.equals(members.getFirst())) {
                best = member;
            }
        }
        streak = best != null && best.equals(candidate) ? streak + 1 : 1;
        candidate = best;
        if (streak < patience) {
            return null;
        }
        streak = 0;
        return best;
    }
}
