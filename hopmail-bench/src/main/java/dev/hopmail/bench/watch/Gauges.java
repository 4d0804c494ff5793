package dev.hopmail.bench.watch;

import dev.hopmail.bench.crew.Participants;
import dev.hopmail.bench.crew.Reply;
import dev.hopmail.bench.crew.Task;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.runtime.Clocks;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Samples what all machines' processes use. */
public final class Gauges {
    /** Use between two times. The cores, Mbit/s and segments a second are means, and the memory is a peak. */
    public record Use(
            double serverCores,
            double hostCores,
            double benchCores,
            double residentBytes,
            double hostResidentBytes,
            double mbit,
            double serverSegments,
            int busiestMachinePercent) {}

    private record Sample(long wallMicros, List<Reply.Usage> machines) {
        long sum(ToLongFunction<Reply.Usage> figure) {
            return machines.stream().mapToLong(figure).sum();
        }
    }

    private final Deployment deployment;
    private final Participants crew;
    private final List<Sample> samples = new CopyOnWriteArrayList<>();

    public Gauges(Deployment deployment, Participants crew) {
        this.deployment = deployment;
        this.crew = crew;
    }

    /** Takes a sample, and returns the deaths that no event caused. */
    public List<String> sample() throws InterruptedException {
        long now = Clocks.trueMicros();
        List<Reply.Usage> machines =
                crew.ask(deployment.everyone(), new Task.Measure(), Reply.Usage.class, Participants.PATIENCE);
        samples.add(new Sample(now, machines));
        return machines.stream().flatMap(usage -> usage.deaths().stream()).toList();
    }

    /** Between the last two samples. */
    public Use latest() {
        return between(Math.max(0, samples.size() - 2), samples.size() - 1);
    }

    /** Between the samples nearest to two wall-clock times. NaN if they are the same sample. */
    public Use over(long fromWallMicros, long toWallMicros) {
        int first = nearest(fromWallMicros);
        return between(first, Math.max(first, nearest(toWallMicros)));
    }

    private int nearest(long wallMicros) {
        int low = 0;
        for (int high = samples.size() - 1; low < high; ) {
            int middle = (low + high) / 2;
            if ((samples.get(middle).wallMicros() + samples.get(middle + 1).wallMicros()) / 2 < wallMicros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private Use between(int first, int last) {
        Sample from = samples.get(first);
        Sample to = samples.get(last);
        List<Sample> all =
                IntStream.rangeClosed(first, last).mapToObj(samples::get).toList();
        ToDoubleFunction<ToLongFunction<Reply.Usage>> rate =
                figure -> (double) (to.sum(figure) - from.sum(figure)) / (to.wallMicros() - from.wallMicros());
        ToDoubleFunction<ToLongFunction<Reply.Usage>> peak = figure -> all.stream()
                .mapToDouble(sample -> (double) sample.sum(figure))
                .filter(bytes -> bytes > 0)
                .max()
                .orElse(Double.NaN);
        return new Use(
                rate.applyAsDouble(Reply.Usage::serverMicros),
                rate.applyAsDouble(Reply.Usage::hostMicros),
                rate.applyAsDouble(Reply.Usage::benchMicros),
                peak.applyAsDouble(Reply.Usage::residentBytes),
                peak.applyAsDouble(Reply.Usage::hostResidentBytes),
                8 * rate.applyAsDouble(Reply.Usage::socketBytes),
                1e6 * rate.applyAsDouble(Reply.Usage::serverSegments),
                all.stream()
                        .skip(1)
                        .flatMap(sample -> sample.machines().stream())
                        .mapToInt(Reply.Usage::busyPercent)
                        .max()
                        .orElse(0));
    }
}
