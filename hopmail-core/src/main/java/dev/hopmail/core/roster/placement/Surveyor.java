package dev.hopmail.core.roster.placement;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.flow.Samples;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.state.Balance;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps what servers and leaders tell the roster's leader, and sums it up as a {@link Survey}. */
public final class Surveyor {
    private static final int LEAST_REPORTS = 3;
    private static final int LATEST_REPORTS = 5;
    private static final int RECENT_REPORTS = 9;
    private static final int LASTING_REPORTS = 60;
    private static final int CHRONIC_REPORTS = 180;
    private static final long FRESH_NANOS = SECONDS.toNanos(7);
    private static final long LAG_LIFE_NANOS = SECONDS.toNanos(5);
    private static final long HOST_REST_NANOS = MINUTES.toNanos(1);
    private static final long MEMORY_NANOS = MINUTES.toNanos(10);
    /** Shorter waits rise and fall by chance. */
    private static final long BACKLOG_MILLIS = 250;

    private static final List<Integer> REST_SECONDS = List.of(0, 100, 300, 600);
    /** The time of what has not happened. */
    private static final long NEVER = Long.MIN_VALUE;

    private static final class Server {
        final Samples recent = new Samples(RECENT_REPORTS);
        final Samples lasting = new Samples(LASTING_REPORTS);
        final Samples chronic = new Samples(CHRONIC_REPORTS);
        final Samples abroad = new Samples(LASTING_REPORTS);
        final Samples stolen = new Samples(LASTING_REPORTS / 2);
        final Samples stolenNow = new Samples(LATEST_REPORTS);
        final Samples probes = new Samples(LASTING_REPORTS);
        final Map<Integer, Long> laggedAt = new TreeMap<>();
        RosterFrame.Vitals vitals = new RosterFrame.Vitals(0, 0, 0, 0, 0, 0, false, List.of());
        int stolenLatest;
        int reports;
        String weakness = "";
        long heardAt = NEVER;
    }

    private final class Depot {
        final Samples lateness = new Samples(3);
        DistrictFrame.Work report = new DistrictFrame.Work(0, false, Map.of(), 0);
        long turns;
        long work;
        boolean dark;
        int hotReports;
        int shortReports;
        /** The reports still to come that do not show its last change. */
        int outdated;

        long heardAt;
        long hotAt = env.nanos();
        String leader = "";
        long behindAt = NEVER;
        long darkenedAt = NEVER;
        long outageAt = NEVER;
        long stuckAt = NEVER;
        long overloadAt = NEVER;
    }

    private final Env env;
    private final Map<String, Server> servers = new TreeMap<>();
    private final Map<Integer, Depot> depots = new TreeMap<>();
    private final Map<String, Long> hostWork = new HashMap<>();
    private final Map<String, Long> movedAt = new HashMap<>();
    private final Map<Integer, Set<String>> refused = new HashMap<>();
    // By group, its first member if that can lead, its leader, and since when.
    private final Map<Integer, List<String>> leads = new HashMap<>();
    private final Map<Integer, Long> settledAt = new HashMap<>();
    /** Whether a report since the last survey may call for a move at once. */
    boolean alarmed;

    private long refusedAt;
    private Set<String> lastUp = Set.of();
    private long steadySince;

    Surveyor(Env env) {
        this.env = env;
    }

    public void heard(String name, RosterFrame.Vitals vitals) {
        Server server = server(name);
        if (age(server.heardAt) > FRESH_NANOS) {
            server.reports = 0;
            List.of(server.lasting, server.chronic, server.abroad, server.stolen, server.stolenNow, server.probes)
                    .forEach(Samples::clear);
        }
        long delay = vitals.stallNanos() + vitals.lineNanos();
        server.recent.add(delay);
        server.lasting.add(delay);
        server.chronic.add(delay);
        server.stolen.add(vitals.stolenPercent());
        server.stolenNow.add(vitals.stolenPercent());
        server.stolenLatest = (vitals.stolenPercent() + server.vitals.stolenPercent()) / 2;
        alarmed |= vitals.stolenPercent() > Standings.MUCH_STOLEN
                && !vitals.leads().isEmpty();
        server.abroad.add(vitals.abroadNanos());
        if (vitals.probeNanos() > 0) {
            server.probes.add(vitals.probeNanos());
        }
        server.reports = Math.min(server.reports + 1, CHRONIC_REPORTS);
        server.vitals = vitals;
        server.heardAt = env.nanos();
    }

