package dev.hopmail.bench.report;

import dev.hopmail.bench.breaker.Breaker;
import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.check.Figure;
import dev.hopmail.bench.check.Histograms;
import dev.hopmail.bench.check.Inquiry;
import dev.hopmail.bench.event.Occurrence;
import dev.hopmail.bench.outside.Locator;
import dev.hopmail.bench.watch.ClockSync;
import dev.hopmail.bench.watch.Gauges;
import dev.hopmail.bench.watch.Groups;
import dev.hopmail.bench.workload.AgentGroup;
import dev.hopmail.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/**
 * All that a run has gathered, from which its report is worked out.
 *
 * @param zero the coordinator's wall clock at time zero
 * @param counts the servers' counters, for the measured period
 * @param countsUntilQuiet the same, with settling
 * @param quietAt when settling ended
 */
public record RunEvidence(
        Workload workload,
        long zero,
        Inquiry inquiry,
        CheckResults tally,
        List<Occurrence> occurrences,
        Gauges gauges,
        Groups.Counts counts,
        Groups.Counts countsUntilQuiet,
        long quietAt,
        Locator locator,
        Breaker breaker,
        Map<String, Long> externalRefusals,
        ClockSync clocks,
        List<String> remarks,
        Map<String, Double> phaseSeconds) {

    Gauges.Use use(long from, long to) {
        return gauges.over(zero + from, zero + to);
    }

    /** An occurrence's probes or drained agents, in the groups that are wanted. */
    Histogram byOccurrence(Figure figure, Occurrence occurrence, Predicate<AgentGroup> wanted) {
        Histogram all = Histograms.empty();
        List<AgentGroup> groups = workload.groups();
        for (int group = 0; group < groups.size(); group++) {
            if (wanted.test(groups.get(group))) {
                all.add(tally.histogram(figure, occurrence.number() * groups.size() + group));
            }
        }
        return all;
    }
}
