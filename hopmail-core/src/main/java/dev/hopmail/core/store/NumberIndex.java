package dev.hopmail.core.store;

import dev.hopmail.core.node.Invariant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds items by positive numbers, with linear probing. Numbers that were issued in a row hardly ever collide. */
public final class NumberIndex<T> {
    private static final long FREE = 0;

    private long[] numbers = new long[16];
    private @Nullable Object[] items = new Object[16];
    private int size;

    private int firstSlot(long number) {
        return (int) ((number * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(numbers.length - 1L));
    }

    /** The number's slot, or the free one where it would go. */
    private int find(long number) {
        int slot = firstSlot(number);
        while (numbers[slot] != number && numbers[slot] != FREE) {
            slot = (slot + 1) & (numbers.length - 1);
        }
        return slot;
    }

    @SuppressWarnings("unchecked")
    public @Nullable T get(long number) {
        return (T) items[find(number)];
    }

    /** Brings the number's slot into the cache. The result means nothing. */
    public long peek(long number) {
        int slot = firstSlot(number);
        return numbers[slot] + (items[slot] == null ? 0 : 1);
    }

    public void add(long number, T item) {
        if (2 * size >= numbers.length) {
            grow();
        }
        int slot = find(number);
        Invariant.check(number > FREE && numbers[slot] == FREE, "a new, positive number");
        numbers[slot] = number;
        items[slot] = item;
        size++;
    }

    private void grow() {
        long[] oldNumbers = numbers;
        @Nullable Object[] oldItems = items;
        numbers = new long[2 * oldNumbers.length];
        items = new Object[numbers.length];
        for (int old = 0; old < oldNumbers.length; old++) {
            if (oldNumbers[old] != FREE) {
                int slot = find(oldNumbers[old]);
                numbers[slot] = oldNumbers[old];
                items[slot] = Objects.requireNonNull(oldItems[old]);
            }
        }
    }

    public void remove(long number) {
        int hole = find(number);
        if (numbers[hole] == FREE) {
            return;
        }
        int mask = numbers.length - 1;
        for (int slot = (hole + 1) & mask; numbers[slot] != FREE; slot = (slot + 1) & mask) {
            if (Probing.fillsHole(firstSlot(numbers[slot]), slot, hole, mask)) {
                numbers[hole] = numbers[slot];
                items[hole] = items[slot];
                hole = slot;
            }
        }
        numbers[hole] = FREE;
        items[hole] = null;
        size--;
    }
}
