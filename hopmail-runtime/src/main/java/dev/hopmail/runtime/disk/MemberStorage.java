package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.Ballot;
import dev.hopmail.core.log.ClockNotes;
import dev.hopmail.core.log.DiskMark;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.ReplayBudget;
import dev.hopmail.core.log.RestartEvidence;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Invariant;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's share of a {@link FileStorage}. */
final class MemberStorage implements Storage {
    private interface Read<T> {
        T run() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(MemberStorage.class);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** A log is fast if it would force a new snapshot this soon after the last, even for a member that puts it off. */
    private static final double FAST_LOG_NANOS = TimeUnit.SECONDS.toNanos(40);
    /** A backup copies this much log sooner than it would wait for a snapshot. */
    private static final long SHORT_LOG_BYTES = 8 << 20;

    final EntryIndex index = new EntryIndex();
    /** Entries that snapshots have covered since they were pinned. */
    private volatile EntryIndex pinned = new EntryIndex();

    private final FileStorage files;
    private final int group;

    // So that a group's members do not all take their snapshots at the same entry.
    private final double stagger = ThreadLocalRandom.current().nextDouble(0.8, 1.2);

    private volatile @Nullable Callbacks callbacks;
    private volatile @Nullable SnapshotJob job;
    private volatile long snapshotBytes;
    private volatile LogPosition furthest;
    private volatile Statement statement;

    // The rest is for the member's thread.
    private final Renewal renewal = new Renewal();
    private @Nullable Recovered recovered;
    private Consumer<Recovered> onDamage = _ -> {};
    private Snapshot snapshot;
    private long logBytes;
    private long unsyncedBytes;
    private long addedReplayCost;
    private long footprint = Long.MAX_VALUE;
    private long footprintAtSnapshot = Long.MAX_VALUE;
    private long pinnedThrough;
    private long movedFrom;
    private boolean hasTurn;
    private long snapshotAtNanos = System.nanoTime();
    private long nextTryNanos = System.nanoTime();

    MemberStorage(FileStorage files, int group, Recovery.Holding holding) {
        this.files = files;
        this.group = group;
        recovered = holding.recovered();
        statement = holding.statement();
        snapshot = holding.snapshot;
        snapshotBytes = holding.snapshotBytes;
        index.clear(snapshot.index());
        furthest = new LogPosition(snapshot.index(), snapshot.term());
        for (SegmentScan.Found found : holding.entries) {
            furthest = new LogPosition(found.record().index(), found.record().term());
            index.add(found.record().index(), found.place());
            logBytes += found.place().bytes();
        }
    }

    @Override
    public Recovered open(Env env, Consumer<Recovered> damaged) {
        Invariant.check(recovered != null, "group " + group + "'s storage is opened once");
        Recovered found = Objects.requireNonNull(recovered);
        recovered = null;
        onDamage = damaged;
        callbacks = new Callbacks(env);
        if (!found.damage().isEmpty()) {
            LOG.warn(
                    "Group {} may have lost data here, which its other members will restore: {}",
                    group,
                    found.damage());
        }
        return found;
    }

    private Callbacks callbacks() {
        return Objects.requireNonNull(callbacks, "the storage has not been opened");
    }

    @Override
    public void save(Ballot next) {
        state(new Statement(next, statement.end(), statement.mark(), statement.damage()));
    }

    @Override
    public DiskMark mark() {
        return statement.mark();
    }

    @Override
    public void mark(DiskMark next) {
        if (next != statement.mark()) {
            state(new Statement(statement.ballot(), statement.end(), next, ""));
        }
    }

    private void state(Statement next) {
        statement = next;
        write(next.record(group), null);
    }

    @Override
    public void append(long at, long previousTerm, LogEntry entry) {
        logBytes += entry.bytes();
        unsyncedBytes += entry.bytes();
        furthest = new LogPosition(at, entry.term());
        WalRecord record = WalRecord.of(group, at, previousTerm, entry);
        statement = statement.endingWith(record);
        write(record, index);
    }

    private void write(WalRecord record, @Nullable EntryIndex into) {
        if (!callbacks().cancelled()) {
            files.writer.write(record, into);
        }
    }

    @Override
    public void sync(Runnable durable) {
        unsyncedBytes = 0;
        Callbacks asked = callbacks();
        files.writer.sync(() -> asked.post(durable), asked.env());
    }

