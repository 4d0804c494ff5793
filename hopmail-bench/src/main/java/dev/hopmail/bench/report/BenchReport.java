package dev.hopmail.bench.report;

import dev.hopmail.bench.check.Histograms;
import dev.hopmail.bench.check.Lateness;
import dev.hopmail.bench.check.Stage;
import dev.hopmail.bench.deploy.DeploymentChoices;
import dev.hopmail.bench.watch.Gauges;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a run showed. In its figures, NaN means that there was nothing to measure, and infinity that it never happened.
 *
 * @param status the exit status
 * @param problems why the run could not do what its file describes
 * @param results null if it never got as far as checking
 */
public record BenchReport(
        int status,
        long seed,
        Setup deployment,
        List<String> problems,
        @Nullable Results results) {
    /** Where and how it ran. */
    public record Setup(
            int machines,
            int coresOfCoordinator,
            int hosts,
            int servers,
            int homeServers,
            int depots,
            int homes,
            int groupSize,
            int agents,
            String hostProfile,
            String durability,
            DeploymentChoices choices) {}

    /**
     * The findings. Rates, latencies and counters are for the measured period.
     *
     * @param examples the first few violations, and what the system said was holding it up
     * @param legs how many messages landed after 0, 1, 2, … legs between depots and homes
     * @param phaseSeconds how long each phase of the run took
     */
    public record Results(
            List<Check> checks,
            List<String> examples,
            List<Verdict> bounds,
            Messages messages,
            Goodput goodput,
            Strain strain,
            Latency latency,
            Map<String, Latency> streams,
            List<Span> spans,
            Latency breakerLatency,
            Latency locateLatency,
            Hops hops,
            List<Long> legs,
            Map<String, Long> counters,
            Resources resources,
            List<Happening> events,
            Clocks clocks,
            Map<String, Double> phaseSeconds,
            List<Second> series,
            List<Lateness> late) {}

    /** One of the five checks. */
    public record Check(int number, String promise, boolean holds, Map<String, Long> violations) {}

    /** One bound of one {@code [[expect]]}. Times are in milliseconds, and memory in MiB. */
    public record Verdict(String key, String scope, double limit, double measured, String unit, boolean holds) {}

    /** A distribution of times, in milliseconds. */
    public record Latency(long count, double p50, double p90, double p99, double p999, double max) {
        public static Latency of(Histogram micros) {
            return new Latency(
                    micros.getTotalCount(),
                    millis(micros, 50),
                    millis(micros, 90),
                    millis(micros, 99),
                    millis(micros, 99.9),
                    millis(micros, 100));
        }

        private static double millis(Histogram micros, double percent) {
            return Histograms.percentile(micros, percent) / 1e3;
        }
    }

    /**
     * Message rates and totals.
     *
     * @param checked all messages applied, with those of warm-up and probes
     * @param refusals transmissions that a full mailbox refused, and that were tried again
     * @param externalRefusals external clients' refused attempts in the whole run, by the cause
     */
    public record Messages(
            double duePerSecond,
            double achievedPerSecond,
            long checked,
            long refusals,
            Map<String, Long> externalRefusals,
            double pointersPerMessage,
            long breakerOperations,
            long breakerRepeats,
            long breakerFenced) {}

    /**
     * What overload must not cause, from time zero to the end of settling. The ratios are to messages applied.
     *
     * @param linksCut links to hosts and servers that ended, once for each server that saw it
     */
    public record Strain(
            double repeatsPerMessage,
            double refusalsPerMessage,
            double lookupsPerMessage,
            long elections,
            long hostsDeclaredDown,
            long linksCut) {}

    /** {@code shareBetweenDepots} is that of changes of host which moved a mailbox. */
    public record Hops(
            double duePerSecond, double achievedPerSecond, long skipped, double shareBetweenDepots, Latency time) {}

    /**
     * Messages per core-second count the cores of hosts and servers.
     *
     * @param serverSegmentsPerMessage TCP segments that servers sent or received
     */
    public record Resources(
            Gauges.Use use,
            double messagesPerCoreSecond,
            double serverMicrosPerMessage,
            double serverSegmentsPerMessage) {}

    /**
     * The messages due in one window of time. The longest wait is their {@code max}.
     *
     * @param worstDepot that of the district with the highest p99
     * @param roundTrip bare ones between servers' machines, of which one machine has none
     * @param floor four such round trips in a row
     */
    public record Span(
            String scope,
            Latency latency,
            int worstDepot,
            Latency worstDistrict,
            Latency roundTrip,
            Latency floor,
            List<Breakdown> stages) {}

    /** The mean milliseconds of each stage, for the timed messages between two percentiles of latency. */
    public record Breakdown(double fromPercent, double toPercent, Map<Stage, Double> millis) {}

    /**
     * One occurrence of an event. Times are in seconds from time zero.
     *
     * @param recovery the latencies of its probes
     * @param drain for each agent that it drained, the time until it ran elsewhere
     * @param locateBefore lookups from time zero until a drain; {@code locateDuring} those until its last agent left
     */
    public record Happening(
            String event,
            double start,
            double landed,
            double ended,
            List<String> processes,
            String hit,
            int agentsHit,
            Latency recovery,
            Latency drain,
            @Nullable Latency locateBefore,
            @Nullable Latency locateDuring) {}

    /** The largest correction made to a machine's clock, and the most that a corrected clock may be out by. Time zero is in milliseconds since 1970. */
    public record Clocks(long zeroMillis, double widestOffsetMillis, double errorMillis) {}

    /** The messages that fell due in one second, and the cores in use then. */
    public record Second(int second, Latency latency, double serverCores, double hostCores, double benchCores) {}

    public String toJson() {
        return JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(this);
    }
}