    public void lags(String name, int group, String why) {
        server(name).weakness = why;
        server(name).laggedAt.put(group, env.nanos());
    }

    public void heard(int id, String leader, DistrictFrame.Work report, int districtSize) {
        Depot depot = depot(id);
        long now = env.nanos();
        depot.dark = leader.equals(depot.leader) ? 2 * report.hosts().size() < districtSize : depot.dark;
        depot.leader = leader;
        depot.report = report;
        depot.lateness.add(report.lateMillis());
        alarmed |= report.lateMillis() >= DistrictFrame.Work.LATE_MILLIS;
        depot.turns =
                report.hosts().values().stream().mapToLong(Long::longValue).sum();
        depot.heardAt = now;
        depot.behindAt = report.behind() ? now : depot.behindAt;
        depot.hotReports = report.busy() >= HostMoves.HOT ? depot.hotReports + 1 : 0;
        depot.hotAt = depot.hotReports >= HostMoves.HOT_REPORTS ? now : depot.hotAt;
        // A leader's first report has no hosts, and moving ones are left out.
        boolean whole = 4 * report.hosts().size() >= 3 * districtSize;
        depot.shortReports = whole || depot.outdated > 0 ? 0 : depot.shortReports + 1;
        depot.darkenedAt = depot.shortReports == 2 ? now : depot.darkenedAt;
        depot.outageAt = depot.shortReports > 2 ? now : depot.outageAt;
        depot.outdated = Math.max(0, depot.outdated - 1);
        long work = 0;
        for (Map.Entry<String, Long> host : report.hosts().entrySet()) {
            work += 8 * hostWork.merge(host.getKey(), host.getValue(), (old, latest) -> (old + latest) / 2);
        }
        long smoothed = (7 * depot.work + work) / 8;
        depot.work = age(depot.outageAt) > HostMoves.SETTLED_NANOS && whole ? smoothed : Math.max(smoothed, depot.work);
    }

    void hostMoves(String host, int from, int to) {
        movedAt.put(host, env.nanos());
        changing(from);
        changing(to);
    }

    /** It is left alone until it has reported on a whole second since. */
    void changing(int id) {
        Depot depot = depots.get(id);
        if (depot != null) {
            depot.outdated = 2;
            depot.hotReports = 0;
        }
    }

    void stuck(int id) {
        depot(id).stuckAt = env.nanos();
    }

    void refused(int group, List<String> newcomers) {
        refused.computeIfAbsent(group, _ -> new HashSet<>()).addAll(newcomers);
        refusedAt = env.nanos();
    }

    /** One spell of slowness may take a few rounds to relieve. */
    RosterRecord.Relieved relieved(Balance balance, PlacementPlanner.Step step) {
        if (step.blame() == PlacementPlanner.Blame.OVERLOADED) {
            depot(step.next().id()).overloadAt = env.nanos();
        }
        RosterRecord.Relieved last = balance.relieved.get(step.from());
        long age = age(last);
        int relapses = last == null || age > 2 * MEMORY_NANOS ? 0 : last.relapses() + (age > 2 * FRESH_NANOS ? 1 : 0);
        // A second lead that it loses does not shorten its rest.
        boolean overloaded = step.blame() == PlacementPlanner.Blame.OVERLOADED || overloaded(last);
        return new RosterRecord.Relieved(step.from(), env.micros(), relapses, overloaded);
    }

    /** A small cluster has no server to spare, so there the first rest is waived. */
    private static long restNanos(RosterRecord.Relieved relief, RosterState state) {
        int spells = relief.relapses() + (Layout.leavesHeadroom(state.topology().serversWithDepots()) ? 1 : 0);
        return SECONDS.toNanos(REST_SECONDS.get(Math.min(spells, REST_SECONDS.size() - 1)));
    }

    /** A processor that could not carry a depot will not soon be faster. */
    private boolean overloaded(RosterRecord.@Nullable Relieved relief) {
        return relief != null && relief.overloaded() && age(relief) < 2 * MEMORY_NANOS;
    }

    /** Another leader's clock may have been far ahead. */
    private long age(RosterRecord.@Nullable Relieved relief) {
        return relief == null ? Survey.NEVER : MICROSECONDS.toNanos(Math.abs(env.micros() - relief.micros()));
    }

