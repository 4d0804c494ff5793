package dev.hopmail.core.log;

/**
 * The entries that a member still needs once it has been sent a snapshot. The leader has put off its own next snapshot meanwhile.
 * If it took that at once, its disk could drop those entries, and the member would need a whole snapshot again.
 *
 * <p>The member fetches them in rounds. It is waited for while each round is clearly shorter than the last, which bounds what is kept.
 */
final class SnapshotTail {
    private long end;
    private long length;

    /** The member has just installed a snapshot. */
    void begin(long match, long lastIndex) {
        end = lastIndex;
        length = lastIndex - match;
    }

    void acknowledged(long match, long lastIndex) {
        if (awaited(lastIndex) && match >= end) {
            begin(match, lastIndex);
        }
    }

    boolean awaited(long lastIndex) {
        return 4 * (lastIndex - end) < 3 * length;
    }
}
