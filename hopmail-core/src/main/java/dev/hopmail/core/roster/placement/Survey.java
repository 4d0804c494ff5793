package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.protocol.DistrictFrame.Work;
import dev.hopmail.core.roster.state.Balance;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * All that the {@link PlacementPlanner} goes by. Times are in nanoseconds, and an age is {@link #NEVER} if there was no such event.
 *
 * @param servers those that are up, with working disks
 * @param depots those whose leaders have reported
 * @param hostWork by host, the weight of its turns in a second
 * @param restingHosts those that have just moved
 * @param formed the groups that are known to have a log
 * @param refused by group, the servers that the rules of placement have lately kept out of it
 * @param settledAges by group, since its first member or its leader last changed
 * @param steadyNanos since a server last came or went, or the roster's leader took office
 */
public record Survey(
        Topology topology,
        Balance balance,
        Map<String, Server> servers,
        Map<Integer, Depot> depots,
        Map<String, Long> hostWork,
        Set<String> restingHosts,
        Set<Integer> formed,
        Map<Integer, Set<String>> refused,
        Map<Integer, Long> settledAges,
        long steadyNanos) {
    public static final long NEVER = Long.MAX_VALUE;
    public static final long UNMEASURED = -1;

    private static final long RESCUE_NANOS = 30_000_000_000L;

    /**
     * One server. Its delay is what its processor and line would add to a commit.
     *
     * @param delayNanos what two in three of the last few seconds reached. It is {@link #UNMEASURED} at first, and then 0 until there are enough
     * @param highNanos what almost half of them reached. Servers that turn slow together show it here first
     * @param peakNanos the worst of them
     * @param lastingNanos the median of the last minute
     * @param chronicNanos what three quarters of the last three minutes reached, or 0 in the first two
     * @param probeNanos what its processor has taken for a fixed piece of work in the last minute, or 0
     * @param stolenPercent how much of its processor time has been withheld in the last half minute
     * @param stolenNowPercent the same, for most of the last five seconds
     * @param stolenLatestPercent the same, in the last two
     * @param cold whether it has just started
     * @param parts the latest delay's, for people
     * @param abroadNanos its latest round trip to the nearest other region, or 0. A full line shows here at once
     * @param usualAbroadNanos the same, on most seconds of the last minute
     * @param resting whether it has lately been relieved of a lead for being slow, and may look quick only for that
     * @param overloaded whether its processor has lately failed to carry a depot
     * @param weakness why it stays behind as a follower, or lately did. Otherwise empty
     * @param behindIn the groups in which it is behind now
     * @param shunned whether it has lost a member for that in the last day
     */
    public record Server(
            long delayNanos,
            long highNanos,
            long peakNanos,
            long lastingNanos,
            long chronicNanos,
            long probeNanos,
            long stolenPercent,
            long stolenNowPercent,
            long stolenLatestPercent,
            boolean cold,
            String parts,
            long diskNanos,
            long abroadNanos,
            long usualAbroadNanos,
            List<Integer> leads,
            boolean resting,
            boolean overloaded,
            String weakness,
            Set<Integer> behindIn,
            boolean shunned) {
        long mostStolenPercent() {
            return Math.max(stolenPercent, Math.max(stolenNowPercent, stolenLatestPercent));
        }

        boolean lagging() {
            return !behindIn.isEmpty();
        }
    }

    /**
     * One depot.
     *
     * @param current false if its report is old, or from before its last change of hosts or leader
     * @param lateMillis how long its work waits
     * @param catchingUp whether that is long, and less than it has lately been
     * @param dark whether most of its hosts are missing
     * @param turns the weight of its hosts' turns in the second for which it was that busy
     * @param work in proportion to its hosts' over the last minute or so, or as it was before an outage
     * @param hotReports those in a row in which its leader was very busy
     * @param hotAge counted from its first report at the earliest
     * @param darkenedAge since a quarter of its hosts last went missing
     * @param outageAge since they were last missing
     * @param stuckAge since a host last failed to move there
     * @param overloadAge since its lead was last moved off a processor that could not carry it
     */
    public record Depot(
            boolean current,
            int busy,
            boolean behind,
            long lateMillis,
            boolean catchingUp,
            boolean dark,
            long turns,
            long work,
            int hotReports,
            long hotAge,
            long behindAge,
            long darkenedAge,
            long outageAge,
            long stuckAge,
            long overloadAge) {
        boolean hot() {
            return current && hotReports >= HostMoves.HOT_REPORTS;
        }
    }

    long work(String host) {
        return hostWork.getOrDefault(host, 0L);
    }

    boolean knows(int depot) {
        return depots.containsKey(depot) && depot(depot).current();
    }

    boolean behind(int depot) {
        return depots.containsKey(depot) && depot(depot).behind();
    }

    /** Whether its mail is late, or its leader has no time to spare, and that is not passing. */
    boolean late(int id) {
        boolean saturated = knows(id) && depot(id).hot() && depot(id).busy() >= HostMoves.SATURATED;
        return knows(id) && !catchingUp(id) && (saturated || depot(id).lateMillis() >= Work.LATE_MILLIS);
    }

    boolean catchingUp(int id) {
        return knows(id) && depot(id).catchingUp();
    }

    long settledAge(int group) {
        return settledAges.getOrDefault(group, NEVER);
    }

    /** The depots that take in a dark district's agents are busy for a while, and a move would add to that. */
    boolean rescuing() {
        return depots.values().stream().anyMatch(depot -> depot.darkenedAge() < RESCUE_NANOS);
    }

    /** Only for one that has reported. */
    Depot depot(int id) {
        return Objects.requireNonNull(depots.get(id));
    }
}
