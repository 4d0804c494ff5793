package dev.hopmail.core.mail;

import dev.hopmail.api.Payload;
import dev.hopmail.core.mail.OutsideLane.Slot;
import dev.hopmail.core.mail.OutsideLane.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lane's {@link Slots}, as one list in two parts. Each piece of a tail brings slots back in the same place, and those behind it may be
 * millions. So the list is parted there once, and then grows at the end of its front.
 */
final class GappedSlots {
    private final Spiller spiller;
    private Slots front;
    /** Null unless it has some. */
    private @Nullable Slots back;

    GappedSlots(Spiller spiller) {
        this.spiller = spiller;
        this.front = new Slots(spiller);
    }

    /** One that shares what is spilled. */
    GappedSlots copy() {
        GappedSlots copy = new GappedSlots(spiller);
        copy.front = front.copy();
        copy.back = back == null ? null : back.copy();
        return copy;
    }

    void add(long entry, long digest, Stage stage, boolean canonical) {
        (back == null ? front : back).add(entry, digest, stage, canonical);
    }

    /** Puts others in the place of those between the two positions. */
    void replace(int from, int until, List<Slot> others) {
        if (until != front.size()) {
            Slots rest = new Slots(spiller);
            copy(until, size(), rest);
            Slots old = back;
            if (old != null) {
                int moved = Math.max(0, from - front.size());
                for (int index = 0; index < moved; index++) {
                    add(old.get(index, null), front);
                }
                old.dropFirst(old.size());
            }
            back = rest.size() == 0 ? null : rest;
        }
        if (from < front.size()) {
            front.truncate(from);
        }
        others.forEach(slot -> add(slot, front));
    }

    private void copy(int from, int until, Slots into) {
        for (int index = from; index < until; index++) {
            add(get(index, null), into);
        }
    }

    private static void add(Slot slot, Slots to) {
        to.add(slot.entry(), slot.digest(), slot.stage(), slot.canonical());
    }

    private Slots partOf(int index) {
        return back == null || index < front.size() ? front : back;
    }

    private int inPart(int index) {
        return back == null || index < front.size() ? index : index - front.size();
    }

    long entry(int index) {
        return partOf(index).entry(inPart(index));
    }

    Stage stage(int index) {
        return partOf(index).stage(inPart(index));
    }

    Slot get(int index, @Nullable Payload reply) {
        return partOf(index).get(inPart(index), reply);
    }

    void setStage(int index, Stage stage) {
        partOf(index).setStage(inPart(index), stage);
    }

    void replaceStage(Stage before, Stage after) {
        front.replaceStage(before, after);
        if (back != null) {
            back.replaceStage(before, after);
        }
    }

    /** The position of that entry's slot, or -1. */
    int indexOf(long entry) {
        int index = front.indexOf(entry);
        if (index >= 0 || back == null) {
            return index;
        }
        index = back.indexOf(entry);
        return index < 0 ? -1 : front.size() + index;
    }

    void dropFirst(int count) {
        int rest = count - front.size();
        front.dropFirst(Math.min(count, front.size()));
        if (rest > 0 && back != null) {
            front = back;
            back = null;
            front.dropFirst(rest);
        }
    }

    long lastEnded() {
        return Math.max(front.lastEnded(), back == null ? -1 : back.lastEnded());
    }

    boolean spillSome() {
        return front.spillSome() || (back != null && back.spillSome());
    }

    int size() {
        return front.size() + (back == null ? 0 : back.size());
    }

    int spilledSlots() {
        return front.spilledSlots() + (back == null ? 0 : back.spilledSlots());
    }

    int runs() {
        return front.runs() + (back == null ? 0 : back.runs());
    }
}
