package dev.hopmail.core.uplink;

/**
 * A host starts a command only under a lease, and its depot gives no attempt up before that lease is over.
 *
 * <p>A lease runs from when the host sent a frame that its leader answered, so no delay on the way lengthens it. The frames
 * are an {@link HostFrame.Offer}, and each later {@link HostFrame.Beat} that asks for the time. A leader answers those only
 * once a quorum has confirmed it, so every lease that it gives has begun before its successor's election.
 */
public final class Lease {
    /** By the host's clocks. */
    public static final long NANOS = 5 * HostFrame.Beat.INTERVAL_NANOS;

    /** What a leader waits, since its clock may run faster. */
    public static final long OUTLASTED_NANOS = NANOS + NANOS / 8;

    private Lease() {}
}
