package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import java.util.List;

/**
 * The end of what a device has sent to an agent through any spool, by which {@link TailMatcher} knows an event that another
 * spool has brought.
 *
 * @param entries oldest first. Each is a digest, whose lowest 16 bits are replaced by its reporter's tag
 * @param start the place of the first entry, and so the number of those that were dropped
 * @param chunkMicros for each whole chunk of entries, when its last was taken
 * @param droppedMicros the same for the last chunk that was dropped
 * @param newestMicros the latest time of any event
 * @param reporters the one that reported last comes last
 */
@Since(9)
public record EventTail(
        long[] entries,
        long start,
        long[] chunkMicros,
        long droppedMicros,
        long newestMicros,
        int nextTag,
        List<Reporter> reporters) {
    public static final EventTail NONE = new EventTail(new long[0], 0, new long[0], 0, 0, 0, List.of());

    private static final int OBJECT_BYTES = 128;

    /**
     * One host's place in the tail.
     *
     * @param next the first place that it may still repeat
     * @param last the latest place that it has repeated or filled, or -1
     * @param strayed whether it has brought a new event since it last repeated one or reached the end
     * @param told whether its last event was withheld, and the agent has had a gap for that
     * @param takenMicros when it took its last event
     */
    @Since(9)
    public record Reporter(
            String host, String boot, int tag, long next, long last, boolean strayed, boolean told, long takenMicros) {}

    long bytes() {
        long bytes = OBJECT_BYTES + (long) Long.BYTES * (entries.length + chunkMicros.length);
        for (Reporter reporter : reporters) {
            bytes += OBJECT_BYTES + 3L * (reporter.host.length() + reporter.boot.length());
        }
        return bytes;
    }
}
