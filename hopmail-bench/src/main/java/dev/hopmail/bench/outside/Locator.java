package dev.hopmail.bench.outside;

import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.bench.agent.LoadSchedule;
import dev.hopmail.bench.agent.Noticeboard;
import dev.hopmail.bench.check.Histograms;
import dev.hopmail.bench.crew.Participant;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.client.Client;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Times {@code locate} for drawn agents at a steady rate, through the whole run. */
public final class Locator {
    private static final double LEAST_RATE = 20;
    private static final double MOST_RATE = 500;

    private final Noticeboard board;
    private final Client client;
    private final long gap;
    private final AtomicLongArray latencies;

    public Locator(Participant participant, Duration timeout) {
        board = participant.board();
        client = participant.outsiders(1, timeout).get(0);
        Workload workload = board.script().workload();
        gap = (long) (1e6 / Math.clamp(workload.peakRate() / 200, LEAST_RATE, MOST_RATE));
        latencies = new AtomicLongArray(Math.toIntExact((workload.warmup() + workload.duration()) / gap));
    }

    private long due(int lookup) {
        return lookup * gap - board.script().workload().warmup();
    }

    public void play() throws InterruptedException {
        LoadSchedule script = board.script();
        KeyedRandom dice = script.dice(KeyedRandom.Purpose.LOCATE, 0, 0);
        for (int i = 0; i < latencies.length(); i++) {
            int lookup = i;
            board.sleepUntil(due(lookup));
            Futures.handle(
                    client.locate(script.name(dice.below(script.workload().agents()))), (_, failure) -> {
                        if (failure == null) {
                            latencies.set(lookup, Math.max(1, board.now() - due(lookup)));
                        }
                    });
        }
    }

    /** The lookups due between two times. One that has no answer is infinitely late. */
    public Histogram latency(long from, long to) {
        Histogram histogram = Histograms.empty();
        IntStream.range(0, latencies.length())
                .filter(lookup -> due(lookup) >= from && due(lookup) < to)
                .mapToLong(latencies::get)
                .forEach(micros -> histogram.recordValue(micros == 0 ? Histograms.NEVER : micros));
        return histogram;
    }
}
