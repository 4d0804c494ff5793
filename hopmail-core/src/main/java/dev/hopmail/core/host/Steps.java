package dev.hopmail.core.host;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A queue of steps, linked through the steps themselves. */
final class Steps {
    private @Nullable Step first;
    private @Nullable Step last;
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    int size() {
        return size;
    }

    Step first() {
        return Objects.requireNonNull(first);
    }

    void add(Step step) {
        if (last == null) {
            first = step;
        } else {
            last.next = step;
        }
        last = step;
        size++;
    }

    void addFirst(Step step) {
        step.next = first;
        first = step;
        if (size++ == 0) {
            last = step;
        }
    }

    Step remove() {
        Step step = first();
        first = step.next;
        step.next = null;
        if (--size == 0) {
            last = null;
        }
        return step;
    }
}
