package dev.hopmail.core.store;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds items by their names, with linear probing. Unlike a {@code HashMap}, a miss reads one cache line and no item. */
public final class NameIndex<T> extends AbstractCollection<T> {
    private static final int FREE = 0;

    private final Function<T, String> nameOf;
    private int[] hashes = new int[16];
    private List<@Nullable T> items = emptySlots(16);
    private int size;

    public NameIndex(Function<T, String> nameOf) {
        this.nameOf = nameOf;
    }

    private static <T> List<@Nullable T> emptySlots(int count) {
        return new ArrayList<>(Collections.<@Nullable T>nCopies(count, null));
    }

    /** Never {@link #FREE}. */
    private static int hash(String name) {
        return Probing.hash(name) | Integer.MIN_VALUE;
    }

    /** The name's slot, or the free one where it would go. */
    private int find(String name) {
        int hash = hash(name);
        int mask = hashes.length - 1;
        int slot = hash & mask;
        while (hashes[slot] != FREE
                && !(hashes[slot] == hash
                        && nameOf.apply(Objects.requireNonNull(items.get(slot))).equals(name))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    public @Nullable T get(String name) {
        int slot = find(name);
        return hashes[slot] == FREE ? null : items.get(slot);
    }

    /** Probably the item of that name, without reading it. For reading ahead. */
    public @Nullable T guess(String name) {
        int hash = hash(name);
        int mask = hashes.length - 1;
        int slot = (hashes[hash & mask] == hash ? hash : hash + 1) & mask;
        return hashes[slot] == hash ? items.get(slot) : null;
    }

    /** Adds an item unless its name is taken. */
    @Override
    public boolean add(T item) {
        if (3 * size >= hashes.length) {
            List<T> all = List.copyOf(this);
            hashes = new int[2 * hashes.length];
            items = emptySlots(hashes.length);
            size = 0;
            addAll(all);
        }
        String name = nameOf.apply(item);
        int slot = find(name);
        if (hashes[slot] != FREE) {
            return false;
        }
        hashes[slot] = hash(name);
        items.set(slot, item);
        size++;
        return true;
    }

    public void removeNamed(String name) {
        int hole = find(name);
        if (hashes[hole] == FREE) {
            return;
        }
        int mask = hashes.length - 1;
        for (int slot = (hole + 1) & mask; hashes[slot] != FREE; slot = (slot + 1) & mask) {
            if (Probing.fillsHole(hashes[slot], slot, hole, mask)) {
                hashes[hole] = hashes[slot];
                items.set(hole, items.get(slot));
                hole = slot;
            }
        }
        hashes[hole] = FREE;
        items.set(hole, null);
        size--;
    }

    /** In no fixed order, and without reading the items. */
    @Override
    public Iterator<T> iterator() {
        List<T> all = new ArrayList<>(size);
        for (int slot = 0; slot < hashes.length; slot++) {
            if (hashes[slot] != FREE) {
                all.add(Objects.requireNonNull(items.get(slot)));
            }
        }
        return Collections.unmodifiableList(all).iterator();
    }

    @Override
    public int size() {
        return size;
    }
}
