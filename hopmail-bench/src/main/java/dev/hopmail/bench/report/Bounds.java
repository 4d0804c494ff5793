package dev.hopmail.bench.report;

import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.check.Figure;
import dev.hopmail.bench.check.Histograms;
import dev.hopmail.bench.check.Inquiry;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.event.Occurrence;
import dev.hopmail.bench.watch.Gauges;
import dev.hopmail.bench.workload.AgentGroup;
import dev.hopmail.bench.workload.Expect;
import dev.hopmail.bench.workload.Traffic;
import dev.hopmail.bench.workload.Units;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.bench.workload.WorkloadEvent;
import dev.hopmail.core.cluster.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Turns {@code [[expect]]} tables into questions for the checker, and its answers into verdicts. */
public final class Bounds {
    private Bounds() {}

    /** Each table has three windows: its own, the time before it, for {@code slowdown}, and its second half, for {@code tail}. The last window is the whole measured period. */
    public static Inquiry inquiry(
            Deployment deployment, List<Occurrence> occurrences, boolean quiet, long settledBy, long readAt) {
        Workload workload = deployment.workload();
        List<Inquiry.Window> windows = new ArrayList<>();
        for (Expect expect : workload.expects()) {
            int stream = workload.traffic().stream().map(Traffic::name).toList().indexOf(expect.of());
            int group =
                    workload.groups().stream().map(AgentGroup::name).toList().indexOf(expect.of());
            BitSet hit = new BitSet();
            for (Occurrence occurrence : occurrences) {
                if (expect.bystanders()
                        && occurrence.event().timing().timed()
                        && occurrence.overlaps(expect.from(), expect.to())) {
                    hit.or(occurrence.hit());
                }
            }
            long baselineEnd = expect.bounds().containsKey(Expect.Bound.SLOWDOWN) ? expect.from() : 0;
            windows.add(new Inquiry.Window(
                    expect.from(), expect.to(), stream, group, hit.toByteArray(), boundsLatency(expect)));
            windows.add(new Inquiry.Window(0, baselineEnd, stream, group, hit.toByteArray(), false));
            long middle = (expect.from() + expect.to()) / 2;
            long end = expect.bounds().containsKey(Expect.Bound.TAIL) ? expect.to() : middle;
            windows.add(new Inquiry.Window(middle, end, stream, group, hit.toByteArray(), false));
        }
        windows.add(new Inquiry.Window(0, workload.duration(), Inquiry.ANY, Inquiry.ANY, new byte[0], true));
        List<Integer> depots = new Topology(deployment.map()).depots();
        return new Inquiry(
                quiet,
                settledBy,
                readAt,
                windows,
                spells(occurrences, action -> action.stops() || action.cutsOff()),
                spells(occurrences, action -> action == WorkloadEvent.Action.DRAIN),
                depots,
                deployment.map().hosts().stream()
                        .map(host -> depots.indexOf(host.depot()))
                        .toList());
    }

    private static boolean boundsLatency(Expect expect) {
        return Stream.of(Expect.Bound.P99, Expect.Bound.P999, Expect.Bound.MAX).anyMatch(expect.bounds()::containsKey);
    }

    /** The measured period, and then each other window in which latency is bounded. */
    static List<BenchReport.Span> spans(RunEvidence evidence) {
        List<Expect> expects = evidence.workload().expects();
        List<BenchReport.Span> spans = new ArrayList<>();
        String whole = scope(new Expect("", 0, evidence.workload().duration(), false, Map.of()));
        spans.add(Spans.of(whole, evidence.tally(), evidence.inquiry(), 3 * expects.size()));
        for (int i = 0; i < expects.size(); i++) {
            String scope = scope(expects.get(i));
            if (boundsLatency(expects.get(i))
                    && spans.stream().noneMatch(span -> span.scope().equals(scope))) {
                spans.add(Spans.of(scope, evidence.tally(), evidence.inquiry(), 3 * i));
            }
        }
        return spans;
    }

    private static String scope(Expect expect) {
        return (expect.of().isEmpty() ? "all" : expect.of()) + (expect.bystanders() ? " bystanders" : "") + ", "
                + ReportText.number(expect.from() / 1e6) + " to " + ReportText.number(expect.to() / 1e6) + " s";
    }

