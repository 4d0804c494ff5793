package dev.hopmail.core.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.Invariant;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Maps from names to bytes, each in one block of an arena. A table's owner keeps a handle to it, which every change
 * replaces. An item is known by its place in the table's array, until the table next changes.
 *
 * <pre>
 * handle  bits in an offset (1 byte), bits in a slot's index (1), the block's address (4)
 * block   capacity, end of items, live items, their bytes, all items (4 bytes each), slot*, item*, room
 * slot    the high bits of the name's hash over the item's offset in the block, or 0 (4)
 * item    twice the name's length, plus 1 if it is live (4), data's length (4), name, data or its block's address (4)
 * </pre>
 *
 * <p>A table of a few items has no slots, and is searched from its start. A removed item stays until the next rebuild,
 * and is used again if its name comes back with as much data, as a timer's does.
 */
public final class NameTables {
    /** The handle of a table without items. */
    public static final long EMPTY = 0;
    /** No item. */
    public static final int ABSENT = 0;

    private static final int CAPACITY = 0;
    private static final int END = 4;
    private static final int LIVE_ITEMS = 8;
    private static final int LIVE_BYTES = 12;
    private static final int ALL_ITEMS = 16;
    private static final int SLOTS = 20;

    private static final int ITEM_DATA_LENGTH = 4;
    private static final int ITEM_NAME = 8;
    private static final int LIVE = 1;

    private static final int MOST_INLINE_BYTES = 64;
    private static final int MOST_WITHOUT_SLOTS = 4;
    /** Senders can choose names with one hash code, which makes a search as long as the table. */
    private static final int MOST_UNKEYED_SLOTS = 512;

    private static final int ROOM_ALLOWED = 256;
    // How far to read ahead.
    private static final int SMALL_TABLE_BYTES = 3 * Arena.UNIT_BYTES;
    private static final int USUAL_TABLE_BYTES = 12 * Arena.UNIT_BYTES;
    private static final int USUAL_ITEM_BYTES = 24;

    private final Arena arena;
    private final Hasher64 keyed;
    private final Name moving = new Name();

    /** Nothing that it gives out depends on {@code hashKey}. */
    public NameTables(Arena arena, long hashKey) {
        this.arena = arena;
        this.keyed = Hashing.polymurHash2_0(0, hashKey);
    }

    /** All that a search needs, so that it does not read the block's start. */
    private static long handle(int address, int slots, int capacity) {
        long slotBits = slots == 0 ? 0 : Integer.numberOfTrailingZeros(slots);
        long offsetBits = (long) Integer.SIZE - Integer.numberOfLeadingZeros(capacity - 1);
        return offsetBits << 40 | slotBits << 32 | Integer.toUnsignedLong(address);
    }

    private static int address(long table) {
        return (int) table;
    }

    private static int slots(long table) {
        return (1 << (byte) (table >>> 32)) & ~1;
    }

    private static int offsetMask(long table) {
        return (1 << (int) (table >>> 40)) - 1;
    }

    private static int start(long table) {
        return Arena.offset(address(table));
    }

    private static int itemsFrom(long table) {
        return start(table) + SLOTS + Integer.BYTES * slots(table);
    }

    private static int slotAt(long table, int index) {
        return start(table) + SLOTS + Integer.BYTES * (index & (slots(table) - 1));
    }

    /** The array that its items lie in. */
    public byte[] array(long table) {
        return arena.array(address(table));
    }

    private int field(long table, int field) {
        return Bytes.intAt(array(table), start(table) + field);
    }

    private void addTo(long table, int field, int more) {
        byte[] array = array(table);
        int at = start(table) + field;
        Bytes.putInt(array, at, Bytes.intAt(array, at) + more);
    }

    private static int nameLength(byte[] array, int item) {
        return Bytes.intAt(array, item) >>> 1;
    }

    private static boolean isLive(byte[] array, int item) {
        return (Bytes.intAt(array, item) & LIVE) != 0;
    }

    private static int dataLength(byte[] array, int item) {
        return Bytes.intAt(array, item + ITEM_DATA_LENGTH);
    }

    private static int afterName(byte[] array, int item) {
        return item + ITEM_NAME + nameLength(array, item);
    }

    private static int itemBytes(int nameLength, int dataLength) {
        return ITEM_NAME + nameLength + inlineBytes(dataLength);
    }

