package dev.hopmail.core.roster.placement;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Districts;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The planner's remedies that move hosts between districts. See journal/moving-hosts.md. */
public final class HostMoves {
    /** In percent of the time. */
    static final int HOT = 75;

    static final int HOT_REPORTS = 3;
    /** After a start or an outage, agents take this long to be back where they belong. */
    static final long SETTLED_NANOS = MINUTES.toNanos(2);

    static final int SATURATED = 90;

    private static final int BUSY_ENOUGH = 40;
    // A saturated leader hides how much is asked of it, and mail costs more once it crosses districts.
    private static final int BUSY_ENOUGH_IF_SATURATED = 20;
    // A move stops a host's agents for a moment, which a smaller relief is not worth.
    private static final int LEAST_RELIEF_PERCENT = 10;
    private static final int MOST_HOSTS = 32;
    private static final int RETURNS_AT_ONCE = 4;
    // Each takes a pass over all hosts, and a hundred would keep the leader silent until it was deposed.
    private static final int FILLED_AT_ONCE = 12;
    /** Smaller districts cannot be shared out evenly. */
    private static final int LEAST_HOSTS_TO_MERGE = 3;
    // After an overload of the whole cluster, the first leader to recover is not given the backlog of the last.
    static final long RECOVERY_NANOS = SECONDS.toNanos(15);
    private static final long RETURN_NANOS = MINUTES.toNanos(10);

    /** Why hosts move. */
    public enum Cause {
        SHARE,
        HOT,
        TIDY
    }

    /** Each host's new depot. {@code filled} has the added depots that have their whole shares. */
    public record Batch(Map<Host, Integer> moves, Cause cause, String why, List<Integer> filled) {
        static final Batch NONE = new Batch(Map.of(), Cause.SHARE, "an added server takes its share", List.of());

        /** An added server takes its share once, so it need not wait for rounds. */
        boolean budgeted() {
            return cause != Cause.SHARE;
        }
    }

    private final Survey survey;
    private final Topology topology;
    private final Standings standings;

    HostMoves(Survey survey, Standings standings) {
        this.survey = survey;
        this.topology = survey.topology();
        this.standings = standings;
    }

    Batch fill() {
        List<Integer> ready = new ArrayList<>(survey.balance().filling);
        ready.removeIf(depot -> !takesHosts(depot));
        if (ready.isEmpty()) {
            return Batch.NONE;
        }
        Collections.shuffle(ready, new SplittableRandom(survey.steadyNanos()));
        HostShares shares = new HostShares(survey, this::movable);
        List<Integer> filled =
                ready.stream().limit(FILLED_AT_ONCE).filter(shares::step).toList();
        return new Batch(shares.moves(), Cause.SHARE, Batch.NONE.why(), filled);
    }

    /** A leader in another region adds to every message's time, so that is only for one that does not keep up. */
    Batch shed() {
        if (survey.rescuing()) {
            return Batch.NONE;
        }
        List<Integer> calm = topology.depots().stream().filter(this::calm).toList();
        for (int source : topology.depots()) {
            if (calm.isEmpty()
                    || !survey.knows(source)
                    || !survey.depot(source).hot()
                    || survey.catchingUp(source)
                    || standings.unsettled(source, first(source))) {
                continue;
            }
            Survey.Depot hot = survey.depot(source);
            boolean saturated = hot.behind() || hot.busy() >= SATURATED;
            int enough = saturated ? BUSY_ENOUGH_IF_SATURATED : BUSY_ENOUGH;
            List<Integer> near = calm.stream()
                    .filter(depot -> region(depot).equals(region(source)))
                    .toList();
            Map<Host, Integer> moves = relieve(source, near, enough);
            moves = moves.isEmpty() && saturated ? relieve(source, calm, enough) : moves;
            if (!moves.isEmpty()) {
                return new Batch(moves, Cause.HOT, "the leader was " + hot.busy() + "% busy", List.of());
            }
        }
        return Batch.NONE;
    }

    private Map<Host, Integer> relieve(int source, List<Integer> targets, int enough) {
        MovePlan plan = newPlan();
        long before = plan.total(source);
        double busyPerWork = (double) survey.depot(source).busy() / Math.max(1, before);
        Map<Integer, Double> busy = new HashMap<>();
        targets.forEach(target -> busy.put(target, (double) survey.depot(target).busy()));
        List<Host> heaviestFirst = topology.district(source).stream()
                .filter(this::rested)
                .sorted(Comparator.comparingLong(plan::weight).reversed())
                .toList();
        for (Host host : heaviestFirst) {
            // A quiet host would be disturbed for nothing.
            if (plan.moves().size() == MOST_HOSTS
                    || plan.total(source) * busyPerWork <= enough
                    || plan.weight(host) * 4 * topology.district(source).size() < before) {
                break;
            }
            double adds = plan.weight(host) * busyPerWork;
            targets.stream()
                    .filter(target -> busy.getOrDefault(target, 0.0) + adds < HOT)
                    .filter(target -> plan.mayJoin(host, target) && plan.evensOut(host, target))
                    .min(Comparator.comparingLong(plan::total))
                    .ifPresent(target -> {
                        plan.add(host, target);
                        busy.merge(target, adds, Double::sum);
                    });
        }
        return 100 * (before - plan.total(source)) >= LEAST_RELIEF_PERCENT * before ? plan.moves() : Map.of();
    }

