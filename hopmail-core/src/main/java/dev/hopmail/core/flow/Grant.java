package dev.hopmail.core.flow;

/**
 * What a group lets each other group have on the way to it.
 *
 * @param mailBytes the {@linkplain Credits credit} of the group that it is sent to
 * @param hops the parcels on the way at which a hop must wait. New, rescued and drained agents have nowhere to wait.
 *     At 0 no hop leaves, and rescued and drained agents go elsewhere
 * @param largestParcel the footprint of the largest agent that it has memory for
 * @param largestBacklog how much more it has disk for, if that is mail
 * @param held roughly what a depot holds, and so takes from the other groups on each of its servers
 */
public record Grant(int mailBytes, int hops, long largestParcel, long largestBacklog, long held) {
    public static final Grant NONE = new Grant(0, 0, Long.MAX_VALUE, Long.MAX_VALUE, 0);

    /** The most parcels on the way at which an agent may hop, or be created. */
    public static final int PARCELS = 512;
    /** The same for one that must leave its host. A busy depot takes most of a tenth of a second over each. */
    public static final int FORCED_PARCELS = 2_048;

    /** What a group that is keeping up grants, before it has shared out its credit. */
    public static final Grant USUAL = new Grant(Credits.MOST_BYTES, PARCELS, Long.MAX_VALUE, Long.MAX_VALUE, 0);

    public Grant withMailBytes(int credit) {
        return new Grant(credit, hops, largestParcel, largestBacklog, held);
    }

    /** Slows hops, to a trickle at most. With none at all, busy depots would each wait for the others to take an agent. */
    public Grant withHops(int most) {
        return new Grant(mailBytes, Math.clamp(most, 1, hops), largestParcel, largestBacklog, held);
    }

    /** For a depot whose hosts may be gone. */
    public Grant withoutHops() {
        return new Grant(mailBytes, 0, largestParcel, largestBacklog, held);
    }

    public Grant withLargestParcel(long footprint, long backlog) {
        return new Grant(mailBytes, hops, footprint, backlog, held);
    }

    public Grant withHeld(long footprint) {
        return new Grant(mailBytes, hops, largestParcel, largestBacklog, footprint);
    }
}
