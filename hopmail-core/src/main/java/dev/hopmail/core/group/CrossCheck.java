package dev.hopmail.core.group;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.Checks;
import dev.hopmail.core.log.ReplicatedLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * After a cold election, asks each depot for the last parcel that it took from this group. A group that went back would use
 * such a number again, and the depot would drop that agent as a repeat. The roll keeps who has answered, so an ordinary
 * failover asks nobody.
 *
 * <p>A home may also have forgotten names, so it creates nothing until the roster and every depot in its map have answered.
 * That includes a depot that it has never heard from, since the home may have gone back to before it did. A home that has
 * just been founded has forgotten nothing. It lists itself among the groups that have passed, and until its next cold election a
 * depot that has never started holds up only the agents that are meant for it.
 */
final class CrossCheck {
    private static final int LEVEL_OF_MEETINGS = 7;
    private static final long ASK_NANOS = 300_000_000;
    private static final long RECORD_NANOS = 1_000_000_000;
    private static final long OVERDUE_NANOS = 3_000_000_000L;

    private final GroupContext<?> context;
    private final Leaders leaders;
    private final ReplicatedLog log;
    private final Set<Integer> passed = new TreeSet<>();
    private final Set<Integer> unchecked = new TreeSet<>();
    private final Map<Integer, Long> askAt = new HashMap<>();
    // The depots that it has heard from, until the roster has said that it knows.
    private final Set<Integer> untold = new TreeSet<>();
    private boolean rosterAnswered;
    private long ledSince;
    private long recordAt;

    CrossCheck(GroupContext<?> context, Leaders leaders, ReplicatedLog log) {
        this.context = context;
        this.leaders = leaders;
        this.log = log;
    }

    void lead() {
        if (isHome() && log.foundedThisTerm()) {
            log.record(log.checks().withProgress(true, List.of(context.group())));
        }
        passed.clear();
        passed.addAll(log.checks().passed());
        askAt.clear();
        untold.addAll(log.checks().met());
        rosterAnswered = false;
        ledSince = context.env().nanos();
        recordAt = ledSince + RECORD_NANOS;
        review();
    }

    /** Only while leading, as are the rest. */
    Set<Integer> unchecked() {
        return unchecked;
    }

    /** The groups for which all of a home's creations wait. */
    List<Integer> awaited() {
        if (unchecked.isEmpty()) {
            return List.of();
        }
        boolean fresh = passed.contains(context.group());
        List<Integer> depots = unchecked.stream()
                .filter(group -> fresh ? hasMet(group) : group != ClusterMap.ROSTER)
                .toList();
        return depots.isEmpty() && unchecked.contains(ClusterMap.ROSTER) ? List.of(ClusterMap.ROSTER) : depots;
    }

    /** As {@link #awaited}, once they have had time to answer. */
    List<Integer> overdue() {
        return context.env().nanos() - ledSince > OVERDUE_NANOS ? awaited() : List.of();
    }

    /** Whether a parcel may be sent to that depot. */
    boolean allowsParcels(int depot) {
        return !isHome() || hasMet(depot);
    }

    private boolean hasMet(int depot) {
        return log.checks().met().contains(depot);
    }

    private boolean isHome() {
        return context.topology().homes().contains(context.group());
    }

    private boolean needsRoster() {
        return isHome() && context.env().levels().current() >= LEVEL_OF_MEETINGS;
    }

    /** That depot has a leader. */
    void meet(int depot) {
        if (!isHome() || hasMet(depot)) {
            return;
        }
        if (untold.add(depot)) {
            askAt.remove(ClusterMap.ROSTER);
        }
        if (!needsRoster()) {
            recordMet(List.of(depot));
        }
    }

    private void recordMet(List<Integer> depots) {
        Checks checks = log.checks();
        log.record(checks.withMet(
                Stream.concat(checks.met().stream(), depots.stream()).toList()));
    }

    /** Gives the depots that parcels may go to from now on. */
    List<Integer> answered(GroupFrame.Met answer) {
        List<Integer> news =
                answer.depots().stream().filter(depot -> !hasMet(depot)).toList();
        answer.depots().forEach(untold::remove);
        if (!news.isEmpty()) {
            recordMet(news);
        }
        if (isCurrent(answer.boot(), answer.mapVersion())) {
            rosterAnswered = true;
            pass(ClusterMap.ROSTER);
        }
        return news;
    }

    /** Also when the map has changed. */
    void review() {
        unchecked.clear();
        if (!log.checks().due()) {
            return;
        }
        for (ClusterMap.Group group : context.topology().map().groups()) {
            if (group.kind() == ClusterMap.Kind.DEPOT
                    && leaders.groups().contains(group.id())
                    && !passed.contains(group.id())) {
                unchecked.add(group.id());
            }
        }
        if (needsRoster() && !passed.contains(ClusterMap.ROSTER)) {
            unchecked.add(ClusterMap.ROSTER);
        }
        if (unchecked.isEmpty()) {
            log.record(log.checks().withProgress(false, List.of()));
        }
    }

    void tick() {
        // If the level rose during the checks, its answer may have come before it was awaited.
        boolean needsAnswer = !rosterAnswered || !untold.isEmpty() || unchecked.contains(ClusterMap.ROSTER);
        if (needsRoster() && needsAnswer && mayAsk(ClusterMap.ROSTER)) {
            context.tellRoster(new GroupFrame.Meeting(log.landmark().boot(), List.copyOf(untold)));
        }
        if (unchecked.isEmpty()) {
            return;
        }
        long now = context.env().nanos();
        for (int depot : unchecked) {
            if (leaders.connected(depot) && mayAsk(depot)) {
                leaders.ask(depot, 1, new GroupFrame.Check(log.landmark().boot()));
            }
        }
        if (now - recordAt >= 0 && passed.size() > log.checks().passed().size()) {
            recordAt = now + RECORD_NANOS;
            log.record(log.checks().withProgress(true, List.copyOf(passed)));
        }
    }

    private boolean mayAsk(int group) {
        long now = context.env().nanos();
        boolean due = now - askAt.getOrDefault(group, now) >= 0;
        if (due) {
            askAt.put(group, now + ASK_NANOS);
        }
        return due;
    }

    /** Once {@link Witnesses} has found no fault with it. */
    void answered(int depot, GroupFrame.Checked answer) {
        if (isCurrent(answer.boot(), answer.mapVersion())) {
            pass(depot);
        }
    }

    /** A map that went back too may lack a depot, so it must catch up first. */
    private boolean isCurrent(long boot, long mapVersion) {
        return boot == log.landmark().boot()
                && mapVersion <= context.topology().map().version();
    }

    private void pass(int group) {
        if (unchecked.contains(group)) {
            passed.add(group);
            review();
        }
    }
}
