package dev.hopmail.core.host;

import dev.hopmail.core.uplink.Actions;
import java.util.ArrayDeque;

/** Lends each turn the buffer that its actions are encoded into. Thread-safe. */
final class ActionDrafts {
    private static final int FIRST_BYTES = 512;
    // Together they bound what a past burst can leave behind, to 4 MiB.
    private static final int MOST_KEPT_BYTES = 4 << 10;
    private static final int MOST_KEPT = 1024;

    private final ArrayDeque<Actions.Draft> spare = new ArrayDeque<>();

    /** The latest to be given back, which is the likeliest to be in the processor's cache. */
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
