package dev.hopmail.core.uplink;

/**
 * A host starts a command only under a lease, and its depot gives no attempt up before that lease is over.
 *
 * <p>A lease runs from when the host sent a frame that its leader answered, so no delay on the way lengthens it. The frames
 * are an {@link HostFrame.Offer}, and each later {@link HostFrame.Beat} that asks for the time. A leader answers those only
 * once a quorum has confirmed it, so every lease that it gives has begun before its successor's election.
 *
 * <p>So a lease must be longer than a round trip, and a rescue must wait for it. Only a command that has been put off gets a longer one.
 * Both ends count that for themselves, and the host never counts more than its depot.
 */
public final class Lease {
    public static final int MOST_EXTENSIONS = 3;
    private static final long FIRST_NANOS = 5 * HostFrame.Beat.INTERVAL_NANOS;
    // A thin line's full buffer takes nearly this long to empty.
    private static final long EXTENSION_NANOS = 10_000_000_000L;

    private Lease() {}

    /** By the host's clocks, for a command that has been put off that often. */
    public static long nanos(int putOff) {
        return FIRST_NANOS + Math.clamp(putOff, 0, MOST_EXTENSIONS) * EXTENSION_NANOS;
    }

    /** What a leader waits, since its clock may run faster. */
    public static long outlastedNanos(int putOff) {
        return nanos(putOff) * 9 / 8;
    }
}
