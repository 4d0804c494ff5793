package dev.hopmail.bench.workload;

import java.util.stream.IntStream;

/**
 * When a stream or an event is in force.
 *
 * @param timed whether the file gave {@code at}
 * @param length of each occurrence, or {@link #ENDLESS}
 */
public record Timing(boolean timed, long at, long length, long every, int times) {
    /** Later than any run's end, and safe to add to. */
    public static final long ENDLESS = Long.MAX_VALUE / 4;

    public long start(int occurrence) {
        return at + occurrence * every;
    }

    public boolean activeAt(long time) {
        return time >= at && time - start(times == 1 ? 0 : (int) Math.min((time - at) / every, times - 1)) < length;
    }

    long activeMicros(long from, long to) {
        return IntStream.range(0, times)
                .mapToLong(i -> Math.max(0, Math.min(to, start(i) + length) - Math.max(from, start(i))))
                .sum();
    }
}
