package dev.hopmail.core.host;

import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** What would put an agent's memory back as it was when a turn began. */
final class Undo {
    static final int REMOVED = -1;

    private final Memory memory;
    private final List<Runnable> inverses = new ArrayList<>();

    Undo(Memory memory) {
        this.memory = memory;
    }

    // Each is called just before the change.

    void beforeValue(String key, int newLength) {
        byte[] old = memory.value(key);
        // Only a value of the same length is written over. Copying others would let a small turn double a large state.
        byte[] kept = old != null && old.length == newLength ? old.clone() : old;
        inverses.add(() -> memory.put(key, kept));
    }

    void beforePatch(String key, int offset, int length) {
        byte[] old = Objects.requireNonNull(memory.value(key));
        add(new Action.Patch(key, offset, Arrays.copyOfRange(old, offset, offset + length)));
    }

    void beforeTimer(String name) {
        Action.SetTimer old = memory.timer(name);
        add(old == null ? new Action.CancelTimer(name) : old);
    }

    private void add(Action inverse) {
        inverses.add(() -> memory.apply(inverse));
    }

    int changes() {
        return inverses.size();
    }

    /** Undoes all but the first so many changes. */
    void rollBackTo(int changes) {
        while (inverses.size() > changes) {
            inverses.removeLast().run();
        }
    }
}
