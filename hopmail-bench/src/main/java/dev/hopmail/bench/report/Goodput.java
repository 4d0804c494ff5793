package dev.hopmail.bench.report;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Messages applied each second, from time zero until the system went quiet or the bench stopped waiting.
 *
 * @param peak the best five seconds
 * @param overloaded the seconds in which it was behind, up to its deepest backlog
 * @param draining those after that
 */
public record Goodput(double peak, long deepestBacklog, Phase overloaded, Phase draining, List<Sample> series) {
    private static final int WINDOW = 5;

    /** The messages applied in one second, and those that were due and not yet applied at its end. */
    public record Sample(int second, long applied, long backlog) {}

    /** {@code worst} is its worst five seconds. */
    public record Phase(int seconds, double mean, double worst) {
        static Phase of(List<Sample> samples) {
            return new Phase(
                    samples.size(),
                    average(samples),
                    windows(samples).stream().min(Double::compare).orElse(Double.NaN));
        }
    }

    static Goodput of(List<Sample> series) {
        double peak = windows(series).stream().max(Double::compare).orElse(Double.NaN);
        long deepest = series.stream().mapToLong(Sample::backlog).max().orElse(0);
        int turn = series.stream().map(Sample::backlog).toList().indexOf(deepest) + 1;
        return new Goodput(
                peak,
                deepest,
                Phase.of(behind(series, 0, turn, peak)),
                Phase.of(behind(series, turn, series.size(), peak)),
                series);
    }

    /**
     * The seconds that began and ended with more waiting than a quarter of a second's work at the peak. In any other, it
     * may have run out of work.
     */
    private static List<Sample> behind(List<Sample> series, int from, int to, double peak) {
        return IntStream.range(Math.max(1, from), to)
                .filter(i -> Math.min(series.get(i - 1).backlog, series.get(i).backlog) > peak / 4)
                .mapToObj(series::get)
                .toList();
    }

    private static List<Double> windows(List<Sample> samples) {
        int length = Math.min(WINDOW, samples.size());
        return IntStream.rangeClosed(0, samples.size() - length)
                .mapToObj(first -> average(samples.subList(first, first + length)))
                .toList();
    }

    private static double average(List<Sample> samples) {
        return samples.stream().mapToLong(Sample::applied).average().orElse(Double.NaN);
    }
}