    @Override
    public void syncSoon(Runnable durable) {
        Callbacks asked = callbacks();
        // Only a write that would be mostly padding is worth the wait.
        if (unsyncedBytes >= Disk.BLOCK_BYTES / 2 || asked.env().tickNanos() == 0) {
            sync(durable);
            return;
        }
        unsyncedBytes = 0;
        files.writer.syncSoon(() -> asked.post(durable), asked.env());
    }

    @Override
    public void read(long from, int maxBytes, Consumer<List<LogEntry>> found) {
        read(() -> files.reader.read(find(from, maxBytes)), found, false);
    }

    private List<WalPosition> find(long from, int maxBytes) {
        List<WalPosition> places = index.find(from, maxBytes);
        return places.isEmpty() ? pinned.find(from, maxBytes) : places;
    }

    /** From any thread. In this order, since an entry is pinned before the index lets go of it. */
    boolean needs(long segment) {
        return index.needs(segment) || pinned.needs(segment);
    }

    @Override
    public void pin(long through) {
        unpin();
        pinnedThrough = through;
        files.snapshotThread.execute(() -> FileStorage.attempt("pin a snapshot", () -> files.snapshots.pin(group)));
    }

    @Override
    public void unpin() {
        if (pinnedThrough != 0) {
            pinnedThrough = 0;
            pinned = new EntryIndex();
            files.snapshotThread.execute(
                    () -> FileStorage.attempt("delete a pinned snapshot", () -> files.snapshots.unpin(group)));
            files.reclaim();
        }
    }

    @Override
    public long bytesToRead(long from, int maxBytes) {
        return index.find(from, maxBytes).stream().mapToLong(WalPosition::bytes).sum();
    }

    @Override
    public void readSnapshot(long at, long position, int maxBytes, Consumer<Piece> found) {
        renewal.snapshotRead();
        read(() -> files.snapshots.read(group, at, position, maxBytes), found, true);
    }

    private <T> void read(Read<T> read, Consumer<T> found, boolean ofSnapshot) {
        Callbacks asked = callbacks();
        files.readers.execute(() -> {
            try {
                T result = read.run();
                asked.post(() -> found.accept(result));
            } catch (IOException e) {
                if (DamageException.isDamage(e)) {
                    asked.post(() -> dropDamaged(e.toString(), ofSnapshot));
                } else {
                    LOG.warn("Group {} cannot open its files, and will try again: {}", group, e.toString());
                    asked.postAfter(RETRY_NANOS, () -> read(read, found, ofSnapshot));
                }
            }
        });
    }

    /** Forgets the log, and the snapshot too if it is damaged or about to be replaced. */
    private void dropDamaged(String cause, boolean ofSnapshot) {
        LOG.error("Group {} drops what is damaged here, which its other members will restore: {}", group, cause);
        Env env = callbacks().env();
        SnapshotJob running = job;
        end();
        if (ofSnapshot || (running != null && running.finishing())) {
            snapshot = Snapshot.NONE;
            snapshotBytes = 0;
            files.snapshotThread.execute(
                    () -> FileStorage.attempt("set a snapshot aside", () -> files.snapshots.setAside(group)));
        }
        unpin();
        index.clear(snapshot.index());
        logBytes = 0;
        callbacks = new Callbacks(env);
        LogPosition end = new LogPosition(snapshot.index(), snapshot.term());
        state(new Statement(statement.ballot(), end, DiskMark.DAMAGED, cause));
        sync(() -> {});
        onDamage.accept(new Recovered(statement.ballot(), snapshot, List.of(), cause));
    }

    /** Cancels all callbacks and any draft. From any thread. */
    void end() {
        Callbacks current = callbacks;
        if (current != null) {
            current.cancel();
        }
        SnapshotJob running = job;
        if (running != null) {
            running.abandon();
        }
    }

    /** Where its log ends. From any thread. */
    LogPosition furthest() {
        return furthest;
    }

    @Override
    public LogPosition leftAt() {
        return files.departures.of(group);
    }

    @Override
    public boolean copied() {
        return files.copyMarks.has(group);
    }

    @Override
    public void vouched() {
        mark(DiskMark.NONE);
        files.vouched(group);
    }

    long snapshotBytes() {
        return snapshotBytes;
    }

    @Override
    public ReplayBudget replayBudget() {
        return files.replayBudget;
    }

    @Override
    public void addReplayCost(long bytes) {
        addedReplayCost += bytes;
    }

    @Override
    public void noteFootprint(long bytes) {
        footprint = bytes;
        files.tidySoon();
        if (files.shortOfRoom()) {
            unpin();
        }
    }

