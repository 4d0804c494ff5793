package dev.hopmail.bench.workload;

import java.util.stream.IntStream;

/** Consecutive numbers, without {@code end}. */
public record Range(int start, int end) {
    public int size() {
        return end - start;
    }

    public boolean contains(int number) {
        return number >= start && number < end;
    }

    public Range overlap(Range other) {
        int first = Math.max(start, other.start);
        return new Range(first, Math.max(first, Math.min(end, other.end)));
    }

    public IntStream stream() {
        return IntStream.range(start, end);
    }
}
