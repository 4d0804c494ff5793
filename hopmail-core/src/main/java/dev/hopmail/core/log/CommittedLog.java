package dev.hopmail.core.log;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads what a member knows to be committed, for a backup. It keeps nothing from being snapshotted or freed. */
public final class CommittedLog {
    private final LocalLog log;
    private final Storage storage;
    private final int stepBytes;

    CommittedLog(LocalLog log, Raft.Setup setup) {
        this.log = log;
        this.storage = setup.storage();
        this.stepBytes = setup.tuning().frameBytes();
    }

    /** The last entry that its snapshot covers. */
    public LogPosition snapshot() {
        return new LogPosition(log.snapshot().index(), log.snapshot().term());
    }

    /** Where the log ends, committed or not. */
    public LogPosition end() {
        return log.end();
    }

    public long commitIndex() {
        return log.commit();
    }

    /** As {@link Storage#readSnapshot}. */
    public void readSnapshot(long index, long position, int steps, Consumer<Storage.Piece> found) {
        if (index == 0 || index != log.snapshot().index()) {
            found.accept(new Storage.Piece(List.of(), Storage.Piece.GONE));
        } else {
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
        Consumer<List<LogEntry>> committed = entries ->
                found.accept(entries.isEmpty() ? null : entries.subList(0, (int) Math.min(available, entries.size())));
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