    /** What data of that length takes inside its table. */
    public static int inlineBytes(int dataLength) {
        return dataLength <= MOST_INLINE_BYTES ? dataLength : Integer.BYTES;
    }

    private static int itemBytes(byte[] array, int item) {
        return itemBytes(nameLength(array, item), dataLength(array, item));
    }

    private static int dataBlock(byte[] array, int item) {
        return dataLength(array, item) <= MOST_INLINE_BYTES ? Arena.NONE : Bytes.intAt(array, afterName(array, item));
    }

    public int size(long table) {
        return field(table, LIVE_ITEMS);
    }

    /** The item with that name, or {@link #ABSENT}. */
    public int find(long table, Name name) {
        return find(array(table), table, name);
    }

    private int find(byte[] array, long table, Name name) {
        int item = latest(array, table, name);
        return item != ABSENT && isLive(array, item) ? item : ABSENT;
    }

    /** The only item with that name that can be live. */
    private int latest(byte[] array, long table, Name name) {
        int start = start(table);
        if (slots(table) == 0) {
            return latestAmong(array, start + SLOTS, start + Bytes.intAt(array, start + END), name);
        }
        int slot = Bytes.intAt(array, slotOf(array, table, name));
        return slot == 0 ? ABSENT : start + (slot & offsetMask(table));
    }

    private static int latestAmong(byte[] array, int from, int end, Name name) {
        int found = ABSENT;
        for (int item = from; item < end; ) {
            int lengthAndLive = Bytes.intAt(array, item);
            if (name.is(array, item + ITEM_NAME, lengthAndLive >>> 1)) {
                if ((lengthAndLive & LIVE) != 0) {
                    return item;
                }
                found = item;
            }
            item += itemBytes(lengthAndLive >>> 1, dataLength(array, item));
        }
        return found;
    }

    private int hash(long table, Name name) {
        return slots(table) <= MOST_UNKEYED_SLOTS
                ? Probing.hash(name.hash())
                : keyed.hashBytesToInt(name.array(), name.from(), name.length());
    }

    /** Where the name's slot is, or the free one where it would go. */
    private int slotOf(byte[] array, long table, Name name) {
        int start = start(table);
        int hash = hash(table, name);
        int lastIndex = slots(table) - 1;
        int mask = offsetMask(table);
        for (int index = hash; ; index++) {
            int at = start + SLOTS + Integer.BYTES * (index & lastIndex);
            int slot = Bytes.intAt(array, at);
            int item = start + (slot & mask);
            if (slot == 0
                    || (((slot ^ hash) & ~mask) == 0 && name.is(array, item + ITEM_NAME, nameLength(array, item)))) {
                return at;
            }
        }
    }

    /** Copies a range into a name's data, if it has data that reaches so far. Beyond it lies another agent's. */
    public void overwrite(long table, Name name, int offset, byte[] source, int from, int length) {
        byte[] array = array(table);
        int item = find(array, table, name);
        if (item == ABSENT || offset < 0 || offset > dataLength(array, item) - length) {
            return;
        }
        int block = dataBlock(array, item);
        if (block == Arena.NONE) {
            System.arraycopy(source, from, array, afterName(array, item) + offset, length);
        } else {
            System.arraycopy(source, from, arena.array(block), Arena.offset(block) + offset, length);
        }
    }

    /** The data of an item that has eight bytes. */
    public long number(long table, int item) {
        byte[] array = array(table);
        return Bytes.longAt(array, afterName(array, item));
    }

    public void setNumber(long table, int item, long number) {
        byte[] array = array(table);
        Bytes.putLong(array, afterName(array, item), number);
    }

    /** The address of its data's own block, or {@link Arena#NONE} if that lies in the table. */
    public int dataBlock(long table, int item) {
        return dataBlock(array(table), item);
    }

    public int dataLength(long table, int item) {
        return dataLength(array(table), item);
    }

    public byte[] dataArray(long table, int item) {
        int block = dataBlock(array(table), item);
        return block == Arena.NONE ? array(table) : arena.array(block);
    }

    /** Where the item's data starts in its {@link #dataArray}. */
    public int dataFrom(long table, int item) {
        int block = dataBlock(array(table), item);
        return block == Arena.NONE ? afterName(array(table), item) : Arena.offset(block);
    }

