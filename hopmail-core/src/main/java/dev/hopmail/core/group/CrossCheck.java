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
 * <p>A home may also have forgotten names, so it creates nothing until the depots that it has ever heard from have answered.
 * One that has never started, as in a new cluster or district, holds up only the agents that are meant for it.
 */
final class CrossCheck {
    private static final long ASK_NANOS = 300_000_000;
    private static final long RECORD_NANOS = 1_000_000_000;
    private static final long OVERDUE_NANOS = 3_000_000_000L;

    private final GroupContext<?> context;
    private final Leaders leaders;
    private final ReplicatedLog log;
    private final Set<Integer> passed = new TreeSet<>();
    private final Set<Integer> unchecked = new TreeSet<>();
    private final Map<Integer, Long> askAt = new HashMap<>();
    private long ledSince;
    private long recordAt;

    CrossCheck(GroupContext<?> context, Leaders leaders, ReplicatedLog log) {
        this.context = context;
        this.leaders = leaders;
        this.log = log;
    }

    void lead() {
        passed.clear();
        passed.addAll(log.checks().passed());
        askAt.clear();
        ledSince = context.env().nanos();
        recordAt = ledSince + RECORD_NANOS;
        review();
    }

    /** Only while leading, as are the rest. */
    Set<Integer> unchecked() {
        return unchecked;
    }

    /** The depots for which all of a home's creations wait. */
    List<Integer> awaited() {
        return unchecked.isEmpty()
                ? List.of()
                : unchecked.stream().filter(log.checks().met()::contains).toList();
    }

    /** As {@link #awaited}, once they have had time to answer. */
    List<Integer> overdue() {
        return context.env().nanos() - ledSince > OVERDUE_NANOS ? awaited() : List.of();
    }

    /** Before any parcel is sent to that depot. */
    void meet(int depot) {
        Checks checks = log.checks();
        if (context.topology().homes().contains(context.group())
                && !checks.met().contains(depot)) {
            List<Integer> met =
                    Stream.concat(checks.met().stream(), Stream.of(depot)).toList();
            log.record(new Checks(checks.due(), checks.passed(), met));
        }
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
        if (unchecked.isEmpty()) {
            log.record(new Checks(false, List.of(), log.checks().met()));
        }
    }

    void tick() {
        if (unchecked.isEmpty()) {
            return;
        }
        long now = context.env().nanos();
        for (int depot : unchecked) {
            if (leaders.connected(depot) && now - askAt.getOrDefault(depot, now) >= 0) {
                askAt.put(depot, now + ASK_NANOS);
                leaders.ask(depot, 1, new GroupFrame.Check(log.landmark().boot()));
            }
        }
        if (now - recordAt >= 0 && passed.size() > log.checks().passed().size()) {
            recordAt = now + RECORD_NANOS;
            log.record(new Checks(true, List.copyOf(passed), log.checks().met()));
        }
    }

    /** Once {@link Witnesses} has found no fault with it. A map that went back too may lack a depot, so it must catch up first. */
    void answered(int depot, GroupFrame.Checked answer) {
        if (answer.boot() == log.landmark().boot()
                && answer.mapVersion() <= context.topology().map().version()
                && unchecked.contains(depot)) {
            passed.add(depot);
            review();
        }
    }
}
