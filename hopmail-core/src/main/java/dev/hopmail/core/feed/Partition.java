package dev.hopmail.core.feed;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.SpillFile;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * One home's part of one feed: numbered records, in pages, of which the oldest makes way for the newest. Every member
 * has the same pages. A sealed one lies in the spill file, or in the heap while the disk refuses it.
 */
public final class Partition {
    private static final int PAGE_BYTES = 32 << 10;

    /** So that trimming a small partition does not empty it. */
    private static final int LEAST_PAGES = 8;

    /** The records from that offset, before which the running checksum was {@code check}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Page(long offset, int check, long latestMicros, int length, int run, byte[] inHeap) {}

    private final Feed feed;
    private final SpillFile file;
    private final TreeMap<Long, Page> sealed = new TreeMap<>();
    /** The offsets of those that lie in the heap, oldest first. */
    private final ArrayDeque<Long> refused = new ArrayDeque<>();

    private final CRC32C crc = new CRC32C();
    private final Out open = new Out(256);
    private long openOffset;
    private int openCheck;
    private long openMicros;
    private long end;
    private int check;
    private long bytes;
    private long trimmedMicros;
    private long keepBytes;
    private long resizes;
    private List<FeedPosition.Fork> forks;

    Partition(FeedPart.Head head, SpillFile file) {
        this.feed = head.feed();
        this.file = file;
        end = head.first().offset();
        check = head.first().check();
        forks = head.first().forks();
        openOffset = end;
        openCheck = check;
        trimmedMicros = head.trimmedMicros();
        keepBytes = head.keepBytes();
        resizes = head.resizes();
    }

    void append(KeptRecord record) {
        byte[] encoded = KeptRecord.CODEC.encode(record);
        crc.reset();
        crc.update(encoded);
        add(31 * check + (int) crc.getValue(), encoded, record.micros());
        if (open.size() >= Math.min(PAGE_BYTES, keepBytes / LEAST_PAGES)) {
            seal();
            trim();
        }
    }

    private void add(int through, byte[] record, long micros) {
        bytes -= open.size();
        open.writeInt(through);
        open.writeBytes(record);
        bytes += open.size();
        openMicros = Math.max(openMicros, micros);
        check = through;
        end++;
    }

    private void seal() {
        int run = file.write(open.array(), 0, open.size());
        byte[] inHeap = run == SpillFile.NONE ? open.toBytes() : new byte[0];
        sealed.put(openOffset, new Page(openOffset, openCheck, openMicros, open.size(), run, inHeap));
        if (run == SpillFile.NONE) {
            refused.add(openOffset);
        }
        open.clear();
        openOffset = end;
        openCheck = check;
        openMicros = 0;
    }

    private void trim() {
        while (bytes > keepBytes && sealed.size() > 1) {
            Page oldest = sealed.pollFirstEntry().getValue();
            bytes -= oldest.length();
            trimmedMicros = Math.max(trimmedMicros, oldest.latestMicros());
            release(oldest);
            if (oldest.run() == SpillFile.NONE) {
                refused.remove();
            }
        }
    }

    /** Offers the disk up to so many of the pages that it has refused. */
    void spillRefused(int pages) {
        for (int left = Math.min(pages, refused.size()); left > 0; left--) {
            Page page = pageOf(refused.element());
            int run = file.write(page.inHeap(), 0, page.length());
            if (run == SpillFile.NONE) {
                return;
            }
            sealed.put(
                    refused.remove(),
                    new Page(page.offset(), page.check(), page.latestMicros(), page.length(), run, new byte[0]));
        }
    }

    public void keep(FeedRequest.Keep order) {
        if (order.resizes() == resizes) {
            resizes++;
            keepBytes = order.bytes();
            trim();
        }
    }

    /** Notes that a restore has kept all that is here now, and nothing later. */
    void fork(long era) {
        forks = Stream.concat(forks.stream(), Stream.of(new FeedPosition.Fork(era, end, check)))
                .toList();
    }

    void restore(FeedPart.Page page) {
        for (In in = new In(page.records()); in.hasMore(); ) {
            int through = in.readInt();
            byte[] record = in.readBytes();
            add(through, record, KeptRecord.Head.CODEC.read(new In(record)).micros());
        }
        if (page.sealed()) {
            seal();
        }
    }

    FeedPosition position(long offset, int checkThere) {
        return new FeedPosition(offset, checkThere, forks);
    }

    FeedPosition first() {
        return sealed.isEmpty()
                ? position(openOffset, openCheck)
                : position(sealed.firstKey(), sealed.firstEntry().getValue().check());
    }

    FeedPosition end() {
        return position(end, check);
    }

    /** The page with the record at that offset. */
    Page pageOf(long offset) {
        return offset >= openOffset
                ? openPage()
                : Objects.requireNonNull(sealed.floorEntry(offset)).getValue();
    }

    Page openPage() {
        return new Page(openOffset, openCheck, openMicros, open.size(), SpillFile.NONE, open.toBytes());
    }

    /** The sealed pages, each of which stays readable until it is released. */
    List<Page> pin() {
        sealed.values().stream()
                .mapToInt(Page::run)
                .filter(run -> run != SpillFile.NONE)
                .forEach(file::pin);
        return List.copyOf(sealed.values());
    }

    void release(Page page) {
        if (page.run() != SpillFile.NONE) {
            var _ = file.free(page.run());
        }
    }

    byte[] read(Page page) {
        return page.run() == SpillFile.NONE ? page.inHeap() : file.read(page.run());
    }

    /** Whether a snapshot must have it. One that a later level brought is left out until it is used, so that the level before can read the snapshot. */
    boolean stored() {
        return feed.existsAt(Codec.FIRST_LEVEL) || end > 0 || resizes > 0;
    }

    public FeedAnswer.Size size() {
        return new FeedAnswer.Size(
                new FeedPart.Head(feed, first(), trimmedMicros, keepBytes, resizes), end - first().offset(), bytes);
    }

    /** With its records, wherever they lie. */
    long footprint() {
        return bytes + (long) Footprint.ITEM * sealed.size();
    }
}
