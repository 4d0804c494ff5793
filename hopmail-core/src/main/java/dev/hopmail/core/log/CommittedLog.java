package dev.hopmail.core.log;

import dev.hopmail.core.node.Env;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads what a member knows to be committed, for a backup. While a reader is behind, the member puts off its snapshots as far as its disk allows. */
public final class CommittedLog {
    // Longer than a reader on a slow line takes for one read.
    private static final long READER_NANOS = 10_000_000_000L;
    private static final long DRAFT_POLL_NANOS = 100_000_000;
    // A reader that has missed a few repeats has probably ended, and another may have the pin.
    private static final long PIN_CLAIM_NANOS = 3_000_000_000L;

    private final Env env;
    private final LocalLog log;
    private final Snapshots snapshots;
    private final Storage storage;
    private final int stepBytes;
    private long neededUntilNanos;
    private long pinnedBase;
    /** 0 while nothing is pinned. */
    private long pinnedThrough;

    private long pinnedNanos;

    CommittedLog(LocalLog log, Snapshots snapshots, Raft.Setup setup) {
        this.snapshots = snapshots;
        this.log = log;
        this.storage = setup.storage();
        this.stepBytes = setup.tuning().frameBytes();
        this.env = setup.env();
        this.neededUntilNanos = env.nanos();
    }

    /** Whether a reader will probably ask for something that another snapshot would free. */
    boolean readerIsBehind() {
        return env.nanos() - neededUntilNanos < 0;
    }

    /**
     * Puts off its next snapshot for a reader that has yet to begin. Gives the one to start from, or null while it is being
     * replaced. One that is still being written leaves the least log to copy, since the cut need not wait for it.
     */
    public @Nullable LogPosition keep() {
        keepForReader();
        if (snapshots.writing()) {
            return snapshots.justBegun();
        }
        return storage.offerSnapshot() ? snapshot() : null;
    }

    /** As {@link Storage#pin}, for one reader at a time. It lasts while the reader repeats it. */
    public void pin(long from, long through) {
        keepForReader();
        long base = log.snapshot().index();
        if (pinnedThrough != 0 && through == pinnedThrough) {
            pinnedNanos = env.nanos();
        } else if (base <= from
                && from < through
                && !snapshots.willHave(from)
                && !snapshots.receiving()
                && (pinnedThrough == 0 || env.nanos() - pinnedNanos > PIN_CLAIM_NANOS)) {
            pinnedBase = base;
            pinnedThrough = through;
            pinnedNanos = env.nanos();
            storage.pin(through);
            unpinOnceIdle(through);
        }
    }

    private void unpinOnceIdle(long through) {
        env.schedule(READER_NANOS, () -> {
            if (pinnedThrough == through && env.nanos() - pinnedNanos < READER_NANOS) {
                unpinOnceIdle(through);
            } else if (pinnedThrough == through) {
                pinnedThrough = 0;
                storage.unpin();
            }
        });
    }

    private boolean pinnedAfter(LogPosition last) {
        return last.index() >= pinnedBase && last.index() < pinnedThrough && termAt(last.index()) == last.term();
    }

    /** A snapshot may have covered entries whose replacements had yet to reach the disk, and so the pin. */
    private boolean follow(LogPosition last, List<LogEntry> entries) {
        return IntStream.range(0, entries.size()).allMatch(i -> entries.get(i).term() == termAt(last.index() + 1 + i));
    }

    /** Also below the log's base, where only the history still knows. */
    private long termAt(long index) {
        return index >= log.base() ? log.termAt(index) : log.roll().history().termAt(index, log.lastTerm());
    }

    private void keepForReader() {
        neededUntilNanos = env.nanos() + READER_NANOS;
    }

    /** The last entry that its snapshot covers. */
    public LogPosition snapshot() {
        return new LogPosition(log.snapshot().index(), log.snapshot().term());
    }

    /** Where the log ends, committed or not. */
    public LogPosition end() {
        return log.end();
    }

    public Pedigree pedigree() {
        long commit = log.commit();
        return Pedigree.of(
                log.end(),
                log.roll(),
                new LogPosition(commit, log.termAt(commit)),
                log.rollAt(commit),
                log.digestAt(commit));
    }

    /** As {@link Fingerprints#digestAt}, committed or not. */
    public long digestAt(LogPosition entry) {
        return log.digestAt(entry.index(), entry.term());
    }

    /** That of its snapshot. */
    public DigestTrail trail() {
        return log.snapshot().trail();
    }

    public long commitIndex() {
        return log.commit();
    }

    /** As {@link Storage#readSnapshot}. One that is still being written gives empty pieces. */
    public void readSnapshot(long index, long position, int steps, Consumer<Storage.Piece> found) {
        if (snapshots.willHave(index)) {
            keepForReader();
            env.schedule(DRAFT_POLL_NANOS, () -> found.accept(new Storage.Piece(List.of(), position)));
        } else if (index == 0 || (index != log.snapshot().index() && index != pinnedBase)) {
            found.accept(new Storage.Piece(List.of(), Storage.Piece.GONE));
        } else {
            keepForReader();
            storage.readSnapshot(index, position, steps * stepBytes, found);
        }
    }

    /**
     * Gives some of the entries that follow that one, up to {@code through}, which are valid only during the callback. Gives null if
     * they have gone, or this log has another entry in that place.
     */
    public void readAfter(LogPosition last, long through, int steps, Consumer<@Nullable List<LogEntry>> found) {
        // An entry that is not committed yet may be replaced while the read is under way.
        long available = through - last.index();
        Consumer<List<LogEntry>> committed = entries -> {
            if (!entries.isEmpty() && entries.size() < available) {
                keepForReader();
            }
            List<LogEntry> wanted = entries.subList(0, (int) Math.min(available, entries.size()));
            found.accept(
                    wanted.isEmpty() || (last.index() < log.snapshot().index() && !follow(last, wanted))
                            ? null
                            : wanted);
        };
        if (last.index() < log.base() && pinnedAfter(last)) {
            log.read(last.index() + 1, steps * stepBytes, committed);
        } else if (last.index() < log.base() || (available >= 0 && log.termAt(last.index()) != last.term())) {
            found.accept(null);
        } else if (available <= 0) {
            found.accept(List.of());
        } else if (log.cached(last.index() + 1)) {
            committed.accept(log.cachedEntries(last.index() + 1, steps * stepBytes));
        } else {
            log.read(last.index() + 1, steps * stepBytes, committed);
        }
    }
}
