package dev.hopmail.core.source;

import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What tells a device's events from those that other hosts report under the same name.
 *
 * @param milestones pairs of a position and the latest time up to it, newest first, and ever further apart
 * @param rivals hashes of the sources that have counted beside this one
 */
public record DeviceTrace(long[] milestones, long[] rivals) {
    static final DeviceTrace EMPTY = new DeviceTrace(new long[0], new long[0]);

    private static final int MOST_RIVALS = 16;
    private static final int MOST_MILESTONES = 10;

    DeviceTrace with(long position, long newestMicros, Stream<String> newRivals) {
        long[] next = new long[2 * MOST_MILESTONES];
        next[0] = position;
        next[1] = newestMicros;
        int size = 2;
        for (int i = 0; i < milestones.length && size < next.length; i += 2) {
            long newer = next[size - 2];
            if (i + 2 == milestones.length
                    || (newer - milestones[i + 2]) / 2 > Math.max(SourceMark.LATEST / 2, position - newer)) {
                next[size++] = milestones[i];
                next[size++] = milestones[i + 1];
            }
        }
        return new DeviceTrace(
                Arrays.copyOf(next, size),
                LongStream.concat(Arrays.stream(rivals), newRivals.mapToLong(String::hashCode))
                        .limit(MOST_RIVALS)
                        .toArray());
    }

    boolean hasRival(String source) {
        return Arrays.stream(rivals).anyMatch(rival -> rival == source.hashCode());
    }

    /** No event at that position had a later time. */
    long latestMicrosAt(long position) {
        long micros = Long.MAX_VALUE;
        for (int i = 0; i < milestones.length && milestones[i] >= position; i += 2) {
            micros = milestones[i + 1];
        }
        return micros;
    }

    long bytes() {
        return (long) Long.BYTES * (8 + milestones.length + rivals.length);
    }
}