    /** Against its footprint then as well, so that a low estimate cannot ask for one snapshot after another. */
    private boolean hasShrunk() {
        return snapshotBytes > files.tuning.segmentBytes()
                && footprint < Math.min(snapshotBytes, footprintAtSnapshot) / 4;
    }

    @Override
    public boolean wantsSnapshot() {
        if (System.nanoTime() - nextTryNanos < 0 || (!fault().isEmpty() && !files.shortOfRoom())) {
            return false;
        }
        long stateBytes = files.stateBytes();
        DiskTuning sizes = files.tuning.after(
                Duration.ofNanos((long) ((System.nanoTime() - snapshotAtNanos) / stagger)),
                stateBytes,
                files.writer.busy());
        long ownLimit = Math.max(sizes.memberLogBytes(), sizes.logToState() * snapshotBytes);
        long sharedLimit = Math.max(sizes.sharedLogBytes(), sizes.logToState() * stateBytes);
        long oldest = index.oldestNeeded();
        hasTurn = (logBytes + addedReplayCost > ownLimit * stagger
                        || files.tooOld(oldest, files.shortOfRoom() ? 0 : sharedLimit)
                        || hasShrunk()
                        || renewal.wanted())
                && files.snapshotTurns.claim(group, oldest);
        return hasTurn;
    }

    @Override
    public boolean offerSnapshot() {
        double share = Math.clamp((System.nanoTime() - snapshotAtNanos) / FAST_LOG_NANOS, 0.125, 1);
        boolean shortLived = files.tooOld(index.oldestNeeded(), (long) (share * keepableBytes()));
        renewal.offer(job == null && (shortLived || logBytes > Math.max(SHORT_LOG_BYTES, snapshotBytes / 2)));
        return !renewal.wanted();
    }

    private long keepableBytes() {
        return Math.max(files.tuning.sharedLogBytes(), files.tuning.logToState() * files.stateBytes());
    }

    @Override
    public boolean canKeepLog() {
        long oldest = index.oldestNeeded();
        long limitBytes = keepableBytes();
        if (files.tooOld(oldest, limitBytes / 4)
                && oldest != movedFrom
                && logBytes < LogMove.MOST_BYTES
                && job == null) {
            movedFrom = oldest;
            LogMove move = new LogMove(files.reader, group, index, snapshot);
            Snapshot movedAfter = snapshot;
            read(
                    move::records,
                    _ -> {
                        // Queued from this thread, so that it cannot follow the group's deletion.
                        if (snapshot.equals(movedAfter)) {
                            files.writer.move(move);
                            sync(files::reclaim);
                        }
                    },
                    false);
        }
        return !files.tooOld(oldest, limitBytes) && !files.shortOfRoom() && !renewal.wanted();
    }

    @Override
    public SnapshotWriter writeSnapshot(Snapshot next, boolean urgent, Runnable failed) {
        if (urgent) {
            // A leader's snapshot may cover entries of this log that never committed.
            unpin();
        }
        long coveredBytes = logBytes;
        long coveredCost = addedReplayCost;
        long coveredFootprint = urgent ? Long.MAX_VALUE : footprint;
        SnapshotJob started = new SnapshotJob(
                files,
                group,
                callbacks(),
                urgent,
                hasTurn,
                bytes -> {
                    job = null;
                    snapshot = next;
                    furthest = furthest.max(new LogPosition(next.index(), next.term()));
                    snapshotBytes = bytes;
                    footprintAtSnapshot = coveredFootprint;
                    snapshotAtNanos = System.nanoTime();
                    logBytes -= coveredBytes;
                    addedReplayCost -= coveredCost;
                    index.copyTo(pinned, Math.min(pinnedThrough, next.index()));
                    index.cover(next.index());
                    files.reclaim();
                },
                () -> {
                    nextTryNanos = System.nanoTime() + RETRY_NANOS;
                    failed.run();
                });
        hasTurn = false;
        renewal.snapshotBegun();
        job = started;
        started.begin(next, snapshotBytes);
        return started;
    }

    @Override
    public void leaveEvidence(RestartEvidence evidence) {
        files.evidence.write(group, evidence);
    }

    @Override
    public @Nullable RestartEvidence evidence() {
        return files.evidence.read(group);
    }

    @Override
    public void dropEvidence() {
        files.evidence.delete(group);
    }

    @Override
    public void leaveClockNotes(ClockNotes notes) {
        files.evidence.writeClocks(group, notes);
    }

    @Override
    public @Nullable ClockNotes clockNotes() {
        return files.evidence.readClocks(group);
    }

    @Override
    public String fault() {
        return files.writer.fault();
    }
}
