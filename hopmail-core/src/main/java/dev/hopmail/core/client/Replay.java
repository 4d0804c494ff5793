package dev.hopmail.core.client;

import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Settles one writer's records in order. One whose content and time prove nothing may be old, or from a counter that has
 * started again, so it is held. It is a duplicate if its run rises on through all the latest records that the agent keeps.
 */
final class Replay {
    private static final long LONGEST_PROOF_NANOS = 30_000_000_000L;
    private static final long NANOS_A_RECORD = 1_000_000;

    private record Held(SourceEntry entry, Fate fate) {}

    private final Queue<Held> held = new ArrayDeque<>(0);
    private final ReplayLull lull;
    private long lastPosition;
    private long heldSince;
    private int matches;

    Replay(ReplayLull lull) {
        this.lull = lull;
    }

    void take(SourceEntry entry, Fate told, long nanos) {
        Fate fate =
                told == Fate.PRESUMED_DUPLICATE && entry.letter.micros() == SourceLetter.NO_TIME ? Fate.UNPROVEN : told;
        boolean mayBeOld = fate == Fate.UNPROVEN || fate == Fate.PRESUMED_DUPLICATE || fate == Fate.DUPLICATE;
        if (!mayBeOld || entry.position() < lastPosition) {
            endUnproven();
        }
        if (held.isEmpty() && fate != Fate.UNPROVEN) {
            entry.settle(fate);
            return;
        }
        heldSince = held.isEmpty() ? nanos : heldSince;
        lull.count(1);
        held.add(new Held(entry, fate));
        matches = fate != Fate.DUPLICATE ? 0 : entry.position() > lastPosition ? matches + 1 : matches;
        lastPosition = entry.position();
        if (matches == SourceMark.LATEST) {
            release(Fate.DUPLICATE);
        }
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    /** How long to wait for the next record. A run that only trickles must end some day. */
    long lullNanos(long now) {
        return now - heldSince < LONGEST_PROOF_NANOS + held.size() * NANOS_A_RECORD ? lull.nanos() : 0;
    }

    void endUnproven() {
        release(Fate.UNPROVEN);
    }

    private void release(Fate verdict) {
        lull.count(-held.size());
        for (Held each = held.poll(); each != null; each = held.poll()) {
            each.entry().settle(each.fate() == Fate.UNPROVEN ? verdict : each.fate());
        }
    }

    /** Hands back what it holds, unsettled. */
    void drain(Consumer<SourceEntry> taker) {
        lull.count(-held.size());
        for (Held each = held.poll(); each != null; each = held.poll()) {
            taker.accept(each.entry());
        }
    }
}