    /** Gives shed hosts back, one for each lender so that the next is judged by what this one did. Or else makes headroom. */
    Batch tidy() {
        Map<Host, Integer> moves = new LinkedHashMap<>();
        survey.balance().lent.forEach((name, lender) -> {
            Host host = topology.host(name);
            if (host != null
                    && moves.size() < RETURNS_AT_ONCE
                    && !moves.containsValue(lender)
                    && canReturn(host, lender)) {
                moves.put(host, lender);
            }
        });
        return moves.isEmpty() ? makeHeadroom() : new Batch(moves, Cause.TIDY, "the load has passed", List.of());
    }

    /** Whether the depot that shed the host has long been well, and would still be with it. */
    private boolean canReturn(Host host, int lender) {
        if (!rested(host) || !takesHosts(lender) || survey.depot(lender).hotAge() < RETURN_NANOS) {
            return false;
        }
        MovePlan plan = newPlan();
        double adds =
                (double) survey.depot(host.depot()).busy() * plan.weight(host) / Math.max(1, plan.total(host.depot()));
        return survey.depot(lender).busy() + adds
                < (plan.weight(host) == 0 || plan.evensOut(host, lender) ? HOT : DistrictFrame.Work.CALM);
    }

    /** Empties one district at a time, in a region that has more of them than a new cluster would, so that its server is free. */
    private Batch makeHeadroom() {
        if (!standings.large
                || survey.steadyNanos() < SETTLED_NANOS
                || !topology.movingHosts().isEmpty()
                || !survey.balance().lent.isEmpty()) {
            return Batch.NONE;
        }
        List<Server> pool = topology.map().servers().stream()
                .filter(server -> topology.isForDepots(server.name()))
                .toList();
        Map<String, List<Integer>> byRegion = topology.depots().stream()
                .filter(depot -> !topology.district(depot).isEmpty())
                .collect(Collectors.groupingBy(this::region, TreeMap::new, Collectors.toList()));
        for (Map.Entry<String, List<Integer>> region : byRegion.entrySet()) {
            List<Integer> depots = region.getValue();
            int hosts = depots.stream().mapToInt(this::size).sum();
            int wanted = Districts.wanted(region.getKey(), hosts, pool);
            // More districts than servers were asked for.
            boolean excess = depots.size() > wanted && depots.size() <= Districts.serversIn(region.getKey(), pool);
            if (excess
                    && hosts >= LEAST_HOSTS_TO_MERGE * depots.size()
                    && depots.stream().allMatch(depot -> survey.knows(depot) && standings.measured(first(depot)))) {
                Map<Host, Integer> moves = emptyOne(depots);
                if (!moves.isEmpty()) {
                    String why = region.getKey() + " has " + depots.size() + " districts, and " + wanted
                            + " leave room to lead";
                    return new Batch(moves, Cause.TIDY, why, List.of());
                }
            }
        }
        return Batch.NONE;
    }

    /** The one that has begun to empty, or else that of the slowest server. Hosts go only where the leader stays calm. */
    private Map<Host, Integer> emptyOne(List<Integer> depots) {
        int usual = depots.stream().mapToInt(this::size).sum() / depots.size();
        int source = Collections.min(
                depots,
                Comparator.<Integer>comparingInt(depot -> Math.min(size(depot), usual * 9 / 10))
                        .thenComparingLong(
                                depot -> -standings.server(first(depot)).lastingNanos()));
        MovePlan plan = new MovePlan(topology, _ -> 1);
        for (Host host : topology.district(source).stream()
                .filter(this::movable)
                .limit(MOST_HOSTS)
                .toList()) {
            depots.stream()
                    .filter(target -> target != source && calm(target) && plan.total(target) < Layout.DISTRICT_HOSTS)
                    .filter(target -> survey.depot(target).busy() * (plan.total(target) + 1)
                            < (long) DistrictFrame.Work.CALM * size(target))
                    .filter(target -> plan.total(target) < 2L * usual && plan.mayJoin(host, target))
                    .min(Comparator.comparingLong(plan::total))
                    .ifPresent(target -> plan.add(host, target));
        }
        return plan.moves();
    }

    private boolean movable(Host host) {
        // A drained host would cease to be safe to switch off.
        return host.move() == null && !host.draining() && survey.knows(host.depot());
    }

    /** Only moves that follow the load could flap. */
    private boolean rested(Host host) {
        return movable(host) && !survey.restingHosts().contains(host.name());
    }

    private boolean takesHosts(int depot) {
        return survey.balance().on && survey.knows(depot) && survey.depot(depot).stuckAge() > RETURN_NANOS;
    }

    /** A district that has lost power looks calm until its agents are back. */
    private boolean calm(int depot) {
        return takesHosts(depot)
                && survey.depot(depot).outageAge() > SETTLED_NANOS
                && survey.depot(depot).behindAge() > RECOVERY_NANOS
                && survey.depot(depot).busy() < DistrictFrame.Work.CALM
                && !standings.slow(first(depot))
                && !standings.feeble(first(depot));
    }

    private String first(int depot) {
        return topology.members(depot).getFirst();
    }

    /** That of its hosts, though it may be led from another for a while. */
    private String region(int depot) {
        String led = topology.regionOf(depot);
        List<Host> hosts = topology.district(depot);
        return hosts.isEmpty() || hosts.getLast().region().equals(led)
                ? led
                : hosts.getFirst().region();
    }

    private int size(int depot) {
        return topology.district(depot).size();
    }

    private MovePlan newPlan() {
        return new MovePlan(topology, host -> survey.work(host.name()));
    }
}
