package dev.hopmail.core.cluster;

import java.util.List;

/**
 * The shape that the operator wants groups to have. The roster moves members until they have it.
 *
 * @param size of every group, or 0 to leave each as it is
 * @param near the regions whose depots keep a majority in the region, and so commit without crossing the WAN
 */
public record Quorums(int size, List<String> near) {
    public static final int LEAST_SIZE = 3;
    public static final int MOST_SIZE = 6;
    public static final Quorums AS_PLACED = new Quorums(0, List.of());

    /** Gives that size back, or refuses it. */
    public static int checkSize(int size) {
        if (size < LEAST_SIZE || size > MOST_SIZE) {
            throw new IllegalArgumentException("the group size must be 3 to 6, not " + size);
        }
        return size;
    }

    /** How many members a group of that size can do without. */
    public static int minority(int size) {
        return (size - 1) / 2;
    }

    public static int majority(int size) {
        return size - minority(size);
    }

    /** Reads the operator's word for a kind of quorum. */
    public static boolean isNear(String word) {
        if (!word.equals("near") && !word.equals("spread")) {
            throw new IllegalArgumentException("the quorum must be near or spread, not " + word);
        }
        return word.equals("near");
    }

    /**
     * The same for a cluster whose data matters. It refuses a near quorum until its risk is accepted.
     *
     * @param how the operator accepts it
     */
    public static boolean choosesNear(String word, boolean accepted, String how) {
        boolean near = isNear(word);
        if (near && !accepted) {
            throw new IllegalArgumentException(
                    "a near quorum acknowledges mail that only one region has, so the loss of that"
                            + " region's disks loses acknowledged mail. To accept that, add " + how);
        }
        return near;
    }
}
