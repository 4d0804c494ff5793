package dev.hopmail.gateway.status;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.cluster.ClusterMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * What happened between two samples.
 *
 * @param latency null if no message was applied
 */
public record Rates(
        double seconds,
        Map<String, Double> perSecond,
        @Nullable Latency latency,
        List<Flow> flows) {
    /** From a message's sending to its turn's commit. */
    public record Latency(double p50Millis, double p99Millis, double p999Millis) {}

    /** Hops from one region to another, or to itself. */
    public record Flow(String from, String to, double perSecond) {}

    private record MemberId(int group, String server) {
        static MemberId of(MemberStatus member) {
            return new MemberId(member.group(), member.server());
        }
    }

    public static Rates between(Sample before, Sample after) {
        Map<MemberId, MemberStatus> earlier =
                before.members().stream().collect(Collectors.toMap(MemberId::of, Function.identity()));
        Sum sum = new Sum((after.nanos() - before.nanos()) / 1e9);
        for (MemberStatus now : after.members()) {
            MemberStatus then = earlier.get(MemberId.of(now));
            if (then != null && !restarted(then, now)) {
                sum.addCounters(then, now);
                if (then.depot() != null && now.depot() != null) {
                    sum.addLatency(then.depot(), now.depot());
                    sum.addFlows(then.depot(), now.depot(), after.topology().district(now.group()));
                }
            }
        }
        return sum.rates();
    }

    private static boolean restarted(MemberStatus then, MemberStatus now) {
        return then.counters().entrySet().stream()
                .anyMatch(counter -> now.counters().getOrDefault(counter.getKey(), 0L) < counter.getValue());
    }

    private static final class Sum {
        private final double seconds;
        private final Map<String, Double> perSecond = new LinkedHashMap<>();
        private final Histogram micros = new Histogram(2);
        private final Map<String, Map<String, Double>> flows = new TreeMap<>();

        Sum(double seconds) {
            this.seconds = seconds;
        }

        void addCounters(MemberStatus then, MemberStatus now) {
            for (Counter counter : Counter.values()) {
                long rise = rise(then.counters(), now.counters(), counter.name());
                perSecond.merge(counter.metric(), rise / seconds, Double::sum);
            }
        }

        void addLatency(DepotStatus then, DepotStatus now) {
            Histogram earlier = Sample.latency(then);
            for (var bucket : Sample.latency(now).recordedValues()) {
                long value = bucket.getValueIteratedTo();
                long known = value > earlier.getMaxValue() ? 0 : earlier.getCountAtValue(value);
                if (bucket.getCountAtValueIteratedTo() > known) {
                    micros.recordValueWithCount(value, bucket.getCountAtValueIteratedTo() - known);
                }
            }
        }

        /** A depot counts hops only by where they went, so they are shared among its district's regions by size. */
        void addFlows(DepotStatus then, DepotStatus now, List<ClusterMap.Host> district) {
            Map<String, Long> sizes =
                    district.stream().collect(Collectors.groupingBy(ClusterMap.Host::region, Collectors.counting()));
            for (String to : now.flows().keySet()) {
                double perHost = rise(then.flows(), now.flows(), to) / seconds / district.size();
                if (perHost > 0) {
                    sizes.forEach((from, hosts) ->
                            flows.computeIfAbsent(from, _ -> new TreeMap<>()).merge(to, perHost * hosts, Double::sum));
                }
            }
        }

        private static long rise(Map<String, Long> then, Map<String, Long> now, String key) {
            return now.getOrDefault(key, 0L) - then.getOrDefault(key, 0L);
        }

        Rates rates() {
            List<Flow> list = new ArrayList<>();
            flows.forEach((from, targets) -> targets.forEach((to, rate) -> list.add(new Flow(from, to, rate))));
            Latency latency = micros.getTotalCount() == 0 ? null : new Latency(millis(50), millis(99), millis(99.9));
            return new Rates(seconds, perSecond, latency, list);
        }

        private double millis(double percentile) {
            return micros.getValueAtPercentile(percentile) / 1000.0;
        }
    }
}
