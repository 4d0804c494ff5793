package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import java.util.List;

/**
 * The end of what a device has sent to an agent through any spool, by which {@link TailMatcher} knows an event that another
 * spool has brought.
 *
 * @param entries oldest first. Each is a digest, whose lowest 16 bits are replaced by its reporter's tag
 * @param start the place of the first entry, and so the number of those that were dropped
 * @param chunks the end of the last chunk of entries that was dropped, and of each whole one since
 * @param oldestMicros the time of the first event
 * @param newestMicros the latest time of any event
 * @param tickStart the place of the first of the last entries that have one time
 * @param tickMicros that time
 * @param untimedHost the one that brought the last event without a time, or empty
 * @param untimedMicros when it took that
 * @param untimedByStandby whether it did so as a standby
 * @param untimedCount how many such events the agent has had
 * @param reporters the one that reported last comes last
 */
@Since(9)
public record EventTail(
        long[] entries,
        long start,
        List<ChunkEnd> chunks,
        long oldestMicros,
        long newestMicros,
        long tickStart,
        long tickMicros,
        int nextTag,
        String untimedHost,
        long untimedMicros,
        boolean untimedByStandby,
        long untimedCount,
        List<Reporter> reporters,
        RecentChanges changes,
        Refusals refusals) {
    public static final EventTail NONE = new EventTail(
            new long[0],
            0,
            List.of(new ChunkEnd(0, 0)),
            0,
            0,
            0,
            0,
            0,
            "",
            0,
            false,
            0,
            List.of(),
            RecentChanges.NONE,
            Refusals.NONE);

    private static final int OBJECT_BYTES = 160;

    /** When the chunk's last event was taken, and the latest time of any event by then. */
    @Since(9)
    public record ChunkEnd(long takenMicros, long newestMicros) {}

    /**
     * One host's place in the tail.
     *
     * @param skipped the first place that it may have passed over
     * @param next the place that follows its last repeat
     * @param last the latest place that it has repeated or filled, or -1
     * @param plainAt the tail's end when the agent got its last plain event, or 0 if a gap has followed that
     * @param untimedMet how many of the events without a time it has brought too, as far as counting shows
     * @param mirrors whether it has repeated any event under this boot
     * @param strayed whether it has brought a new event since it last repeated one or reached the end
     * @param micros the time of its last event
     * @param takenMicros when it took that
     * @param earliestMicros its spool keeps its order, so it has taken none of its next events before then
     * @param heardMicros when that came, by its depot's clock
     * @param inheritedMicros the latest time of any event that its spool may not know, since another has brought it
     * @param lostTick the start of the last tick in which it has lost its place, or -1
     * @param holeAt the tail's end when the agent last had a gap or an event from it, if events may be missing near its place. Otherwise -1
     * @param holeMicros the tick in which they may be missing
     */
    @Since(9)
    public record Reporter(
            String host,
            String boot,
            int tag,
            long skipped,
            long next,
            long last,
            long plainAt,
            long untimedMet,
            boolean mirrors,
            boolean strayed,
            long micros,
            long takenMicros,
            long earliestMicros,
            long heardMicros,
            long inheritedMicros,
            long lostTick,
            long holeAt,
            long holeMicros) {}

    long bytes() {
        long bytes = 2 * OBJECT_BYTES
                + 3L * untimedHost.length()
                + (long) Long.BYTES * (entries.length + changes.pairs().length + 4L * chunks.size());
        for (Reporter reporter : reporters) {
            bytes += OBJECT_BYTES + 3L * (reporter.host.length() + reporter.boot.length());
        }
        return bytes;
    }
}
