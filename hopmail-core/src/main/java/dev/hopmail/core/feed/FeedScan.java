package dev.hopmail.core.feed;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Answers one read of a partition: the records after a position, or why there is no going on from it. */
public final class FeedScan {
    /** What one read looks at, so that a rare match does not hold up the home's other work. */
    private static final int SCANNED_BYTES = 1 << 20;

    private FeedScan() {}

    public static FeedAnswer read(Partition partition, FeedRequest.Read read) {
        FeedPosition first = partition.first();
        FeedPosition end = partition.end();
        FeedPosition from = Objects.requireNonNullElse(read.after(), read.fromEnd() ? end : first);
        if (!from.forks().equals(end.forks())) {
            return new FeedAnswer.Broken(true, lastShared(partition, from));
        } else if (from.offset() < first.offset()) {
            return new FeedAnswer.Broken(false, first);
        } else if (from.offset() > end.offset() || checkAt(partition, from.offset()) != from.check()) {
            // Commits were lost with no restore, or it is another cluster's. Nothing says how much of it still holds.
            return new FeedAnswer.Broken(true, partition.position(0, 0));
        }
        return scan(partition, from, read);
    }

    /** Where the reader's history and this one part, or the reader's own place if that is earlier. */
    private static FeedPosition lastShared(Partition partition, FeedPosition reader) {
        List<FeedPosition.Fork> ours = partition.end().forks();
        return Stream.concat(
                        ours.stream().filter(fork -> !reader.forks().contains(fork)),
                        reader.forks().stream().filter(fork -> !ours.contains(fork)))
                .filter(fork -> fork.offset() < reader.offset())
                .min(Comparator.comparingLong(FeedPosition.Fork::offset))
                .map(fork -> partition.position(fork.offset(), fork.check()))
                .orElse(partition.position(reader.offset(), reader.check()));
    }

    private static int checkAt(Partition partition, long offset) {
        if (offset == partition.end().offset()) {
            return partition.end().check();
        }
        return offset == partition.first().offset()
                ? partition.first().check()
                : openAt(partition, offset - 1).readInt();
    }

    private static FeedAnswer scan(Partition partition, FeedPosition from, FeedRequest.Read read) {
        List<FeedAnswer.Found> found = new ArrayList<>();
        long end = partition.end().offset();
        long offset = from.offset();
        int check = from.check();
        int scanned = 0;
        int taken = 0;
        In in = Slice.EMPTY.in();
        while (offset < end && found.size() < read.limit() && taken < read.bytes() && scanned < SCANNED_BYTES) {
            in = in.hasMore() ? in : openAt(partition, offset);
            check = in.readInt();
            int start = in.skipBytes();
            Slice record = new Slice(in.array(), start, in.position() - start);
            scanned += record.length();
            if (read.filter().matches(record)) {
                found.add(new FeedAnswer.Found(offset, check, record.toBytes()));
                taken += record.length();
            }
            offset++;
        }
        return new FeedAnswer.Records(from, found, partition.position(offset, check), offset < end);
    }

    private static In openAt(Partition partition, long offset) {
        Partition.Page page = partition.pageOf(offset);
        In in = new In(partition.read(page));
        for (long at = page.offset(); at < offset; at++) {
            in.readInt();
            in.skipBytes();
        }
        return in;
    }
}
