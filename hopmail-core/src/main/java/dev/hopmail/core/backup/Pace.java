package dev.hopmail.core.backup;

import java.util.HashSet;
import java.util.Set;

/** Spreads out the copying of what groups held already. What they commit meanwhile is copied as fast as it comes. */
final class Pace {
    // With more at once each would take longer, and be likelier to have its snapshot replaced.
    private static final int MOST_AT_ONCE = 4;

    private final long bytesPerSecond;
    private final Set<LogCopy> copying = new HashSet<>();
    private long freeAt;

    Pace(long bytesPerSecond, long now) {
        this.bytesPerSecond = bytesPerSecond;
        this.freeAt = now;
    }

    boolean enter(LogCopy copy) {
        return copying.contains(copy) || (copying.size() < MOST_AT_ONCE && copying.add(copy));
    }

    void leave(LogCopy copy) {
        copying.remove(copy);
    }

    /** How long to wait after copying that much. */
    long nanosAfter(long bytes, long now) {
        long wait = Math.max(0, freeAt - now);
        freeAt = now + wait + (long) (bytes * 1e9 / bytesPerSecond);
        return freeAt - now;
    }
}
