package dev.hopmail.core.host;

import dev.hopmail.core.uplink.Actions;
import java.util.ArrayDeque;

/** Lends each turn the buffer that its actions are encoded into. */
final class ActionDrafts {
    private static final int FIRST_BYTES = 512;
    private static final int MOST_OWN_BYTES = 256 << 10;
    // Together they bound what a past burst can leave behind, to 4 MiB.
    private static final int MOST_KEPT_BYTES = 4 << 10;
    private static final int MOST_KEPT = 1024;

    private final ArrayDeque<Actions.Draft> spare = new ArrayDeque<>();
    // Turns on the host's thread run one at a time, so one draft serves them all, with no lock.
    private Actions.Draft own = new Actions.Draft(FIRST_BYTES);
    private boolean ownLent;

    /** On the host's thread. */
    Actions.Draft takeHere() {
        if (ownLent) {
            own = new Actions.Draft(FIRST_BYTES);
        }
        ownLent = true;
        return own;
    }

    /** Returns the last that {@link #takeHere} gave. One that is not returned, as by a turn that blocks, is replaced. */
    void giveBackHere() {
        own.clear();
        ownLent = false;
    }

    /** On the host's thread, as a job ends. Nothing would count what a large turn had left here. */
    void shed() {
        if (own.capacityBytes() > MOST_OWN_BYTES) {
            own = new Actions.Draft(FIRST_BYTES);
        }
    }

    /** From any thread: the latest to be given back, which is the likeliest to be in the processor's cache. */
    synchronized Actions.Draft take() {
        return spare.isEmpty() ? new Actions.Draft(FIRST_BYTES) : spare.removeLast();
    }

    synchronized void giveBack(Actions.Draft draft) {
        if (spare.size() < MOST_KEPT && draft.capacityBytes() <= MOST_KEPT_BYTES) {
            draft.clear();
            spare.add(draft);
        }
    }
}