    /** Valid until the table next changes. */
    public Slice data(long table, int item) {
        return new Slice(dataArray(table, item), dataFrom(table, item), dataLength(table, item));
    }

    public Name name(long table, int item, Name into) {
        byte[] array = array(table);
        return into.set(array, item + ITEM_NAME, afterName(array, item));
    }

    /** Writes its name as a string is written. */
    public void writeName(long table, int item, Out out) {
        byte[] array = array(table);
        out.writeInt(nameLength(array, item));
        out.writeRaw(array, item + ITEM_NAME, nameLength(array, item));
    }

    /** Writes its data without a length. */
    public void writeData(long table, int item, Out out) {
        out.writeRaw(dataArray(table, item), dataFrom(table, item), dataLength(table, item));
    }

    /** Gives a name a copy of that range, which must not lie in this table. */
    public long put(long table, Name name, byte[] source, int from, int length) {
        int bytes = itemBytes(name.length(), length);
        int item = latest(array(table), table, name);
        if (item != ABSENT && isLive(array(table), item)) {
            kill(table, item);
        }
        long changed = table;
        if (item == ABSENT || itemBytes(array(table), item) != bytes) {
            int mostItems = slots(table) == 0 ? MOST_WITHOUT_SLOTS : slots(table) / 4 * 3;
            if (field(table, END) + bytes > field(table, CAPACITY) || field(table, ALL_ITEMS) >= mostItems) {
                changed = rebuild(table, 1, bytes);
            }
            item = append(changed, name, bytes);
        }
        byte[] array = array(changed);
        Bytes.putInt(array, item, name.length() << 1 | LIVE);
        Bytes.putInt(array, item + ITEM_DATA_LENGTH, length);
        if (length <= MOST_INLINE_BYTES) {
            System.arraycopy(source, from, array, afterName(array, item), length);
        } else {
            Bytes.putInt(array, afterName(array, item), arena.copyOf(source, from, length));
        }
        addTo(changed, LIVE_ITEMS, 1);
        addTo(changed, LIVE_BYTES, bytes);
        return changed;
    }

    /** Takes room for an item, and writes its name and its slot. */
    private int append(long table, Name name, int bytes) {
        int offset = field(table, END);
        name.copyTo(array(table), start(table) + offset + ITEM_NAME);
        if (slots(table) > 0) {
            Bytes.putInt(
                    array(table), slotOf(array(table), table, name), (hash(table, name) & ~offsetMask(table)) | offset);
        }
        addTo(table, END, bytes);
        addTo(table, ALL_ITEMS, 1);
        return start(table) + offset;
    }

    private void kill(long table, int item) {
        byte[] array = array(table);
        if (dataBlock(array, item) != Arena.NONE) {
            arena.free(dataBlock(array, item), dataLength(array, item));
        }
        Bytes.putInt(array, item, Bytes.intAt(array, item) & ~LIVE);
        addTo(table, LIVE_ITEMS, -1);
        addTo(table, LIVE_BYTES, -itemBytes(array, item));
    }

    public long remove(long table, int item) {
        Invariant.check(item != ABSENT && isLive(array(table), item), "only a live item is removed");
        kill(table, item);
        long roomForItems = (long) start(table) + field(table, CAPACITY) - itemsFrom(table);
        return roomForItems > 2L * field(table, LIVE_BYTES) + ROOM_ALLOWED ? rebuild(table, 0, 0) : table;
    }

    /** A table with room for so many items, whose names and {@link #inlineBytes} come to that many bytes. */
    public long create(int items, int bytes) {
        return items == 0 ? EMPTY : rebuild(EMPTY, items, ITEM_NAME * items + bytes);
    }

    /** Drops removed items, and makes room for more. */
    private long rebuild(long old, int moreItems, int moreBytes) {
        int items = size(old) + moreItems;
        int slots = items <= MOST_WITHOUT_SLOTS ? 0 : Integer.highestOneBit(2 * items - 1) * 2;
        int itemBytes = field(old, LIVE_BYTES) + moreBytes;
        int itemsFrom = SLOTS + Integer.BYTES * slots;
        int capacity = Arena.rounded(Math.addExact(itemsFrom + itemBytes, slots == 0 ? 0 : itemBytes / 2));
        long table = handle(arena.allocate(capacity), slots, capacity);
        Arrays.fill(array(table), start(table), start(table) + itemsFrom, (byte) 0);
        addTo(table, CAPACITY, capacity);
        addTo(table, END, itemsFrom);
        addTo(table, LIVE_ITEMS, size(old));
        addTo(table, LIVE_BYTES, field(old, LIVE_BYTES));
        byte[] source = array(old);
        for (int item = first(old); item != ABSENT; item = next(old, item)) {
            int bytes = itemBytes(source, item);
            System.arraycopy(source, item, array(table), append(table, name(old, item, moving), bytes), bytes);
        }
        freeBlock(old);
        return table;
    }

