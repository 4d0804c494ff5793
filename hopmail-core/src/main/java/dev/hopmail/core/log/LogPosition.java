package dev.hopmail.core.log;

/** Where a log ends. */
public record LogPosition(long index, long term) {
    public static final LogPosition START = new LogPosition(0, 0);

    /** Whether a log that ends here is more up to date than one that ends there. */
    public boolean after(LogPosition other) {
        return term != other.term ? term > other.term : index > other.index;
    }

    public LogPosition max(LogPosition other) {
        return after(other) ? this : other;
    }
}
