package dev.hopmail.core.depot.leader.query;

import java.util.ArrayDeque;

/** How fast a figure has changed over its last 30 steps. */
final class Trend {
    private static final int STEPS = 30;

    private record Sample(long nanos, long value) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void note(long nanos, long value) {
        samples.add(new Sample(nanos, value));
        if (samples.size() > STEPS + 1) {
            samples.remove();
        }
    }

    long perSecond() {
        if (samples.size() < 2) {
            return 0;
        }
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        return Math.round(1e9 * (last.value() - first.value()) / (last.nanos() - first.nanos()));
    }
}