    private static List<Inquiry.Spell> spells(List<Occurrence> occurrences, Predicate<WorkloadEvent.Action> wanted) {
        return occurrences.stream()
                .filter(occurrence -> wanted.test(occurrence.event().action()))
                .map(Occurrence::spell)
                .toList();
    }

    static List<BenchReport.Verdict> judge(RunEvidence evidence) {
        List<BenchReport.Verdict> verdicts = new ArrayList<>();
        List<Expect> expects = evidence.workload().expects();
        for (int i = 0; i < expects.size(); i++) {
            Expect expect = expects.get(i);
            for (var bound : expect.bounds().entrySet()) {
                verdicts.add(verdict(
                        expect,
                        bound.getKey(),
                        bound.getValue().value(),
                        measure(evidence, expect, 3 * i, bound.getKey()),
                        bound.getKey() == Expect.Bound.SLOWDOWN ? faultsBefore(evidence, expect) : ""));
            }
        }
        return verdicts;
    }

    /** A baseline that a fault has slowed makes any slowdown look small. */
    private static String faultsBefore(RunEvidence evidence, Expect expect) {
        List<String> faults = Occurrence.faultsBefore(evidence.occurrences(), expect.from());
        return faults.isEmpty() ? "" : "; its baseline contains " + String.join(", ", faults);
    }

    private static BenchReport.Verdict verdict(
            Expect expect, Expect.Bound bound, double limit, double measured, String caveat) {
        String unit = switch (bound) {
            case P99, P999, MAX, RECOVER, DRAIN -> "ms";
            case HOST_MEMORY -> "MiB";
            case SLOWDOWN, TAIL, HOPS, HOST_CORES, HOST_MBIT -> "";
        };
        double scale = unit.isEmpty() ? 1 : unit.equals("ms") ? 1e3 : 1 << 20;
        // NaN, which is nothing to measure, passes neither comparison.
        return new BenchReport.Verdict(
                Units.word(bound),
                scope(expect) + caveat,
                limit / scale,
                measured / scale,
                unit,
                bound == Expect.Bound.HOPS ? measured >= limit : measured <= limit);
    }

    private static double measure(RunEvidence evidence, Expect expect, int window, Expect.Bound bound) {
        CheckResults tally = evidence.tally();
        Histogram latency = tally.histogram(Figure.WINDOW_LATENCY, window);
        Gauges.Use use = evidence.use(expect.from(), expect.to());
        int hosts = evidence.workload().hosts();
        return switch (bound) {
            case P99 -> Histograms.percentile(latency, 99);
            case P999 -> Histograms.percentile(latency, 99.9);
            case MAX -> Histograms.percentile(latency, 100);
            case SLOWDOWN ->
                Histograms.percentile(latency, 99)
                        / Histograms.percentile(tally.histogram(Figure.WINDOW_LATENCY, window + 1), 99);
            case TAIL ->
                Histograms.percentile(latency, 99)
                        / Histograms.percentile(tally.histogram(Figure.WINDOW_LATENCY, window + 2), 50);
            case RECOVER -> worst(evidence, expect, Figure.PROBE_LATENCY);
            case DRAIN -> worst(evidence, expect, Figure.DRAIN_TIME);
            case HOPS ->
                (double) tally.sum(Figure.WINDOW_HOPS_DONE, window) / tally.sum(Figure.WINDOW_HOPS_DUE, window);
            case HOST_CORES -> (use.serverCores() + use.hostCores()) / hosts;
            case HOST_MEMORY -> use.residentBytes() / hosts;
            case HOST_MBIT -> use.mbit() / hosts;
        };
    }

    private static double worst(RunEvidence evidence, Expect expect, Figure figure) {
        Histogram all = Histograms.empty();
        evidence.occurrences().stream()
                .filter(occurrence -> expect.covers(occurrence.start()))
                .forEach(occurrence -> all.add(evidence.byOccurrence(figure, occurrence, expect::concerns)));
        return Histograms.percentile(all, 100);
    }
}
