package dev.hopmail.core.store;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue that is usually empty, and then holds nothing. A lone item sits in the slab itself. Its owner must clear it
 * before letting go of it.
 */
@SuppressWarnings("unchecked")
public final class SlabQueue<T> extends AbstractQueue<T> {
    private final Slab slab;
    private int slot = Slab.NONE;
    private int size;

    public SlabQueue(Slab slab) {
        this.slab = slab;
    }

    private T lone() {
        return (T) slab.get(slot);
    }

    private ArrayDeque<T> several() {
        return (ArrayDeque<T>) slab.get(slot);
    }

    private ArrayDeque<T> grow() {
        if (size++ == 1) {
            ArrayDeque<T> both = new ArrayDeque<>(7);
            both.add(lone());
            slab.set(slot, both);
        }
        return several();
    }

    private void shrink() {
        if (--size == 0) {
            slot = slab.release(slot);
        } else if (size == 1) {
            slab.set(slot, several().getFirst());
        }
    }

    @Override
    public boolean offer(T item) {
        if (size > 0) {
            return grow().add(item);
        }
        slot = slab.put(item);
        size = 1;
        return true;
    }

    public void addFirst(T item) {
        if (size == 0) {
            add(item);
        } else {
            grow().addFirst(item);
        }
    }

    @Override
    public @Nullable T peek() {
        return size == 0 ? null : size == 1 ? lone() : several().getFirst();
    }

    @Override
    public @Nullable T poll() {
        if (size == 0) {
            return null;
        }
        T item = size == 1 ? lone() : several().removeFirst();
        shrink();
        return item;
    }

    @Override
    public boolean remove(@Nullable Object item) {
        boolean removed =
                size == 1 ? lone().equals(item) : size > 1 && several().removeFirstOccurrence(item);
        if (removed) {
            shrink();
        }
        return removed;
    }

    /** The first item that matches, or null. */
    public @Nullable T find(Predicate<T> test) {
        if (size <= 1) {
            return size == 1 && test.test(lone()) ? lone() : null;
        }
        for (T item : several()) {
            if (test.test(item)) {
                return item;
            }
        }
        return null;
    }

    @Override
    public void clear() {
        size = 0;
        slot = slab.release(slot);
    }

    /** Cannot remove. */
    @Override
    public Iterator<T> iterator() {
        if (size == 0) {
            return Collections.emptyIterator();
        }
        return size == 1
                ? List.of(lone()).iterator()
                : Collections.unmodifiableCollection(several()).iterator();
    }

    @Override
    public int size() {
        return size;
    }
}
