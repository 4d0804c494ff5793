package dev.hopmail.core.log;

import java.util.Arrays;

/**
 * The entries that this boot wrote as leader and never saw commit. Raft takes entries of one index and term for equal. But a
 * machine that was put back with its memory writes others than it had written, so the next leader's must be compared with them.
 */
final class OwnTail {
    private final LocalLog log;
    private long checkedThrough;
    private long end;

    OwnTail(LocalLog log) {
        this.log = log;
    }

    void leftOffice() {
        checkedThrough = log.commit();
        end = log.lastIndex();
    }

    /** That index, or else the last one before it that needs no comparing. */
    long lastSure(long index) {
        return checkedThrough < end ? Math.min(index, Math.max(checkedThrough, log.commit())) : index;
    }

    /** Whether a leader's entry is another than this log has under the same index and term. */
    boolean differs(long index, LogEntry entry) {
        return lastSure(index) < index
                && log.cached(index)
                && !Arrays.equals(
                        log.cachedEntry(index).data().toBytes(), entry.data().toBytes());
    }

    /** The log agrees with a leader's through there. */
    void agreed(long index) {
        checkedThrough = index >= log.lastIndex() ? end : Math.max(checkedThrough, index);
    }
}
