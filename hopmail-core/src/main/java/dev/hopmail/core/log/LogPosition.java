package dev.hopmail.core.log;

import java.util.Map;

/** Where a log ends. */
public record LogPosition(long index, long term) {
    public static final LogPosition START = new LogPosition(0, 0);

    /** Whether a log that ends here is more up to date than one that ends there. */
    public boolean after(LogPosition other) {
        return term != other.term ? term > other.term : index > other.index;
    }

    /** Keeps the later position of each group. */
    public static void raise(Map<Integer, LogPosition> kept, Map<Integer, LogPosition> news) {
        news.forEach((group, position) -> kept.merge(group, position, LogPosition::max));
    }

    public LogPosition max(LogPosition other) {
        return after(other) ? this : other;
    }
}
