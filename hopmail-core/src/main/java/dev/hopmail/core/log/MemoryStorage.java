package dev.hopmail.core.log;

import dev.hopmail.core.node.Env;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A disk in memory, with seeded delays and faults, for the simulator and the test kit. It outlives its member's boots. */
public final class MemoryStorage implements Storage {
    private record Stored(long previousTerm, LogEntry entry) {}

    /** What a machine remembers about one place for a disk. */
    private static final class Machine {
        @Nullable
        RestartEvidence evidence;

        @Nullable
        ClockNotes clockNotes;
    }

    private record Pin(long index, List<byte[]> chunks, long through, Map<Long, Stored> entries) {}

    private @Nullable Pin pin;
    private boolean keepsLog = true;
    private final ReplayBudget replayBudget = new ReplayBudget();
    private final SplittableRandom random;
    private Machine machine = new Machine();
    private long minSyncNanos = 200_000;
    private long maxSyncNanos = 1_000_000;
    private long snapshotEveryBytes = 1 << 20;
    private LongUnaryOperator writeNanos = _ -> 0;

    // What is durable.
    private final TreeMap<Long, Stored> entries = new TreeMap<>();
    private Ballot ballot = Ballot.NONE;
    private Snapshot snapshot = Snapshot.NONE;
    private List<byte[]> chunks = List.of();
    private String damage = "";
    private DiskMark mark = DiskMark.NONE;
    private boolean copied;
    private LogPosition leftAt = LogPosition.START;

    // What a crash takes.
    private final ArrayDeque<Runnable> unsynced = new ArrayDeque<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable Env env;
    private Consumer<Recovered> onDamage = _ -> {};
    private int boots;
    private boolean syncing;
    private long bytesSinceSync;

    private long bytesSinceSnapshot;
    private String fault = "";

