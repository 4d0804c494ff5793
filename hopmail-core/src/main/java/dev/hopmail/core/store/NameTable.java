package dev.hopmail.core.store;

import dev.hopmail.core.node.Invariant;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;

/** Maps names to positive numbers in two flat arrays, with linear probing. */
public final class NameTable {
    public static final long ABSENT = 0;

    private static final int MIN_SLOTS = 16;

    // Two longs a slot: the name's hash above its offset in the text, then the value.
    private long[] slots;
    // Each name is its length, then its characters. A removed name stays until the next rebuild.
    private char[] text;
    // Kept here, so that finding a slot need not wait for the array's length.
    private int mask;
    private int textEnd;
    private int size;

    public NameTable(int expected) {
        slots = new long[2 * capacityFor(expected)];
        mask = slots.length - 1;
        text = new char[12 * Math.max(expected, MIN_SLOTS / 2)];
    }

    private static int capacityFor(int names) {
        return Math.max(MIN_SLOTS, Integer.highestOneBit(names + names / 2) * 2);
    }

    private int start(int hash) {
        return (hash << 1) & mask;
    }

    private int after(int slot) {
        return (slot + 2) & mask;
    }

    /** The name's slot, or the empty one where it would go. */
    private int find(String name) {
        int hash = Probing.hash(name);
        int slot = start(hash);
        while (slots[slot + 1] != ABSENT && !((int) (slots[slot] >> 32) == hash && matches((int) slots[slot], name))) {
            slot = after(slot);
        }
        return slot;
    }

    private boolean matches(int offset, String name) {
        if (text[offset] != name.length()) {
            return false;
        }
        for (int i = 0; i < name.length(); i++) {
            if (text[offset + 1 + i] != name.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    public long get(String name) {
        return slots[find(name) + 1];
    }

    /** Brings what a lookup of that name will read into the cache. The result means nothing. */
    public long peek(String name) {
        return text[(int) slots[start(Probing.hash(name))]];
    }

    public void put(String name, long value) {
        Invariant.check(value > ABSENT && name.length() <= Character.MAX_VALUE, "a positive number for a short name");
        int slot = find(name);
        if (slots[slot + 1] == ABSENT) {
            if (size >= slots.length / 8 * 3 || textEnd + name.length() >= text.length) {
                rebuild(name.length() + 1);
                slot = find(name);
            }
            slots[slot] = (long) Probing.hash(name) << 32 | textEnd;
            text[textEnd] = (char) name.length();
            name.getChars(0, name.length(), text, textEnd + 1);
            textEnd += name.length() + 1;
            size++;
        }
        slots[slot + 1] = value;
    }

    public void remove(String name) {
        int hole = find(name);
        if (slots[hole + 1] == ABSENT) {
            return;
        }
        for (int slot = after(hole); slots[slot + 1] != ABSENT; slot = after(slot)) {
            if (Probing.fillsHole(start((int) (slots[slot] >> 32)), slot, hole, mask)) {
                slots[hole] = slots[slot];
                slots[hole + 1] = slots[slot + 1];
                hole = slot;
            }
        }
        slots[hole + 1] = ABSENT;
        if (--size < slots.length / 32 && slots.length > 8 * MIN_SLOTS) {
            rebuild(0);
        }
    }

    private void rebuild(int moreText) {
        long[] oldSlots = slots;
        char[] oldText = text;
        int live = 0;
        for (int i = 0; i < oldSlots.length; i += 2) {
            live += oldSlots[i + 1] == ABSENT ? 0 : oldText[(int) oldSlots[i]] + 1;
        }
        slots = new long[2 * capacityFor(size + 1)];
        mask = slots.length - 1;
        text = new char[2 * (live + moreText) + 64];
        textEnd = 0;
        for (int i = 0; i < oldSlots.length; i += 2) {
            if (oldSlots[i + 1] != ABSENT) {
                int slot = start((int) (oldSlots[i] >> 32));
                while (slots[slot + 1] != ABSENT) {
                    slot = after(slot);
                }
                int offset = (int) oldSlots[i];
                slots[slot] = oldSlots[i] - offset + textEnd;
                slots[slot + 1] = oldSlots[i + 1];
                System.arraycopy(oldText, offset, text, textEnd, oldText[offset] + 1);
                textEnd += oldText[offset] + 1;
            }
        }
    }

    /** Visits the names whose values pass, in no fixed order. */
    public void forEach(LongPredicate wanted, ObjLongConsumer<String> action) {
        for (int i = 0; i < slots.length; i += 2) {
            if (slots[i + 1] != ABSENT && wanted.test(slots[i + 1])) {
                int offset = (int) slots[i];
                action.accept(new String(text, offset + 1, text[offset]), slots[i + 1]);
            }
        }
    }

    /** A view, which sorts a copy each time that it is read. */
    public Map<String, Long> asSortedMap() {
        return new View();
    }

    /** The same, except that its {@code forEach} is quick and follows no fixed order. */
    public Map<String, Long> asMap() {
        return new View() {
            @Override
            public void forEach(BiConsumer<? super String, ? super Long> action) {
                NameTable.this.forEach(_ -> true, action::accept);
            }
        };
    }

    private class View extends AbstractMap<String, Long> {
        @Override
        public int size() {
            return size;
        }

        @Override
        public Set<Map.Entry<String, Long>> entrySet() {
            Map<String, Long> copy = new TreeMap<>();
            NameTable.this.forEach(_ -> true, copy::put);
            return copy.entrySet();
        }
    }

    public int size() {
        return size;
    }
}
