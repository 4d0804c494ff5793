package dev.hopmail.bench.report;

import dev.hopmail.bench.check.BenchViolation;
import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.check.Figure;
import dev.hopmail.bench.check.Histograms;
import dev.hopmail.bench.check.Lateness;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.event.Occurrence;
import dev.hopmail.bench.report.BenchReport.Latency;
import dev.hopmail.bench.watch.Gauges;
import dev.hopmail.bench.watch.Groups;
import dev.hopmail.bench.workload.Timing;
import dev.hopmail.bench.workload.Units;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.bench.workload.WorkloadEvent;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Works a report out from the evidence. */
public final class Reporter {
    private static final long SECOND = 1_000_000;

    private final RunEvidence evidence;
    private final Workload workload;
    private final CheckResults tally;
    private final double seconds;

    private Reporter(RunEvidence evidence) {
        this.evidence = evidence;
        workload = evidence.workload();
        tally = evidence.tally();
        seconds = workload.duration() / 1e6;
    }

    /** {@code evidence} is null for a run that was never checked. */
    public static BenchReport report(Deployment deployment, List<String> problems, @Nullable RunEvidence evidence) {
        BenchReport.Results results = evidence == null ? null : new Reporter(evidence).results();
        boolean holds = results != null
                && results.checks().stream().allMatch(BenchReport.Check::holds)
                && results.bounds().stream().allMatch(BenchReport.Verdict::holds);
        return new BenchReport(
                !problems.isEmpty() ? 2 : holds ? 0 : 1,
                deployment.workload().seed(),
                setup(deployment),
                problems,
                results);
    }

    private static BenchReport.Setup setup(Deployment deployment) {
        ClusterMap map = deployment.map();
        Topology topology = new Topology(map);
        int groupSize = topology.members(ClusterMap.ROSTER).size();
        return new BenchReport.Setup(
                deployment.sites().size(),
                Runtime.getRuntime().availableProcessors(),
                map.hosts().size(),
                map.servers().size(),
                deployment.choices().homeServers(),
                topology.depots().size(),
                topology.homes().size(),
                groupSize,
                deployment.workload().agents(),
                deployment.choices().hostsShare() ? "shared" : Units.word(deployment.hostProfile()),
                "each commit is synced by " + (groupSize / 2 + 1) + " of " + groupSize + " replicas, "
                        + (map.trial() ? "all on one machine" : "on different machines") + "; mutual TLS on every link",
                deployment.choices());
    }

    private BenchReport.Results results() {
        Histogram all = Histograms.empty();
        Map<String, Latency> streams = new LinkedHashMap<>();
        for (int i = 0; i < workload.traffic().size(); i++) {
            all.add(tally.histogram(Figure.STREAM_LATENCY, i));
            streams.put(workload.traffic().get(i).name(), latency(Figure.STREAM_LATENCY, i));
        }
        Map<String, Long> counters = new LinkedHashMap<>();
        Arrays.stream(Counter.values())
                .forEach(counter ->
                        counters.put(Units.word(counter), evidence.counts().of(counter)));
        BenchReport.Messages messages = messages(all.getTotalCount());
        Gauges.Use use = evidence.use(0, workload.duration());
        return new BenchReport.Results(
                IntStream.rangeClosed(1, BenchViolation.CHECKS.size())
                        .mapToObj(this::check)
                        .toList(),
                Stream.concat(tally.examples().stream(), evidence.remarks().stream())
                        .toList(),
                Bounds.judge(evidence),
                messages,
                goodput(),
                strain(),
                Latency.of(all),
                streams,
                Bounds.spans(evidence),
                latency(Figure.BREAKER_LATENCY, 0),
                Latency.of(evidence.locator().latency(0, workload.duration())),
                hops(),
                evidence.counts().legs(),
                counters,
                new BenchReport.Resources(
                        use,
                        messages.achievedPerSecond() / (use.serverCores() + use.hostCores()),
                        1e6 * use.serverCores() / messages.achievedPerSecond(),
                        use.serverSegments() / messages.achievedPerSecond()),
                evidence.occurrences().stream().map(this::happening).toList(),
                new BenchReport.Clocks(
                        evidence.zero() / 1_000,
                        evidence.clocks().widestOffset() / 1e3,
                        evidence.clocks().worstError() / 1e3),
                evidence.phaseSeconds(),
                series(),
                Lateness.all(tally));
    }

