package dev.hopmail.core.store;

import dev.hopmail.core.node.Invariant;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;

/**
 * Maps names to positive numbers in one array, with linear probing. A table of a few names is a few cache lines.
 *
 * <pre>
 * array   slot*, entry*, room for more entries
 * slot    the name's hash (4 bytes), where its entry starts (4), or 0 if the slot is free
 * entry   value (8), the name's length (2), the name in UTF-8
 * </pre>
 *
 * <p>The entry of a removed name stays, with the value {@link #ABSENT}, until the next rebuild.
 */
public final class NameTable {
    public static final long ABSENT = 0;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());

    private static final int SLOT_BYTES = 8;
    private static final int SLOT_ENTRY = 4;
    private static final int ENTRY_LENGTH = 8;
    private static final int ENTRY_NAME = 10;
    private static final int FREE = 0;
    private static final int MIN_SLOTS = 8;
    private static final int USUAL_ENTRY_BYTES = 24;

    private byte[] bytes;
    /** Where the slots end. A power of two. */
    private int entriesFrom;

    private int entriesEnd;
    private int size;

    public NameTable(int expected) {
        entriesFrom = slotBytesFor(expected);
        entriesEnd = entriesFrom;
        bytes = new byte[entriesFrom + USUAL_ENTRY_BYTES * Math.max(expected + expected / 4, 5)];
    }

    private static int slotBytesFor(int names) {
        return SLOT_BYTES * Math.max(MIN_SLOTS, Integer.highestOneBit(names + names / 2) * 2);
    }

    private int firstSlot(int hash) {
        return (hash * SLOT_BYTES) & (entriesFrom - 1);
    }

    private int slotAfter(int slot) {
        return (slot + SLOT_BYTES) & (entriesFrom - 1);
    }

    private int hashIn(int slot) {
        return (int) INT.get(bytes, slot);
    }

    private int entryIn(int slot) {
        return (int) INT.get(bytes, slot + SLOT_ENTRY);
    }

    private void fill(int slot, int hash, int entry) {
        INT.set(bytes, slot, hash);
        INT.set(bytes, slot + SLOT_ENTRY, entry);
    }

    private static long value(byte[] table, int entry) {
        return (long) LONG.get(table, entry);
    }

    private static int nameLength(byte[] table, int entry) {
        return (char) CHAR.get(table, entry + ENTRY_LENGTH);
    }

    /** The name's slot, or the free one where it would go. */
    private int find(String name) {
        int hash = Probing.hash(name.hashCode());
        int slot = firstSlot(hash);
        while (entryIn(slot) != FREE && !(hashIn(slot) == hash && isNamed(entryIn(slot), name))) {
            slot = slotAfter(slot);
        }
        return slot;
    }

    private boolean isNamed(int entry, String name) {
        int from = entry + ENTRY_NAME;
        int end = from + nameLength(bytes, entry);
        if (StringCache.spellsInAscii(bytes, from, end, name)) {
            return true;
        }
        byte[] encoded = name.getBytes(StandardCharsets.UTF_8);
        return Arrays.equals(bytes, from, end, encoded, 0, encoded.length);
    }

    public long get(String name) {
        int entry = entryIn(find(name));
        return entry == FREE ? ABSENT : value(bytes, entry);
    }

    /** Brings the first slot of the name with that {@code hashCode} into the cache. The result means nothing. */
    public long peekSlot(int nameHash) {
        return entryIn(firstSlot(Probing.hash(nameHash)));
    }

    /** The same for its entry, or for where that would go. */
    public long peekEntry(int nameHash) {
        int hash = Probing.hash(nameHash);
        int slot = firstSlot(hash);
        while (entryIn(slot) != FREE && hashIn(slot) != hash) {
            slot = slotAfter(slot);
        }
        int entry = entryIn(slot);
        return entry == FREE ? bytes[entriesEnd - 1] : (long) bytes[entry] + bytes[entry + ENTRY_NAME - 1];
    }

    public void put(String name, long value) {
        Invariant.check(value > ABSENT, "a positive number");
        int entry = entryIn(find(name));
        if (entry == FREE) {
            entry = add(name);
        }
        LONG.set(bytes, entry, value);
    }

    /** Gives where its entry starts. */
    private int add(String name) {
        byte[] encoded = name.getBytes(StandardCharsets.UTF_8);
        Invariant.check(encoded.length <= Character.MAX_VALUE, "a short name");
        int length = ENTRY_NAME + encoded.length;
        if (size >= entriesFrom / SLOT_BYTES / 4 * 3 || entriesEnd + length > bytes.length) {
            rebuild(length);
        }
        fill(find(name), Probing.hash(name.hashCode()), entriesEnd);
        CHAR.set(bytes, entriesEnd + ENTRY_LENGTH, (char) encoded.length);
        System.arraycopy(encoded, 0, bytes, entriesEnd + ENTRY_NAME, encoded.length);
        entriesEnd += length;
        size++;
        return entriesEnd - length;
    }

    public void remove(String name) {
        int hole = find(name);
        if (entryIn(hole) == FREE) {
            return;
        }
        LONG.set(bytes, entryIn(hole), ABSENT);
        for (int slot = slotAfter(hole); entryIn(slot) != FREE; slot = slotAfter(slot)) {
            if (Probing.fillsHole(firstSlot(hashIn(slot)), slot, hole, entriesFrom - 1)) {
                fill(hole, hashIn(slot), entryIn(slot));
                hole = slot;
            }
        }
        fill(hole, 0, FREE);
        int slots = entriesFrom / SLOT_BYTES;
        if (--size < slots / 16 && slots > 8 * MIN_SLOTS) {
            rebuild(0);
        }
    }

    /** Drops removed entries, and makes room for one more of that length. */
    private void rebuild(int moreBytes) {
        byte[] old = bytes;
        int oldSlotsEnd = entriesFrom;
        int live = 0;
        for (int slot = 0; slot < oldSlotsEnd; slot += SLOT_BYTES) {
            live += entryIn(slot) == FREE ? 0 : ENTRY_NAME + nameLength(old, entryIn(slot));
        }
        entriesFrom = slotBytesFor(size + 1);
        entriesEnd = entriesFrom;
        bytes = new byte[entriesFrom + 2 * (live + moreBytes)];
        for (int oldSlot = 0; oldSlot < oldSlotsEnd; oldSlot += SLOT_BYTES) {
            int entry = (int) INT.get(old, oldSlot + SLOT_ENTRY);
            if (entry != FREE) {
                int hash = (int) INT.get(old, oldSlot);
                int slot = firstSlot(hash);
                while (entryIn(slot) != FREE) {
                    slot = slotAfter(slot);
                }
                fill(slot, hash, entriesEnd);
                int length = ENTRY_NAME + nameLength(old, entry);
                System.arraycopy(old, entry, bytes, entriesEnd, length);
                entriesEnd += length;
            }
        }
    }

    /** Visits the names whose values pass, in no fixed order. */
    public void forEach(LongPredicate wanted, ObjLongConsumer<String> action) {
        for (int entry = entriesFrom; entry < entriesEnd; entry += ENTRY_NAME + nameLength(bytes, entry)) {
            long value = value(bytes, entry);
            if (value != ABSENT && wanted.test(value)) {
                action.accept(
                        new String(bytes, entry + ENTRY_NAME, nameLength(bytes, entry), StandardCharsets.UTF_8), value);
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
