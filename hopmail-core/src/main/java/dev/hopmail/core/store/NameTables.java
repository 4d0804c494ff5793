package dev.hopmail.core.store;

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
    private static final int ROOM_ALLOWED = 256;

    private final Arena arena;

    public NameTables(Arena arena) {
        this.arena = arena;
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
        Bytes.putInt(array(table), start(table) + field, field(table, field) + more);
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
        int item = latest(table, name);
        return item != ABSENT && isLive(array(table), item) ? item : ABSENT;
    }

    /** The only item with that name that can be live. */
    private int latest(long table, Name name) {
        byte[] array = array(table);
        if (slots(table) > 0) {
            int slot = Bytes.intAt(array, slotOf(table, name));
            return slot == 0 ? ABSENT : start(table) + (slot & offsetMask(table));
        }
        int found = ABSENT;
        for (int item = itemsFrom(table), end = start(table) + field(table, END);
                item < end;
                item += itemBytes(array, item)) {
            if (name.is(array, item + ITEM_NAME, nameLength(array, item))) {
                found = item;
                if (isLive(array, item)) {
                    break;
                }
            }
        }
        return found;
    }

    /** Where the name's slot is, or the free one where it would go. */
    private int slotOf(long table, Name name) {
        byte[] array = array(table);
        int hash = Probing.hash(name.hash());
        int mask = offsetMask(table);
        for (int index = hash; ; index++) {
            int slot = Bytes.intAt(array, slotAt(table, index));
            int item = start(table) + (slot & mask);
            if (slot == 0
                    || (((slot ^ hash) & ~mask) == 0 && name.is(array, item + ITEM_NAME, nameLength(array, item)))) {
                return slotAt(table, index);
            }
        }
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

    /** Where the item's data starts in its {@link #dataArray}. It may be changed in place. */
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

    /** Gives a name a copy of that range, which must not lie in this table. */
    public long put(long table, Name name, byte[] source, int from, int length) {
        int bytes = itemBytes(name.length(), length);
        int item = latest(table, name);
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
            Bytes.putInt(array(table), slotOf(table, name), (Probing.hash(name.hash()) & ~offsetMask(table)) | offset);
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
        Name name = new Name();
        for (int item = first(old); item != ABSENT; item = next(old, item)) {
            int bytes = itemBytes(array(old), item);
            System.arraycopy(array(old), item, array(table), append(table, name(old, item, name), bytes), bytes);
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

    /** All items. Sorted by the bytes of their names, they are in the same order on every member. */
    public int[] items(long table, boolean sorted) {
        IntArrayList items = new IntArrayList(size(table), ABSENT);
        for (int item = first(table); item != ABSENT; item = next(table, item)) {
            items.addInt(item);
        }
        byte[] array = array(table);
        if (sorted && items.size() > 1) {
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

    /** Brings the slot of the name with that hash into the cache, or all of a small table. The result means nothing. */
    public int peekSlot(long table, int nameHash) {
        if (slots(table) > 0) {
            return array(table)[slotAt(table, Probing.hash(nameHash))];
        }
        int last = Math.min(offsetMask(table), 3 * Arena.UNIT_BYTES - 1);
        int address = address(table);
        return arena.peek(address, 0)
                + arena.peek(address, last / 3)
                + arena.peek(address, last - last / 3)
                + arena.peek(address, last);
    }

    /** The same for its item once its slot is there, or for the block's start if it has none. */
    public int peekItem(long table, int nameHash) {
        int offset = slots(table) == 0
                ? 0
                : Bytes.intAt(array(table), slotAt(table, Probing.hash(nameHash))) & offsetMask(table);
        return arena.peek(address(table), offset) + arena.peek(address(table), offset + 3 * Long.BYTES - 1);
    }
}
