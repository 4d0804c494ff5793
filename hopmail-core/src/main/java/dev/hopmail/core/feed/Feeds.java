package dev.hopmail.core.feed;

import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.store.SpillFile;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A home's part of every feed. */
public final class Feeds {
    private static final int RETRY_TICKS = 25;
    private static final int RETRIED_PAGES = 32;

    private record Unwritten(Feed feed, Partition.Page page, boolean sealed) {}

    private final SpillFile file;
    private final Map<Feed, Partition> partitions = new EnumMap<>(Feed.class);

    /** What the latest snapshot has yet to read. */
    private final ArrayDeque<Unwritten> unwritten = new ArrayDeque<>();

    private int snapshots;
    private long ticks;

    public Feeds(SpillDisk disk) {
        file = new SpillFile(disk);
        clear();
    }

    public Partition of(Feed feed) {
        return Objects.requireNonNull(partitions.get(feed));
    }

    public void append(KeptRecord record) {
        of(record.item().feed()).append(record);
    }

    /** A restore has begun that era with what is here now. */
    public void fork(long era) {
        partitions.values().forEach(partition -> partition.fork(era));
    }

    /** Of the feeds that a reader at that level knows. */
    public List<FeedAnswer.Size> sizes() {
        return Stream.of(Feed.values()).map(feed -> of(feed).size()).toList();
    }

    /** For a snapshot, in which they precede the pages. */
    public List<FeedPart.Head> heads() {
        return stored().map(feed -> of(feed).size().head()).toList();
    }

    private Stream<Feed> stored() {
        return Stream.of(Feed.values()).filter(feed -> of(feed).stored());
    }

    /** All records as they are now, read a page at a time. It ends any earlier snapshot. */
    public <T> Iterator<T> snapshot(Function<FeedPart.Page, T> asItem) {
        int number = ++snapshots;
        unwritten.forEach(left -> of(left.feed()).release(left.page()));
        unwritten.clear();
        stored().forEach(feed -> {
            Partition partition = of(feed);
            partition.pin().forEach(page -> unwritten.add(new Unwritten(feed, page, true)));
            unwritten.add(new Unwritten(feed, partition.openPage(), false));
        });
        return IntStream.range(0, unwritten.size())
                .mapToObj(_ -> asItem.apply(nextPage(number)))
                .iterator();
    }

    private FeedPart.Page nextPage(int snapshot) {
        Invariant.check(snapshot == snapshots, "only the latest snapshot is read");
        Unwritten next = unwritten.remove();
        byte[] records = of(next.feed()).read(next.page());
        of(next.feed()).release(next.page());
        return new FeedPart.Page(next.feed(), records, next.sealed());
    }

    /** Before that feed's pages. */
    public void restore(FeedPart.Head head) {
        partitions.put(head.feed(), new Partition(head, file));
        if (head.feed() == Feed.COMMANDS) {
            // A feed that the snapshot leaves out was empty at each restore that this one has been through.
            empty(
                    Feed.REJECTS,
                    head.first().forks().stream()
                            .map(fork -> new FeedPosition.Fork(fork.era(), 0, 0))
                            .toList());
        }
    }

    private void empty(Feed feed, List<FeedPosition.Fork> forks) {
        partitions.put(
                feed,
                new Partition(new FeedPart.Head(feed, new FeedPosition(0, 0, forks), 0, feed.usualBytes, 0), file));
    }

    public void restore(FeedPart.Page page) {
        of(page.feed()).restore(page);
    }

    public void clear() {
        snapshots++;
        unwritten.clear();
        file.close();
        for (Feed feed : Feed.values()) {
            empty(feed, List.of());
        }
    }

    public void tidy() {
        file.tidy();
        if (++ticks % RETRY_TICKS == 0) {
            partitions.values().forEach(partition -> partition.spillRefused(RETRIED_PAGES));
        }
    }

    public long footprint() {
        long all = file.footprint() - file.bytes();
        for (Partition partition : partitions.values()) {
            all += partition.footprint();
        }
        // A snapshot may still hold runs that have been trimmed.
        return Math.max(0, all);
    }

    public long spilledBytes() {
        return file.bytes();
    }
}