    Survey survey(RosterState state, Set<String> up, Set<Integer> formed) {
        steadySince = up.equals(lastUp) ? steadySince : env.nanos();
        lastUp = up;
        alarmed = false;
        movedAt.values().removeIf(at -> age(at) > HOST_REST_NANOS);
        refused.values().removeIf(_ -> age(refusedAt) > MEMORY_NANOS);
        Map<String, Survey.Server> surveyed = new TreeMap<>();
        up.stream()
                .filter(name -> state.topology().server(name) != null)
                .forEach(name -> surveyed.put(name, sumUp(name, state)));
        Map<Integer, Survey.Depot> districts = new TreeMap<>();
        depots.forEach((id, depot) -> districts.put(id, sumUp(depot)));
        return new Survey(
                state.topology(),
                state.balance,
                surveyed,
                districts,
                hostWork,
                movedAt.keySet(),
                formed,
                refused,
                settledAges(state, surveyed),
                age(steadySince));
    }

    private Map<Integer, Long> settledAges(RosterState state, Map<String, Survey.Server> surveyed) {
        Map<Integer, String> leaders = new HashMap<>();
        surveyed.forEach((name, server) -> server.leads().forEach(group -> leaders.put(group, name)));
        Map<Integer, Long> ages = new HashMap<>();
        for (ClusterMap.Group group : state.map().groups()) {
            String first = group.members().getFirst();
            boolean able = surveyed.containsKey(first) && !group.joining().contains(first);
            List<String> lead = List.of(able ? first : "", leaders.getOrDefault(group.id(), first));
            if (!lead.equals(leads.put(group.id(), lead))) {
                settledAt.put(group.id(), env.nanos());
            }
            ages.put(group.id(), age(settledAt.getOrDefault(group.id(), NEVER)));
        }
        return ages;
    }

    private Survey.Server sumUp(String name, RosterState state) {
        Server server = server(name);
        RosterRecord.Relieved relief = state.balance.relieved.get(name);
        long sinceWeakMove = state.nanosSinceWeak(name, env.micros());
        server.laggedAt.values().removeIf(at -> age(at) > LAG_LIFE_NANOS);
        boolean fresh = age(server.heardAt) <= FRESH_NANOS;
        RosterFrame.Vitals vitals = server.vitals;
        long delay = server.reports >= RECENT_REPORTS ? server.recent.quantile(0.375) : 0;
        return new Survey.Server(
                fresh && server.reports >= LEAST_REPORTS ? delay : Survey.UNMEASURED,
                server.recent.quantile(0.625),
                server.recent.quantile(1),
                server.lasting.quantile(0.5),
                3 * server.reports >= 2 * CHRONIC_REPORTS ? server.chronic.quantile(0.25) : 0,
                server.reports >= RECENT_REPORTS ? server.probes.quantile(0.5) : 0,
                server.stolen.quantile(0.5),
                server.stolenNow.quantile(0.5),
                server.stolenLatest,
                fresh && vitals.cold(),
                "processor " + Standings.millis(vitals.stallNanos()) + ", line " + Standings.millis(vitals.lineNanos()),
                vitals.diskNanos(),
                vitals.abroadNanos(),
                server.abroad.quantile(0.375),
                fresh ? vitals.leads() : List.of(),
                relief != null && age(relief) < restNanos(relief, state),
                overloaded(relief),
                // The first moves end its reports, perhaps before all its groups could spare a vote.
                !server.laggedAt.isEmpty() || sinceWeakMove < MEMORY_NANOS ? server.weakness : "",
                Set.copyOf(server.laggedAt.keySet()),
                state.shuns(name, env.micros()));
    }

    private Survey.Depot sumUp(Depot depot) {
        long late = depot.report.lateMillis();
        return new Survey.Depot(
                depot.outdated == 0 && age(depot.heardAt) < FRESH_NANOS,
                depot.report.busy(),
                depot.report.behind(),
                // Before level 9 a leader says only that it is behind.
                late == 0 && depot.report.behind() ? 1_000 : late,
                late >= BACKLOG_MILLIS && late < depot.lateness.quantile(0.5),
                depot.dark,
                depot.turns,
                depot.work,
                depot.hotReports,
                age(depot.hotAt),
                age(depot.behindAt),
                age(depot.darkenedAt),
                age(depot.outageAt),
                age(depot.stuckAt),
                age(depot.overloadAt));
    }

    private Depot depot(int id) {
        return depots.computeIfAbsent(id, _ -> new Depot());
    }

    private Server server(String name) {
        return servers.computeIfAbsent(name, _ -> new Server());
    }

    private long age(long at) {
        return at == NEVER ? Survey.NEVER : env.nanos() - at;
    }
}
