package dev.hopmail.core.source;

/**
 * A number for the time in which a spool can vouch that it has lost nothing untold. A reboot ends it, and so does a new folder. The
 * roster keeps each host's first. In any later one, an agent's first event of a device may follow events that are lost.
 */
public final class SpoolLife {
    /** Of a host that has no connector, or that the roster has yet to hear of. */
    public static final long NONE = 0;
    /** Equals no spool's. */
    public static final long DOUBTED = -1;

    private SpoolLife() {}

    public static long of(long random) {
        return random >>> 1 | 1;
    }
}
