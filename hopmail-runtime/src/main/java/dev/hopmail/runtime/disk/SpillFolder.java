package dev.hopmail.runtime.disk;

import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder {@code spill}, which gives each member of a server a {@link SpillDisk}. Its files pass through the page cache, are
 * never synced, and are deleted when it is opened and when it is closed. Thread-safe.
 */
public final class SpillFolder implements Closeable {
    static final String NAME = "spill";

    private static final Logger LOG = LoggerFactory.getLogger(SpillFolder.class);
    /** A backlog lies here once, in two snapshots while the newer is written, and up to twice in the log. */
    private static final int COPIES = 5;
    /** Left for the log, without which no backlog could drain. */
    private static final long RESERVED_BYTES = 128 << 20;
    /** The JDK copies through a native buffer as large as the request, and keeps that for the thread. */
    private static final int STEP_BYTES = 256 << 10;

    private static final int TEMPORARY_CACHE_SHARE = 8;
    private static final int MOST_READS_AHEAD = 1_024;
    private static final long WARNING_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Path data;
    private final Path folder;
    private final DiskFaults faults;
    private final long cacheBytes;
    private final Set<Share> shares = ConcurrentHashMap.newKeySet();
    private final AtomicInteger caching = new AtomicInteger();

    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong keptBytes = new AtomicLong();
    private final ScheduledExecutorService housekeeper = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name("spill-housekeeper").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final ExecutorService reader = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MOST_READS_AHEAD),
            Thread.ofPlatform().name("spill-reader").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private volatile long quotaBytes;
    /** What {@link #usedBytes} may reach before only the reserve is free, as last measured. */
    private volatile long mostBytes;

    private volatile long warnAtNanos = System.nanoTime();

    private SpillFolder(Path data, Path folder, DiskFaults faults, long cacheBytes) {
        this.data = data;
        this.folder = folder;
        this.faults = faults;
        this.cacheBytes = cacheBytes;
    }

    /**
     * Opens that of a data folder which this process has locked.
     *
     * @param cacheBytes how much mail its depots keep in the heap between them
     */
    public static SpillFolder open(Path data, DiskFaults faults, long cacheBytes) throws IOException {
        SpillFolder spill = new SpillFolder(data, data.resolve(NAME), faults, cacheBytes);
        spill.empty();
        spill.keepMeasuring();
        return spill;
    }

    /** For a command that replays groups. Its files lie nameless in the system's temporary folder, and so end with the process. */
    public static SpillDisk temporary() {
        Path folder = Path.of(System.getProperty("java.io.tmpdir"));
        SpillFolder spill = new SpillFolder(
                folder, folder, new DiskFaults(), Runtime.getRuntime().maxMemory() / TEMPORARY_CACHE_SHARE);
        spill.keepMeasuring();
        return spill.share(0, true);
    }

    private void keepMeasuring() {
        Runnable once = () -> FileStorage.attempt("measure " + data, this::measure);
        once.run();
        var _ = housekeeper.scheduleWithFixedDelay(once, 1, 1, TimeUnit.SECONDS);
    }

    private void empty() throws IOException {
        if (Files.exists(folder)) {
            PrivateFiles.deleteTree(folder);
        }
    }

    private void measure() throws IOException {
        long room = Math.min(Disk.freeBytes(data, faults), Long.MAX_VALUE / 2) + usedBytes.get();
        mostBytes = room - RESERVED_BYTES;
        for (Path part : List.of(data.resolve("wal"), data.resolve("snapshots"))) {
            for (Path file : Files.isDirectory(part) ? Disk.list(part) : List.<Path>of()) {
                room += file.toFile().length();
            }
        }
        quotaBytes = room / COPIES;
    }

    /** As {@link SpillDisk#quotaBytes}. */
    public long quotaBytes() {
        return quotaBytes;
    }

    /** For a member that starts. Those that hold mail share the cache equally. */
    public Share share(int group, boolean holdsMail) {
        Share share = new Share(group, holdsMail);
        shares.add(share);
        caching.addAndGet(holdsMail ? 1 : 0);
        return share;
    }

    private void warn(String problem) {
        long now = System.nanoTime();
        if (now - warnAtNanos >= 0) {
            warnAtNanos = now + WARNING_NANOS;
            LOG.warn("Cannot write to {}, so waiting mail stays in memory: {}", folder, problem);
        }
    }

    /** Once its members have stopped. */
    @Override
    public void close() throws IOException {
        shares.forEach(Share::close);
        reader.close();
        housekeeper.close();
        empty();
    }

    /** One member's files. */
    public final class Share implements SpillDisk {
        private final int group;
        private final boolean holdsMail;
        private final Set<SegmentFile> files = ConcurrentHashMap.newKeySet();
        private final AtomicLong ownBytes = new AtomicLong();

        private Share(int group, boolean holdsMail) {
            this.group = group;
            this.holdsMail = holdsMail;
        }

        @Override
        public SpillDisk.@Nullable Segment create() {
            try {
                faults.beforeSpill();
                Path path = PrivateFiles.folder(folder).resolve(group + "-" + UUID.randomUUID());
                SegmentFile file = new SegmentFile(this, path);
                files.add(file);
                return file;
            } catch (IOException e) {
                warn(e.toString());
                return null;
            }
        }

        @Override
        public Sizes sizes() {
            return Sizes.withCache(cacheBytes / Math.max(1, caching.get()));
        }

        @Override
        public long usedBytes() {
            return usedBytes.get();
        }

        @Override
        public long keptBytes() {
            return keptBytes.get();
        }

        /** This member's part of {@link #usedBytes}. */
        public long ownBytes() {
            return ownBytes.get();
        }

        private void grew(long bytes) {
            ownBytes.addAndGet(bytes);
            usedBytes.addAndGet(bytes);
            keptBytes.addAndGet(holdsMail ? 0 : bytes);
        }

        @Override
        public long quotaBytes() {
            return quotaBytes;
        }

        /** Deletes its files, once its member has stopped. */
        public void close() {
            if (shares.remove(this)) {
                caching.addAndGet(holdsMail ? -1 : 0);
                files.forEach(SegmentFile::delete);
            }
        }
    }

    private final class SegmentFile implements SpillDisk.Segment {
        private final Share share;
        private final Path path;
        private final FileChannel channel;
        private long size;

        SegmentFile(Share share, Path path) throws IOException {
            this.share = share;
            this.path = path;
            this.channel = FileChannel.open(
                    path,
                    Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            if (folder.equals(data)) {
                Files.delete(path);
            }
        }

        @Override
        public boolean write(int position, byte[] bytes, int from, int length) {
            if (usedBytes.get() + length > mostBytes) {
                warn("the disk is nearly full");
                return false;
            }
            try {
                faults.beforeSpill();
                for (int done = 0; done < length; ) {
                    done += channel.write(step(bytes, from + done, length - done), (long) position + done);
                }
            } catch (IOException e) {
                warn(e.toString());
                return false;
            }
            size += length;
            share.grew(length);
            return true;
        }

        @Override
        public boolean read(int position, byte[] into) {
            try {
                fill(position, into);
                return true;
            } catch (IOException e) {
                LOG.error("Cannot read {}: {}", path, e.toString());
                return false;
            }
        }

        private void fill(int position, byte[] into) throws IOException {
            for (int done = 0; done < into.length; ) {
                int count = channel.read(step(into, done, into.length - done), (long) position + done);
                if (count < 0) {
                    throw new EOFException("the file ends early");
                }
                done += count;
            }
        }

        private static ByteBuffer step(byte[] bytes, int from, int left) {
            return ByteBuffer.wrap(bytes, from, Math.min(left, STEP_BYTES));
        }

        /** Into the page cache. */
        @Override
        public void readAhead(int position, int length) {
            reader.execute(() -> {
                try {
                    fill(position, new byte[Math.min(length, STEP_BYTES)]);
                } catch (IOException e) {
                    LOG.debug("Cannot read ahead in {}, which may have been deleted", path, e);
                }
            });
        }

        /** On another thread, since freeing a large file's pages takes long. */
        @Override
        public void delete() {
            if (share.files.remove(this)) {
                share.grew(-size);
                housekeeper.execute(() -> FileStorage.attempt("delete a spill file", () -> {
                    channel.close();
                    Files.deleteIfExists(path);
                }));
            }
        }
    }
}
