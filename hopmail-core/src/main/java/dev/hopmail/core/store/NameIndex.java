package dev.hopmail.core.store;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds items by their names, with linear probing. Unlike a {@code HashMap}, a miss reads one cache line and no item. */
public final class NameIndex<T> extends AbstractCollection<T> {
    /** How items are named. */
    public interface Naming<T> {
        Name nameOf(T item);

        boolean isNamed(T item, Name name);
    }

    private static final int FREE = 0;
    private static final int NO_SLOT = -1;
    /** No item lies further from its first slot. Only names that were chosen to collide would. */
    private static final int MOST_PROBES = 48;

    private final Naming<T> naming;
    /** Those that found no slot. A {@code HashMap} keeps colliding keys in a tree. */
    private final Map<String, T> overflow = new HashMap<>();

    private int[] hashes = new int[16];
    private @Nullable Object[] items = new Object[16];
    private int slotted;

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

    /** The name's slot, or {@link #NO_SLOT}. */
    private int find(Name name) {
        int hash = hash(name.hash());
        int mask = hashes.length - 1;
        for (int probe = 0; probe < MOST_PROBES && hashes[(hash + probe) & mask] != FREE; probe++) {
            int slot = (hash + probe) & mask;
            if (hashes[slot] == hash && naming.isNamed(Objects.requireNonNull(item(slot)), name)) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    public @Nullable T get(Name name) {
        int slot = find(name);
        if (slot != NO_SLOT) {
            return item(slot);
        }
        return overflow.isEmpty() ? null : overflow.get(name.toString());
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
        Name name = naming.nameOf(item);
        if (get(name) != null) {
            return false;
        }
        int hash = hash(name.hash());
        if (3 * slotted >= hashes.length) {
            grow();
        }
        place(hash, item);
        return true;
    }

    private void place(int hash, T item) {
        for (int probe = 0; probe < MOST_PROBES; probe++) {
            int slot = (hash + probe) & (hashes.length - 1);
            if (hashes[slot] == FREE) {
                hashes[slot] = hash;
                items[slot] = item;
                slotted++;
                return;
            }
        }
        overflow.put(naming.nameOf(item).toString(), item);
    }

    /** Without reading the items. */
    @SuppressWarnings("unchecked")
    private void grow() {
        int[] oldHashes = hashes;
        @Nullable Object[] oldItems = items;
        hashes = new int[2 * oldHashes.length];
        items = new Object[hashes.length];
        slotted = 0;
        for (int old = 0; old < oldHashes.length; old++) {
            if (oldHashes[old] != FREE) {
                place(oldHashes[old], (T) Objects.requireNonNull(oldItems[old]));
            }
        }
    }

    public void removeNamed(Name name) {
        int hole = find(name);
        if (hole == NO_SLOT) {
            overflow.remove(name.toString());
            return;
        }
        int mask = hashes.length - 1;
        for (int slot = (hole + 1) & mask;
                hashes[slot] != FREE && ((slot - hole) & mask) < MOST_PROBES;
                slot = (slot + 1) & mask) {
            if (Probing.fillsHole(hashes[slot], slot, hole, mask)) {
                hashes[hole] = hashes[slot];
                items[hole] = items[slot];
                hole = slot;
            }
        }
        hashes[hole] = FREE;
        items[hole] = null;
        slotted--;
    }

    /**
     * Visits at most so many items, from a slot on. Gives the slot to go on from, or 0 at the end. A pass may miss a few
     * items, or repeat them.
     */
    public int page(int from, int most, Consumer<T> visitor) {
        int slot = Math.max(0, from);
        for (int left = most; left > 0 && slot < hashes.length; slot++) {
            if (hashes[slot] != FREE) {
                visitor.accept(Objects.requireNonNull(item(slot)));
                left--;
            }
        }
        return slot < hashes.length ? slot : 0;
    }

    /** In no fixed order, and without reading the items. */
    @Override
    public Iterator<T> iterator() {
        List<T> all = new ArrayList<>(size());
        all.addAll(overflow.values());
        for (int slot = 0; slot < hashes.length; slot++) {
            if (hashes[slot] != FREE) {
                all.add(Objects.requireNonNull(item(slot)));
            }
        }
        return Collections.unmodifiableList(all).iterator();
    }

    @Override
    public int size() {
        return slotted + overflow.size();
    }
}
