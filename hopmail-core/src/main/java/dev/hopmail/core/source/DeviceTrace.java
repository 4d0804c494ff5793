package dev.hopmail.core.source;

/**
 * What a mark from before level 8 stored to compare one host's events with another's. Only the rules of stored logs read it.
 *
 * @param milestones pairs of a position and the latest time up to it, newest first, and ever further apart
 * @param rivals hashes of the sources that have counted beside this one
 */
public record DeviceTrace(long[] milestones, long[] rivals) {
    long bytes() {
        return (long) Long.BYTES * (8 + milestones.length + rivals.length);
    }
}
