package dev.hopmail.core.host;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.EncodedList;
import dev.hopmail.core.uplink.Action;
import java.util.ArrayDeque;

/** Lends each turn the buffer that its actions are encoded into. Thread-safe. */
final class ActionLists {
    private static final Codec<Action> CODEC = Codec.of(Action.class);
    private static final int FIRST_BYTES = 512;
    // Together they bound what a past burst can leave behind, to 4 MiB.
    private static final int MOST_KEPT_BYTES = 4 << 10;
    private static final int MOST_KEPT = 1024;

    private final ArrayDeque<EncodedList<Action>> spare = new ArrayDeque<>();

    /** The latest to be given back, which is the likeliest to be in the processor's cache. */
    synchronized EncodedList<Action> take() {
        return spare.isEmpty() ? new EncodedList<>(CODEC, FIRST_BYTES) : spare.removeLast();
    }

    synchronized void giveBack(EncodedList<Action> list) {
        if (spare.size() < MOST_KEPT && list.capacityBytes() <= MOST_KEPT_BYTES) {
            list.clear();
            spare.add(list);
        }
    }
}
