package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.DiskMark;
import dev.hopmail.core.log.ReplayBudget;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.Era;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's data folder, which gives each of its members a {@link Storage}. Thread-safe. */
public final class FileStorage implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(FileStorage.class);
    private static final int READERS = 3;
    private static final long TIDY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int ROOM_SEGMENTS = 4;

    final DiskTuning tuning;
    final SnapshotFiles snapshots;
    final WalWriter writer;
    final WalReader reader;
    final EvidenceFiles evidence;
    final Departures departures;
    final CopyMarks copyMarks;
    final ExecutorService readers = threads("disk-reader", READERS);

    // One thread, so that all changes to snapshot files happen in the order asked for.
    final ExecutorService snapshotThread = threads("snapshot-writer", 1);

    final ReplayBudget replayBudget = new ReplayBudget();
    final SnapshotTurns snapshotTurns = new SnapshotTurns();

    private final ExecutorService housekeeper = threads("wal-housekeeper", 1);
    private final ExecutorService freeingThread = threads("file-freer", 1);
    private final Map<Integer, MemberStorage> members = new ConcurrentHashMap<>();

    private final DataFolder folder;
    private final Segments segments;
    private final Disk disk;
    private final GradualDeleter deleter;
    private final DiskFaults faults;
    private final AtomicLong tidyAtNanos = new AtomicLong(System.nanoTime());
    // Counts against a group that has nothing here. Any repair ends that, or no new group could be founded on two such
    // servers.
    private volatile String damage;
    private volatile boolean shortOfRoom;
    private @Nullable SpillFolder spill;
    private boolean closed;

    private FileStorage(DataFolder folder, DiskFaults faults, DiskTuning tuning) throws IOException {
        this.folder = folder;
        this.tuning = tuning;
        this.faults = faults;
        disk = new Disk(folder.formatFile(), faults);
        deleter = new GradualDeleter(disk, freeingThread);
        snapshots = new SnapshotFiles(folder.snapshots(), disk, deleter::delete);
        evidence = new EvidenceFiles(folder.root(), folder.identity(), faults.rebooted());
        departures = new Departures(folder.root());
        long startNanos = System.nanoTime();
        Recovery recovery = new Recovery(folder.wal(), disk, snapshots);
        if (!recovery.used().isEmpty()) {
            long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            LOG.info("Read {} log files in {} ms", recovery.used().size(), millis);
        }
        damage = recovery.damage();
        recovery.scars().forEach(scar -> LOG.warn("The log in {} has damage: {}", folder.wal(), scar));
        copyMarks = new CopyMarks(folder, recovery.holdings().keySet());
        segments = new Segments(folder.wal(), disk, tuning.segmentBytes(), recovery);
        reader = new WalReader(disk, segments);
        writer = new WalWriter(disk, segments, housekeeper, tuning.segmentBytes(), recovery);
        recovery.holdings().forEach((group, holding) -> members.put(group, new MemberStorage(this, group, holding)));
        writer.start();
    }

    /**
     * Locks the folder, creating it if need be, and recovers what it holds. The exception says what to do.
     *
     * @param owner one line that names this server among those of all clusters
     */
    public static FileStorage open(Path folder, String owner, DiskFaults faults) throws IOException {
        return open(folder, owner, faults, DiskTuning.DEFAULT);
    }

    static FileStorage open(Path path, String owner, DiskFaults faults, DiskTuning tuning) throws IOException {
        DataFolder folder = DataFolder.open(path, owner);
        try {
            return new FileStorage(folder, faults, tuning);
        } catch (IOException | RuntimeException e) {
            folder.close();
            throw e;
        }
    }

    /** Notes its owner, so that any other is refused, and the era of its data. */
    public void adopt(Era era) throws IOException {
        folder.write(folder.identity().in(era));
    }

    /** Notes a higher era, and says whether the disk took that. The next opening switches to it if a folder is staged, and otherwise must not serve. */
    public boolean noteNext(Era next) {
        attempt(
                "note the cluster's new era",
                () -> folder.write(folder.identity().before(next)));
        return folder.identity().next().number() >= next.number();
    }

    /** As {@link SpillFolder#open}. It is closed with this. */
    public synchronized SpillFolder openSpill(long cacheBytes) throws IOException {
        spill = SpillFolder.open(folder.root(), faults, cacheBytes);
        return spill;
    }

    public IdentityFile identity() {
        return folder.identity();
    }

    /** Whether its log cannot be written now. */
    public boolean fails() {
        return !writer.fault().isEmpty();
    }

    /** Whether no log here has an entry or a snapshot. */
    public boolean blank() {
        return damage.isEmpty()
                && members.values().stream()
                        .allMatch(member -> member.furthest().index() == 0 && member.mark() != DiskMark.DAMAGED);
    }

    /** Work that is asked for after closing is dropped, as by a crash. */
    private static ExecutorService threads(String name, int count) {
        return new ThreadPoolExecutor(
                count,
                count,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /** The storage of this server's member of a group. It can be opened once, or once more after {@link #delete}. */
    public Storage group(int group) {
        return members.computeIfAbsent(group, _ -> {
            // It would be about another log, perhaps of an earlier cluster in this folder.
            evidence.delete(group);
            return new MemberStorage(this, group, Recovery.nothing(damage));
        });
    }

    /** The groups that have something here. */
    public Set<Integer> groups() {
        return new TreeSet<>(members.keySet());
    }

    /** Frees all that a group has here, once its member has stopped. */
    public void delete(int group) {
        MemberStorage member = members.remove(group);
        if (member != null) {
            member.end();
            attempt("note where a log ended", () -> departures.note(group, member.furthest()));
            vouched(group);
            writer.write(WalRecord.drop(group), null);
            writer.sync(this::reclaim);
            snapshotThread.execute(() -> attempt("delete a snapshot", () -> snapshots.delete(group)));
        }
    }

    void vouched(int group) {
        damage = "";
        housekeeper.execute(
                () -> attempt("note that a group has vouched for this disk", () -> copyMarks.remove(group)));
    }

    /** The size of all members' snapshots. */
    long stateBytes() {
        long bytes = 0;
        for (MemberStorage member : members.values()) {
            bytes += member.snapshotBytes();
        }
        return bytes;
    }

    /** Whether an entry in that segment has fallen so far behind that it holds too much of the log in place. */
    boolean tooOld(long segment, long limitBytes) {
        return segments.newest() - segment > limitBytes / tuning.segmentBytes();
    }

    void reclaim() {
        housekeeper.execute(() -> attempt(
                "free old log files",
                () -> segments.reclaim(
                        shortOfRoom, number -> members.values().stream().anyMatch(member -> member.needs(number)))));
    }

    /** Whether the disk is so nearly full that the log should be kept as short as can be, while snapshots still fit. */
    boolean shortOfRoom() {
        return shortOfRoom;
    }

    /** Gives back room that is kept for no purpose, also while nothing is written. From any thread, as often as wanted. */
    void tidySoon() {
        long due = tidyAtNanos.get();
        long now = System.nanoTime();
        if (now - due >= 0 && tidyAtNanos.compareAndSet(due, now + TIDY_NANOS)) {
            housekeeper.execute(() -> attempt("free spare files", this::tidy));
        }
    }

    private void tidy() throws IOException {
        long largest = members.values().stream()
                .mapToLong(MemberStorage::snapshotBytes)
                .max()
                .orElse(0);
        shortOfRoom = disk.freeBytes(folder.root()) < largest + ROOM_SEGMENTS * tuning.segmentBytes();
        deleter.hurry(shortOfRoom);
        snapshotThread.execute(() ->
                attempt("delete a spare snapshot", () -> snapshots.shedSpareOver(2 * largest + tuning.segmentBytes())));
        if (shortOfRoom) {
            reclaim();
        }
        segments.shedSpare();
    }

    interface Chore {
        void run() throws IOException;
    }

    /** For work whose failure costs only space or time. */
    static void attempt(String what, Chore chore) {
        try {
            chore.run();
        } catch (IOException e) {
            LOG.warn("Cannot {}: {}", what, e.toString());
        }
    }

    /** Syncs what was written and releases the folder. No callback is started after this. */
    @Override
    public synchronized void close() throws IOException {
        if (closed) {
            return;
        }
        closed = true;
        members.values().forEach(MemberStorage::end);
        try (folder) {
            writer.stop();
            List.of(readers, snapshotThread, housekeeper).forEach(ExecutorService::close);
            deleter.hurry(true);
            freeingThread.close();
            writer.closeFiles();
            evidence.close();
            if (spill != null) {
                attempt("delete the spill files", spill::close);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while closing the data folder");
        }
    }
}
