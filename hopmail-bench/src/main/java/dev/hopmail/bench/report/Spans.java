package dev.hopmail.bench.report;

import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.check.Figure;
import dev.hopmail.bench.check.Histograms;
import dev.hopmail.bench.check.Inquiry;
import dev.hopmail.bench.check.Stage;
import dev.hopmail.bench.check.StageTimes;
import dev.hopmail.bench.report.BenchReport.Latency;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** Works out, for one window of time, what a percentile of all messages hides and what the network would have allowed. */
final class Spans {
    /** A message crosses the network about eight times: host, depot and followers at each end. */
    private static final int TRIPS_FOR_A_MESSAGE = 4;

    private static final int DRAWS = 1_000_000;

    private Spans() {}

    static BenchReport.Span of(String scope, CheckResults tally, Inquiry inquiry, int window) {
        int worst = IntStream.range(0, inquiry.depots().size())
                .boxed()
                .max(Comparator.comparingLong(
                        district -> byDistrict(tally, inquiry, window, district).getValueAtPercentile(99)))
                .orElseThrow();
        Histogram trips = tally.histogram(Figure.WINDOW_ROUND_TRIPS, window);
        return new BenchReport.Span(
                scope,
                Latency.of(tally.histogram(Figure.WINDOW_LATENCY, window)),
                inquiry.depots().get(worst),
                Latency.of(byDistrict(tally, inquiry, window, worst)),
                Latency.of(trips),
                Latency.of(floor(trips)),
                List.of(
                        breakdown(tally, window, 40, 60),
                        breakdown(tally, window, 99, 100),
                        breakdown(tally, window, 99.9, 100)));
    }

    private static BenchReport.Breakdown breakdown(CheckResults tally, int window, double from, double to) {
        double[] micros = StageTimes.means(tally, window, from, to);
        Map<Stage, Double> millis = new EnumMap<>(Stage.class);
        for (Stage stage : Stage.values()) {
            millis.put(stage, micros[stage.ordinal()] / 1e3);
        }
        return new BenchReport.Breakdown(from, to, millis);
    }

    private static Histogram byDistrict(CheckResults tally, Inquiry inquiry, int window, int district) {
        return tally.histogram(Figure.DISTRICT_LATENCY, inquiry.indexOf(window, district));
    }

    /** Sums of four round trips, each drawn by itself from those that were timed. */
    static Histogram floor(Histogram trips) {
        Histogram sums = Histograms.empty();
        long[] values = new long
                [(int) StreamSupport.stream(trips.recordedValues().spliterator(), false)
                        .count()];
        long[] countsUpTo = new long[values.length];
        int distinct = 0;
        for (HistogramIterationValue value : trips.recordedValues()) {
            values[distinct] = value.getValueIteratedTo();
            countsUpTo[distinct++] = value.getTotalCountToThisValue();
        }
        SplittableRandom dice = new SplittableRandom(1);
        for (int draw = 0; draw < DRAWS && distinct > 0; draw++) {
            long sum = 0;
            for (int trip = 0; trip < TRIPS_FOR_A_MESSAGE; trip++) {
                int found = Arrays.binarySearch(countsUpTo, 1 + dice.nextLong(trips.getTotalCount()));
                sum += values[found >= 0 ? found : -found - 1];
            }
            sums.recordValue(sum);
        }
        return sums;
    }
}