    private void freeBlock(long table) {
        if (table != EMPTY) {
            arena.free(address(table), field(table, CAPACITY));
        }
    }

    /** Frees all of it, and gives {@link #EMPTY}. */
    public long clear(long table) {
        for (int item = first(table); item != ABSENT; item = next(table, item)) {
            kill(table, item);
        }
        freeBlock(table);
        return EMPTY;
    }

    /** The first item, in an order that differs between members. */
    public int first(long table) {
        return liveFrom(table, itemsFrom(table));
    }

    public int next(long table, int item) {
        return liveFrom(table, item + itemBytes(array(table), item));
    }

    private int liveFrom(long table, int from) {
        byte[] array = array(table);
        int end = start(table) + field(table, END);
        int item = from;
        while (item < end && !isLive(array, item)) {
            item += itemBytes(array, item);
        }
        return item < end ? item : ABSENT;
    }

    /** All items in the order of their names' bytes, which is the same on every member. */
    public int[] sortedItems(long table) {
        IntArrayList items = new IntArrayList(size(table), ABSENT);
        for (int item = first(table); item != ABSENT; item = next(table, item)) {
            items.addInt(item);
        }
        byte[] array = array(table);
        if (items.size() > 1) {
            items.sort((one, other) -> Arrays.compareUnsigned(
                    array, one + ITEM_NAME, afterName(array, one), array, other + ITEM_NAME, afterName(array, other)));
        }
        return items.toIntArray();
    }

    /** As {@link Arena#move}, for all of its blocks. */
    public long move(long table) {
        if (table == EMPTY) {
            return EMPTY;
        }
        byte[] array = array(table);
        for (int item = first(table); item != ABSENT; item = next(table, item)) {
            if (dataBlock(array, item) != Arena.NONE) {
                Bytes.putInt(
                        array, afterName(array, item), arena.move(dataBlock(array, item), dataLength(array, item)));
            }
        }
        int capacity = field(table, CAPACITY);
        return handle(arena.move(address(table), capacity), slots(table), capacity);
    }

    /** Its part of {@link Arena#usedBytes}. */
    public long usedBytes(long table) {
        long bytes = field(table, CAPACITY);
        for (int item = first(table); item != ABSENT; item = next(table, item)) {
            bytes += dataBlock(array(table), item) == Arena.NONE ? 0 : dataLength(table, item);
        }
        return bytes;
    }

    /** As {@link Arena#foresee}, for the slot of the name with that hash, or for all of a small table. */
    public void foreseeSlot(long table, int nameHash) {
        if (slots(table) == 0) {
            foreseeStart(table, SMALL_TABLE_BYTES);
        } else if (slots(table) <= MOST_UNKEYED_SLOTS) {
            arena.foresee(address(table), slotAt(table, Probing.hash(nameHash)) - start(table));
        }
    }

    /** The same for as much of its block as a walk is likely to need. */
    public void foreseeAll(long table) {
        foreseeStart(table, USUAL_TABLE_BYTES);
    }

    private void foreseeStart(long table, int bytes) {
        int last = Math.min(offsetMask(table), bytes - 1);
        for (int at = 0; at < last; at += Arena.UNIT_BYTES) {
            arena.foresee(address(table), at);
        }
        arena.foresee(address(table), last);
    }

    /** The same for its item once its slot has been read, or for the block's start if it has none. */
    public void foreseeItem(long table, int nameHash) {
        if (slots(table) > 0 && slots(table) <= MOST_UNKEYED_SLOTS) {
            int offset = Bytes.intAt(array(table), slotAt(table, Probing.hash(nameHash))) & offsetMask(table);
            arena.foresee(address(table), offset);
            arena.foresee(address(table), offset + USUAL_ITEM_BYTES - 1);
        }
    }
}
