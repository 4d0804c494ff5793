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

    /** Called just before the change is applied. */
    void before(Action change) {
        inverses.add(inverse(change));
    }

    void rollBack() {
        inverses.reversed().forEach(memory::apply);
    }

    private Action inverse(Action action) {
        return switch (action) {
            case Action.Patch(String key, int offset, byte[] bytes) ->
                new Action.Patch(
                        key,
                        offset,
                        Arrays.copyOfRange(Objects.requireNonNull(memory.value(key)), offset, offset + bytes.length));
            case Action.Put put -> restoreValue(put.key());
            case Action.Remove remove -> restoreValue(remove.key());
            case Action.SetTimer timer -> restoreTimer(timer.name());
            case Action.CancelTimer cancel -> restoreTimer(cancel.name());
            default -> throw new IllegalStateException("changes no memory: " + action);
        };
    }

    private Action restoreValue(String key) {
        byte[] old = memory.value(key);
        return old == null ? new Action.Remove(key) : new Action.Put(key, old.clone());
    }

    private Action restoreTimer(String name) {
        Action.SetTimer old = memory.timer(name);
        return old == null ? new Action.CancelTimer(name) : old;
    }
}
