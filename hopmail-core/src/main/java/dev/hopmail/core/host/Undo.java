package dev.hopmail.core.host;

import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** What would put an agent's memory back as it was when a turn began. */
final class Undo {
    private final Memory memory;
    private final List<Action> inverses = new ArrayList<>();

    Undo(Memory memory) {
        this.memory = memory;
    }

    // Each is called just before the change.

    void beforeValue(String key) {
        byte[] old = memory.value(key);
        inverses.add(old == null ? new Action.Remove(key) : new Action.Put(key, old.clone()));
    }

    void beforePatch(String key, int offset, int length) {
        byte[] old = Objects.requireNonNull(memory.value(key));
        inverses.add(new Action.Patch(key, offset, Arrays.copyOfRange(old, offset, offset + length)));
    }

    void beforeTimer(String name) {
        Action.SetTimer old = memory.timer(name);
        inverses.add(old == null ? new Action.CancelTimer(name) : old);
    }

    void rollBack() {
        inverses.reversed().forEach(memory::apply);
    }
}
