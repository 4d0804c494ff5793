package dev.hopmail.core.source;

import java.util.Arrays;
import java.util.List;

/**
 * What tells a device's events from those that other hosts report under the same name.
 *
 * @param milestones pairs of a position and the latest time up to it, newest first, and ever further apart
 * @param rivals hashes of the sources that have had another counter than this one, as of its last event
 */
public record DeviceTrace(long[] milestones, long[] rivals) {
    static final DeviceTrace EMPTY = new DeviceTrace(new long[0], new long[0]);

    /** A name that so many share names no one device, so every source of that name is then a rival. */
    private static final int MOST_RIVALS = 8;

    private static final int MOST_MILESTONES = 10;

    DeviceTrace with(long position, long newestMicros, List<String> ahead) {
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
                ahead.stream().limit(MOST_RIVALS).mapToLong(String::hashCode).toArray());
    }

    DeviceTrace withRival(String source) {
        if (hasRival(source)) {
            return this;
        }
        long[] next = Arrays.copyOf(rivals, rivals.length + 1);
        next[rivals.length] = source.hashCode();
        return new DeviceTrace(milestones, next);
    }

    boolean hasRival(String source) {
        return rivals.length == MOST_RIVALS || Arrays.stream(rivals).anyMatch(rival -> rival == source.hashCode());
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