    public MemoryStorage(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Each sync takes a random time between these. */
    public void syncDelay(long minNanos, long maxNanos) {
        minSyncNanos = minNanos;
        maxSyncNanos = maxNanos;
    }

    /** Each sync also takes the time that this gives for its bytes. */
    public void writeDelay(LongUnaryOperator nanosForBytes) {
        writeNanos = nanosForBytes;
    }

    /** Asks for a snapshot after that much log. */
    public void snapshotEvery(long bytes) {
        snapshotEveryBytes = bytes;
    }

    /** Stops all syncs for that cause, or with an empty one lets them go on. */
    public void fail(String cause) {
        fault = cause;
        startSync();
    }

    /** Ends the member's boot. A random number of its last unsynced writes are lost. */
    public void crash() {
        unpin();
        for (int kept = random.nextInt(unsynced.size() + 1); kept > 0; kept--) {
            unsynced.remove().run();
        }
        unsynced.clear();
        waiting.clear();
        syncing = false;
        env = null;
        boots++;
    }

    /** Another disk with the same settings and what is durable now: to restart on later, as an old disk. */
    public MemoryStorage copy() {
        MemoryStorage copy = new MemoryStorage(random.nextLong());
        copy.syncDelay(minSyncNanos, maxSyncNanos);
        copy.snapshotEvery(snapshotEveryBytes);
        copy.entries.putAll(entries);
        copy.ballot = ballot;
        copy.snapshot = snapshot;
        copy.chunks = chunks;
        copy.damage = damage;
        copy.mark = mark;
        copy.copied = copied;
        copy.leftAt = leftAt;
        copy.machine = machine;
        return copy;
    }

    /** As {@link #copy}, to run on while this one's machine keeps its memory. */
    public MemoryStorage copyToAnotherMachine() {
        MemoryStorage copy = copy();
        copy.machine = new Machine();
        return copy;
    }

    /** Gives its machine what that disk's has in memory, as a snapshot of a running machine does. */
    public void takeMemoryOf(MemoryStorage other) {
        machine.evidence = other.machine.evidence;
        machine.clockNotes = other.machine.clockNotes;
    }

    /** Replaces its snapshot at once, as in a folder that no member has run on. */
    public void install(Snapshot description, List<byte[]> contents) {
        snapshot = description;
        chunks = List.copyOf(contents);
    }

    /** The chunks of the snapshot that is durable. */
    public List<byte[]> chunks() {
        return chunks;
    }

    /** What a start would find now. Unlike that of a real disk, it has every entry's data. */
    public Recovered durable() {
        Stored first = entries.get(snapshot.index() + 1);
        List<LogEntry> log = first == null || first.previousTerm() != snapshot.term()
                ? List.of()
                : entries.tailMap(snapshot.index(), false).values().stream()
                        .map(Stored::entry)
                        .toList();
        return new Recovered(ballot, snapshot, log, damage);
    }

    /** Whether that very entry has been synced there. */
    public boolean holds(long index, LogEntry entry) {
        Stored stored = entries.get(index);
        return stored != null && stored.entry().equals(entry);
    }

    /** Makes this a copy of files, which unlike an image of a disk can tell that it is one. */
    public void markCopied() {
        copied = true;
    }

    /** What a server that leaves the group notes before it deletes this. */
    public LogPosition end() {
        LogPosition end = leftAt.max(new LogPosition(snapshot.index(), snapshot.term()));
        return entries.isEmpty()
                ? end
                : end.max(new LogPosition(
                        entries.lastKey(),
                        entries.lastEntry().getValue().entry().term()));
    }

    /** Makes this the disk of a server that has been in the group before. */
    public void rejoinAfter(LogPosition end) {
        leftAt = end;
    }

    /** As {@link #crash}, and the machine's memory goes too. */
    public void cutPower() {
        crash();
        machine.evidence = null;
        machine.clockNotes = null;
    }

    /** Destroys the snapshot, or the synced log from a random entry on. A running member finds out at once. */
    public void damage() {
        Env running = env;
        crash();
        damage = "simulated damage";
        if (entries.isEmpty() || random.nextInt(3) == 0) {
            snapshot = Snapshot.NONE;
            chunks = List.of();
        } else {
            entries.tailMap(random.nextLong(entries.firstKey(), entries.lastKey() + 1))
                    .clear();
        }
        reopen(running);
    }

    private void reopen(@Nullable Env running) {
        if (running != null) {
            Consumer<Recovered> member = onDamage;
            int boot = boots;
            running.execute(() -> {
                if (boot == boots) {
                    member.accept(open(running, member));
                }
            });
        }
    }

    @Override
    public Recovered open(Env thread, Consumer<Recovered> damaged) {
        crash();
        env = thread;
        onDamage = damaged;
        entries.headMap(snapshot.index(), true).clear();
        Recovered found = durable();
        if (found.entries().isEmpty()) {
            entries.clear();
        }
        return found;
    }

    @Override
    public void save(Ballot next) {
        if (env != null) {
            unsynced.add(() -> ballot = next);
        }
    }

    @Override
    public void append(long index, long previousTerm, LogEntry entry) {
        if (env != null) {
            bytesSinceSnapshot += entry.bytes();
            bytesSinceSync += entry.bytes();
            unsynced.add(() -> {
                entries.tailMap(index).clear();
                if (!entries.containsKey(index - 1)) {
                    entries.clear();
                }
                // Only now, as a real disk's thread may, so that an array that is used again too soon is noticed.
                entries.put(
                        index, new Stored(previousTerm, entry.with(entry.data().copy())));
            });
        }
    }

    @Override
    public void sync(Runnable durable) {
        waiting.add(durable);
        startSync();
    }

    private void startSync() {
        if (syncing || waiting.isEmpty() || !fault.isEmpty()) {
            return;
        }
        syncing = true;
        int writes = unsynced.size();
        int callbacks = waiting.size();
        long nanos = syncNanos() + writeNanos.applyAsLong(bytesSinceSync);
        bytesSinceSync = 0;
        later(nanos, () -> {
            syncing = false;
            if (fault.isEmpty()) {
                for (int i = 0; i < writes; i++) {
                    unsynced.remove().run();
                }
                List<Runnable> done = List.copyOf(waiting.subList(0, callbacks));
                waiting.subList(0, callbacks).clear();
                startSync();
                done.forEach(Runnable::run);
            }
        });
    }

    private long syncNanos() {
        return random.nextLong(minSyncNanos, maxSyncNanos + 1);
    }

    private void later(long nanos, Runnable task) {
        int boot = boots;
        if (env != null) {
            env.schedule(nanos, () -> {
                if (boot == boots) {
                    task.run();
                }
            });
        }
    }

    private long readNanos() {
        return random.nextLong(10_000, 300_000);
    }

    @Override
    public void read(long index, int maxBytes, Consumer<List<LogEntry>> found) {
        List<LogEntry> read = entriesFrom(index, maxBytes);
        later(readNanos(), () -> found.accept(read));
    }

    @Override
    public long bytesToRead(long index, int maxBytes) {
        return LogEntry.bytes(entriesFrom(index, maxBytes));
    }

    private List<LogEntry> entriesFrom(long index, int maxBytes) {
        List<LogEntry> read = new ArrayList<>();
        long bytes = 0;
        for (Stored stored; bytes < maxBytes && (stored = entryAt(index + read.size())) != null; ) {
            read.add(stored.entry());
            bytes += stored.entry().bytes();
        }
        return read;
    }

    @Override
    public ReplayBudget replayBudget() {
        return replayBudget;
    }

    @Override
    public void addReplayCost(long bytes) {
        bytesSinceSnapshot += bytes;
    }

    @Override
    public boolean wantsSnapshot() {
        return bytesSinceSnapshot >= snapshotEveryBytes && fault.isEmpty();
    }

    @Override
    public SnapshotWriter writeSnapshot(Snapshot next, boolean urgent, Runnable failed) {
        if (urgent) {
            unpin();
        }
        // A member's own snapshot is paced, so that its state changes while it is pulled.
        return new Draft(next, urgent ? 1 : 1 << random.nextInt(8), failed);
    }

    private final class Draft implements SnapshotWriter {
        private final Snapshot described;
        private final int slowness;
        private final Runnable failed;
        private final List<byte[]> written = new ArrayList<>();
        private boolean over;

        Draft(Snapshot described, int slowness, Runnable failed) {
            this.slowness = slowness;
            this.described = described;
            this.failed = failed;
        }

        @Override
        public void write(List<byte[]> more, Runnable done) {
            written.addAll(more);
            step(slowness * readNanos(), done);
        }

        @Override
        public void writeNow(byte[] chunk) {
            if (!over) {
                written.add(chunk);
            }
        }

        @Override
        public void finish(Runnable durable) {
            step(syncNanos(), () -> {
                over = true;
                snapshot = described;
                chunks = written;
                bytesSinceSnapshot = 0;
                if (pin != null) {
                    pin.entries().putAll(entries.headMap(Math.min(pin.through(), described.index()), true));
                }
                // Like a real log's segments, some covered entries linger.
                entries.headMap(described.index() - random.nextInt(8), true).clear();
                later(readNanos(), durable);
            });
        }

        private void step(long nanos, Runnable then) {
            later(nanos, () -> {
                if (!over) {
                    over = !fault.isEmpty();
                    (over ? failed : then).run();
                }
            });
        }

        @Override
        public void abandon() {
            over = true;
        }
    }

    @Override
    public void readSnapshot(long index, long position, int maxBytes, Consumer<Piece> found) {
        List<byte[]> all =
                index == snapshot.index() ? chunks : pin != null && pin.index() == index ? pin.chunks() : null;
        Piece piece = all != null ? piece(all, (int) position, maxBytes) : new Piece(List.of(), Piece.GONE);
        later(readNanos(), () -> found.accept(piece));
    }

    @Override
    public void pin(long through) {
        pin = new Pin(snapshot.index(), chunks, through, new TreeMap<>());
    }

    @Override
    public void unpin() {
        pin = null;
    }

    private @Nullable Stored entryAt(long index) {
        return pin != null && !entries.containsKey(index) ? pin.entries().get(index) : entries.get(index);
    }

    /** As on a server whose shared log is so fast that no snapshot can be put off. */
    public void keepNoLog() {
        keepsLog = false;
    }

    @Override
    public boolean canKeepLog() {
        return keepsLog;
    }

    private static Piece piece(List<byte[]> chunks, int from, int maxBytes) {
        int end = from;
        for (long bytes = 0; end < chunks.size() && bytes < maxBytes; end++) {
            bytes += chunks.get(end).length;
        }
        return new Piece(List.copyOf(chunks.subList(from, end)), end == chunks.size() ? Piece.END : end);
    }

    @Override
    public void leaveEvidence(RestartEvidence evidence) {
        machine.evidence = evidence;
    }

    @Override
    public @Nullable RestartEvidence evidence() {
        return machine.evidence;
    }

    @Override
    public void dropEvidence() {
        machine.evidence = null;
    }

    @Override
    public void leaveClockNotes(ClockNotes notes) {
        machine.clockNotes = notes;
    }

    @Override
    public @Nullable ClockNotes clockNotes() {
        return machine.clockNotes;
    }

    @Override
    public LogPosition leftAt() {
        return leftAt;
    }

    @Override
    public boolean copied() {
        return copied;
    }

    @Override
    public DiskMark mark() {
        return mark;
    }

    @Override
    public void mark(DiskMark next) {
        if (env != null) {
            unsynced.add(() -> mark = next);
        }
    }

    @Override
    public void vouched() {
        copied = false;
        if (env != null) {
            unsynced.add(() -> {
                mark = DiskMark.NONE;
                damage = "";
            });
        }
    }

    @Override
    public String fault() {
        return fault;
    }
}
