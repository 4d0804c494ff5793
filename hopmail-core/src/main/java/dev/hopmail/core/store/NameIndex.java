package dev.hopmail.core.store;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds items by their names, with linear probing. Unlike a {@code HashMap}, a miss reads one cache line and no item. */
public final class NameIndex<T> extends AbstractCollection<T> {
    /** How items are named. */
    public interface Naming<T> {
        Name nameOf(T item);

        boolean isNamed(T item, Name name);
    }

    private static final int FREE = 0;

    private final Naming<T> naming;
    private int[] hashes = new int[16];
    private @Nullable Object[] items = new Object[16];
    private int size;

    public NameIndex(Naming<T> naming) {
        this.naming = naming;
    }

    @SuppressWarnings("unchecked")
    private @Nullable T item(int slot) {
        return (T) items[slot];
    }

    /** Never {@link #FREE}. */
    private static int hash(int nameHash) {
        return Probing.hash(nameHash) | Integer.MIN_VALUE;
    }

    /** The name's slot, or the free one where it would go. */
    private int find(Name name) {
        int hash = hash(name.hash());
        int mask = hashes.length - 1;
        int slot = hash & mask;
        while (hashes[slot] != FREE
                && !(hashes[slot] == hash && naming.isNamed(Objects.requireNonNull(item(slot)), name))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    public @Nullable T get(Name name) {
        int slot = find(name);
        return hashes[slot] == FREE ? null : item(slot);
    }

    /** Brings the slot of the name with that hash into the cache. The result means nothing. */
    public long peek(int nameHash) {
        int slot = hash(nameHash) & (hashes.length - 1);
        return hashes[slot] + (items[slot] == null ? 0L : 1L);
    }

    /** Probably the item whose name has that hash, without reading it. For reading ahead. */
    public @Nullable T guess(int nameHash) {
        int hash = hash(nameHash);
        int mask = hashes.length - 1;
        int slot = (hashes[hash & mask] == hash ? hash : hash + 1) & mask;
        return hashes[slot] == hash ? item(slot) : null;
    }

    /** Adds an item unless its name is taken. */
    @Override
    public boolean add(T item) {
        if (3 * size >= hashes.length) {
            grow();
        }
        Name name = naming.nameOf(item);
        int slot = find(name);
        if (hashes[slot] != FREE) {
            return false;
        }
        hashes[slot] = hash(name.hash());
        items[slot] = item;
        size++;
        return true;
    }

    /** Without reading the items. */
    private void grow() {
        int[] oldHashes = hashes;
        @Nullable Object[] oldItems = items;
        hashes = new int[2 * oldHashes.length];
        items = new Object[hashes.length];
        int mask = hashes.length - 1;
        for (int old = 0; old < oldHashes.length; old++) {
            if (oldHashes[old] != FREE) {
                int slot = oldHashes[old] & mask;
                while (hashes[slot] != FREE) {
                    slot = (slot + 1) & mask;
                }
                hashes[slot] = oldHashes[old];
                items[slot] = oldItems[old];
            }
        }
    }

    public void removeNamed(Name name) {
        int hole = find(name);
        if (hashes[hole] == FREE) {
            return;
        }
        int mask = hashes.length - 1;
        for (int slot = (hole + 1) & mask; hashes[slot] != FREE; slot = (slot + 1) & mask) {
            if (Probing.fillsHole(hashes[slot], slot, hole, mask)) {
                hashes[hole] = hashes[slot];
                items[hole] = items[slot];
                hole = slot;
            }
        }
        hashes[hole] = FREE;
        items[hole] = null;
        size--;
    }

    /** In no fixed order, and without reading the items. */
    @Override
    public Iterator<T> iterator() {
        List<T> all = new ArrayList<>(size);
        for (int slot = 0; slot < hashes.length; slot++) {
            if (hashes[slot] != FREE) {
                all.add(Objects.requireNonNull(item(slot)));
            }
        }
        return Collections.unmodifiableList(all).iterator();
    }

    @Override
    public int size() {
        return size;
    }
}
