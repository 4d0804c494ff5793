package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.node.Invariant;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A queue of transmissions, linked through them, so that any can leave it in constant time. */
final class TransmissionList {
    /** Whether its members wait to be sent, and so count against their senders' shares. */
    final boolean waiting;
    /** Why their mail is still in its outbox, for operators. */
    final Supplier<String> reason;

    private final Runnable filled;
    private @Nullable Transmission first;
    private @Nullable Transmission last;
    private int size;

    TransmissionList(boolean waiting, Supplier<String> reason) {
        this(waiting, reason, () -> {});
    }

    /** {@code filled} is run each time that it stops being empty. */
    TransmissionList(boolean waiting, Supplier<String> reason, Runnable filled) {
        this.filled = filled;
        this.waiting = waiting;
        this.reason = reason;
    }

    @Nullable
    Transmission first() {
        return first;
    }

    int size() {
        return size;
    }

    /** The action must leave the list as it is. */
    void forEach(Consumer<Transmission> action) {
        for (Transmission next = first; next != null; next = next.after) {
            action.accept(next);
        }
    }

    void addLast(Transmission added) {
        link(added, last, null);
    }

    void addFirst(Transmission added) {
        link(added, null, first);
    }

    private void link(Transmission added, @Nullable Transmission before, @Nullable Transmission after) {
        Invariant.check(added.list == null, "a transmission is on one list at most");
        added.list = this;
        join(before, added);
        join(added, after);
        if (size++ == 0) {
            filled.run();
        }
    }

    void remove(Transmission removed) {
        join(removed.before, removed.after);
        removed.list = null;
        removed.before = null;
        removed.after = null;
        size--;
    }

    private void join(@Nullable Transmission before, @Nullable Transmission after) {
        if (before == null) {
            first = after;
        } else {
            before.after = after;
        }
        if (after == null) {
            last = before;
        } else {
            after.before = before;
        }
    }
}
