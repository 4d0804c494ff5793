package dev.hopmail.core.store;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A queue that is usually empty, and then holds nothing. Its owner must clear it before letting go of it. */
public final class SlabQueue<T> extends AbstractQueue<T> {
    private final Slab<ArrayDeque<T>> slab;
    private int slot = Slab.NONE;
    private int size;

    public SlabQueue(Slab<ArrayDeque<T>> slab) {
        this.slab = slab;
    }

    private ArrayDeque<T> grow() {
        if (size++ == 0) {
            slot = slab.put(new ArrayDeque<>(3));
        }
        return slab.get(slot);
    }

    private void shrink() {
        if (--size == 0) {
            slot = slab.release(slot);
        }
    }

    @Override
    public boolean offer(T item) {
        return grow().add(item);
    }

    public void addFirst(T item) {
        grow().addFirst(item);
    }

    @Override
    public @Nullable T peek() {
        return size == 0 ? null : slab.get(slot).getFirst();
    }

    @Override
    public @Nullable T poll() {
        if (size == 0) {
            return null;
        }
        T item = slab.get(slot).removeFirst();
        shrink();
        return item;
    }

    @Override
    public boolean remove(@Nullable Object item) {
        boolean removed = size > 0 && slab.get(slot).removeFirstOccurrence(item);
        if (removed) {
            shrink();
        }
        return removed;
    }

    /** The first item that matches, or null. */
    public @Nullable T find(Predicate<T> test) {
        if (size > 0) {
            for (T item : slab.get(slot)) {
                if (test.test(item)) {
                    return item;
                }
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
        return size == 0
                ? Collections.emptyIterator()
                : Collections.unmodifiableCollection(slab.get(slot)).iterator();
    }

    @Override
    public int size() {
        return size;
    }
}
