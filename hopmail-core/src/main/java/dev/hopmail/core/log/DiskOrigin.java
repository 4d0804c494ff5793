package dev.hopmail.core.log;

import java.util.Collection;
import java.util.Collections;

/** What a voter knows of where its disk came from. */
public enum DiskOrigin {
    /** It knows nothing against it, as after a kill or a power cut. */
    OWN,
    /** It is a copy, or is older than its machine's evidence, and its group has not vouched for it since. */
    COPY,
    EMPTY,
    /** An operator has vouched for it, and its group has not yet. */
    TRUSTED;

    /**
     * Whether a group whose votes came from those disks may have gone back in time. A minority of any kind is repaired by
     * the others, and empty disks without a copy are a group that is being founded.
     */
    static boolean suggestRestore(Collection<DiskOrigin> votes, int voters) {
        int doubtful = votes.size() - Collections.frequency(votes, OWN) - Collections.frequency(votes, TRUSTED);
        return votes.contains(COPY) && voters - doubtful <= voters / 2;
    }
}