    private Latency latency(Figure figure, int index) {
        return Latency.of(tally.histogram(figure, index));
    }

    private BenchReport.Check check(int number) {
        Map<String, Long> found = new LinkedHashMap<>();
        for (BenchViolation violation : BenchViolation.values()) {
            if (violation.check() == number && tally.count(violation) > 0) {
                found.put(violation.what(), tally.count(violation));
            }
        }
        return new BenchReport.Check(number, BenchViolation.CHECKS.get(number - 1), found.isEmpty(), found);
    }

    private BenchReport.Messages messages(long due) {
        Groups.Counts counts = evidence.counts();
        return new BenchReport.Messages(
                due / seconds,
                tally.sum(Figure.ACHIEVED, 0) / seconds,
                tally.sum(Figure.APPLIED, 0),
                counts.of(Counter.MESSAGES_REFUSED),
                evidence.externalRefusals(),
                (double) counts.of(Counter.POINTERS_FOLLOWED) / counts.of(Counter.MESSAGES_APPLIED),
                tally.sum(Figure.OPERATIONS, 0),
                evidence.breaker().repeats(),
                evidence.breaker().fenced());
    }

    private Goodput goodput() {
        int warmup = (int) Math.ceilDiv(workload.warmup(), SECOND);
        List<Goodput.Sample> series = new ArrayList<>();
        long backlog = 0;
        for (int index = 0; index < warmup + evidence.quietAt() / SECOND; index++) {
            long applied = tally.sum(Figure.SECOND_APPLIED, index);
            backlog += tally.histogram(Figure.SECOND_LATENCY, index).getTotalCount() - applied;
            if (index >= warmup) {
                series.add(new Goodput.Sample(index - warmup, applied, backlog));
            }
        }
        return Goodput.of(series);
    }

    private BenchReport.Strain strain() {
        Groups.Counts counts = evidence.countsUntilQuiet();
        double applied = (double) counts.of(Counter.MESSAGES_APPLIED);
        return new BenchReport.Strain(
                counts.of(Counter.MESSAGES_RESENT) / applied,
                counts.of(Counter.MESSAGES_REFUSED) / applied,
                counts.of(Counter.HOME_LOOKUPS) / applied,
                counts.elections(),
                counts.of(Counter.HOSTS_FAILED),
                counts.of(Counter.LINKS_ENDED));
    }

    private BenchReport.Hops hops() {
        Latency time = latency(Figure.HOP_TIME, 0);
        return new BenchReport.Hops(
                tally.sum(Figure.HOPS_DUE, 0) / seconds,
                time.count() / seconds,
                tally.sum(Figure.HOPS_SKIPPED, 0),
                (double) evidence.counts().of(Counter.HOPS_BETWEEN_DEPOTS)
                        / evidence.counts().of(Counter.HOPS),
                time);
    }

    private BenchReport.Happening happening(Occurrence occurrence) {
        Histogram drained = evidence.byOccurrence(Figure.DRAIN_TIME, occurrence, _ -> true);
        boolean drain = occurrence.event().action() == WorkloadEvent.Action.DRAIN;
        long landed = occurrence.landed();
        return new BenchReport.Happening(
                occurrence.event().describe(),
                seconds(occurrence.start()),
                seconds(landed),
                seconds(occurrence.ended()),
                occurrence.target().processes(),
                occurrence.target().describe(),
                occurrence.hit().cardinality(),
                Latency.of(evidence.byOccurrence(Figure.PROBE_LATENCY, occurrence, _ -> true)),
                Latency.of(drained),
                drain ? Latency.of(evidence.locator().latency(0, landed)) : null,
                drain
                        ? Latency.of(
                                evidence.locator().latency(landed, landed + Math.max(SECOND, drained.getMaxValue())))
                        : null);
    }

    private static double seconds(long time) {
        return time == Timing.ENDLESS ? Double.POSITIVE_INFINITY : time / 1e6;
    }

    private List<BenchReport.Second> series() {
        int first = (int) -Math.ceilDiv(workload.warmup(), SECOND);
        return IntStream.range(first, (int) Math.ceilDiv(workload.duration(), SECOND))
                .mapToObj(second -> {
                    Gauges.Use use = evidence.use(second * SECOND, (second + 1) * SECOND);
                    return new BenchReport.Second(
                            second,
                            latency(Figure.SECOND_LATENCY, second - first),
                            use.serverCores(),
                            use.hostCores(),
                            use.benchCores());
                })
                .toList();
    }
}
