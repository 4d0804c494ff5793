package dev.hopmail.core.flow;

/**
 * What a group lets each other group have on the way to it.
 *
 * @param mailBytes of unanswered mail
 * @param largestParcel the footprint of the largest agent that it has memory for
 */
public record Grant(int mailBytes, int parcels, long largestParcel) {
    public static final Grant NONE = new Grant(0, 0, Long.MAX_VALUE);

    private static final int PARCELS = 512;
    private static final int MAIL_BYTES_IN_ALL = 128 << 20;

    /** What a group that is keeping up grants, in a cluster of that many. */
    public static Grant among(int groups) {
        return new Grant(Math.clamp(MAIL_BYTES_IN_ALL / groups, 1 << 20, 8 << 20), PARCELS, Long.MAX_VALUE);
    }

    /** Slows arrivals, to a trickle at most. With none at all, busy depots would each wait for the others to take an agent. */
    public Grant withParcels(int most) {
        return new Grant(mailBytes, Math.clamp(most, 1, parcels), largestParcel);
    }

    public Grant withLargestParcel(long footprint) {
        return new Grant(mailBytes, parcels, footprint);
    }
}
