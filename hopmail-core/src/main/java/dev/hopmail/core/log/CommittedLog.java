package dev.hopmail.core.log;

import dev.hopmail.core.node.Env;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads what a member knows to be committed, for a backup. While a reader is behind, the member puts off its snapshots as far as its disk allows. */
public final class CommittedLog {
    // Longer than a reader on a slow line takes for one read.
    private static final long READER_NANOS = 10_000_000_000L;

    private final Env env;
    private final LocalLog log;
    private final Snapshots snapshots;
    private final Storage storage;
    private final int stepBytes;
    private long neededUntilNanos;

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

    /** Puts off its next snapshot for a reader that has yet to begin. False while this one is being replaced. */
    public boolean keep() {
        keepForReader();
        return storage.offerSnapshot() && !snapshots.writing();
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
        return Pedigree.of(log.end(), log.roll(), new LogPosition(commit, log.termAt(commit)), log.rollAt(commit));
    }

    public long commitIndex() {
        return log.commit();
    }

    /** As {@link Storage#readSnapshot}. */
    public void readSnapshot(long index, long position, int steps, Consumer<Storage.Piece> found) {
        if (index == 0 || index != log.snapshot().index()) {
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
            found.accept(entries.isEmpty() ? null : entries.subList(0, (int) Math.min(available, entries.size())));
        };
        if (last.index() < log.base() || (available >= 0 && log.termAt(last.index()) != last.term())) {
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
