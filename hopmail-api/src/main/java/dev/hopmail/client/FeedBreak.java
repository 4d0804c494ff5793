package dev.hopmail.client;

import java.util.List;

/**
 * A feed cannot simply go on from a cursor. With {@link Problem#GAP}, the records in the ranges were trimmed before this
 * reader had them. With {@link Problem#WENT_BACK}, the cluster was restored: what this reader has in the ranges is no
 * longer part of the feed, and their offsets will be used again.
 */
public final class FeedBreak extends HopmailException {
    private static final long serialVersionUID = 1;

    /** A partition's offsets, from {@code from} and before {@code until}. */
    public record Range(int partition, long from, long until) {
        public boolean covers(FeedRecord record) {
            return record.partition() == partition && record.offset() >= from && record.offset() < until;
        }
    }

    private final String cursor;
    private final transient List<Range> ranges;

    public FeedBreak(Problem problem, String cursor, List<Range> ranges) {
        super(
                problem,
                problem == Problem.GAP
                        ? count(ranges) + " records were trimmed before they were read"
                        : "the cluster has gone back to older data, which lacks " + count(ranges)
                                + " records before this cursor, and any that came after them");
        this.cursor = cursor;
        this.ranges = List.copyOf(ranges);
    }

    /** Where a reader that has taken note of the break goes on. */
    public String cursor() {
        return cursor;
    }

    public List<Range> ranges() {
        return ranges;
    }

    /** The records in the ranges, whether or not they match the reader's filter. */
    public long count() {
        return count(ranges);
    }

    private static long count(List<Range> ranges) {
        return ranges.stream().mapToLong(range -> range.until() - range.from()).sum();
    }
}
