package dev.hopmail.core.store;

import dev.hopmail.core.node.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of bytes that are freed by hand and used again, so that the collector never copies or scans them. Small blocks
 * of one size share a page. A large one has an array to itself. A new block holds whatever was there before.
 *
 * <pre>address = the array's number, 10 bits of offset in units of 64 bytes</pre>
 *
 * <p>Addresses differ between members, so nothing that is replicated may depend on one.
 */
public final class Arena {
    /** No block. It can be read, as 64 zeros. */
    public static final int NONE = 0;

    public static final int UNIT_BYTES = 64;

    static final int MOST_SMALL_BYTES = 8 << 10;

    static final int PAGE_BYTES = 64 << 10;
    /** More than a part-filled page of each size, and so more than compacting leaves free. */
    static final int FREE_BYTES_ALLOWED = 3 << 20;

    private static final int OFFSET_BITS = 10;
    private static final int PAGE_UNITS = 1 << OFFSET_BITS;
    private static final int SPARE_PAGES = 16;
    private static final int MOST_FORESEEN = 2_048;
    private static final byte[] FREED = {};

    private static final class Page {
        final int number;
        final int blockUnits;
        final int blocks;
        /** A bit for each unit, set where a free block starts. */
        final long[] free = new long[PAGE_UNITS / Long.SIZE];

        int used;
        /** No word before this one has a bit set. */
        int firstWord;
        /** Its place among the pages that new blocks come from, or -1. */
        int place = -1;

        boolean emptying;

        Page(int number, int blockUnits) {
            this.number = number;
            this.blockUnits = blockUnits;
            this.blocks = PAGE_UNITS / blockUnits;
            for (int block = 0; block < blocks; block++) {
                put(block * blockUnits);
            }
        }

        int take() {
            while (free[firstWord] == 0) {
                firstWord++;
            }
            long word = free[firstWord];
            free[firstWord] = word & (word - 1);
            return firstWord * Long.SIZE + Long.numberOfTrailingZeros(word);
        }

        void put(int unit) {
            int word = unit / Long.SIZE;
            Invariant.check((free[word] & 1L << unit) == 0, "a block is freed once");
            free[word] |= 1L << unit;
            firstWord = Math.min(firstWord, word);
        }
    }

    private byte[][] arrays = {new byte[UNIT_BYTES]};
    /** Null for a large block's array. */
    private @Nullable Page[] pages = new Page[1];

    private final IntArrayList freeNumbers = new IntArrayList();
    /** By the units in a block, the numbers of the pages that have room. */
    private final IntArrayList[] withRoom = new IntArrayList[MOST_SMALL_BYTES / UNIT_BYTES + 1];

    private final ArrayDeque<byte[]> spare = new ArrayDeque<>();

    /** An array's number over a place in it. */
    private final long[] foreseen = new long[MOST_FORESEEN];

    private int foreseenCount;

    private long reservedBytes;
    private long usedBytes;
    private long freeBytes;
    private int emptying;

    public Arena() {
        Arrays.setAll(withRoom, _ -> new IntArrayList());
    }

    public byte[] array(int address) {
        return arrays[address >>> OFFSET_BITS];
    }

    /** Where the block starts in its {@link #array}. */
    public static int offset(int address) {
        return (address & (PAGE_UNITS - 1)) * UNIT_BYTES;
    }

    /** Notes a byte of a block for {@link #readAhead}. It may lie past the block's end. */
    public void foresee(int address, int at) {
        foreseen[foreseenCount++ & (MOST_FORESEEN - 1)] =
                (long) (address >>> OFFSET_BITS) << Integer.SIZE | (offset(address) + at);
    }

    /**
     * Brings the bytes that have been foreseen into the cache. The loop is so short that the processor has dozens of its
     * reads under way at once. The result means nothing.
     */
    public int readAhead() {
        int sum = 0;
        for (int i = 0, count = Math.min(foreseenCount, MOST_FORESEEN); i < count; i++) {
            byte[] array = arrays[(int) (foreseen[i] >>> Integer.SIZE)];
            int at = (int) foreseen[i];
            // A branch, so that the read need not wait for the array's length.
            if (at < array.length) {
                sum += array[at];
            }
        }
        foreseenCount = 0;
        return sum;
    }

    /** Whether such a block is a whole array, which is never used again once it has been freed. */
    public static boolean hasOwnArray(int bytes) {
        return bytes > MOST_SMALL_BYTES;
    }

    /** The size of block that so many bytes get: at most an eighth, or a unit, more. */
    public static int rounded(int bytes) {
        int step = Math.max(UNIT_BYTES, Integer.highestOneBit(bytes - 1) / 8);
        return hasOwnArray(bytes) ? bytes : (bytes + step - 1) & -step;
    }

    public int allocate(int bytes) {
        usedBytes += bytes;
        if (hasOwnArray(bytes)) {
            return register(new byte[bytes]) << OFFSET_BITS;
        }
        int units = rounded(bytes) / UNIT_BYTES;
        IntArrayList open = withRoom[units];
        Page page = open.isEmpty() ? newPage(units) : page(open.getInt(open.size() - 1));
        int unit = page.take();
        if (++page.used == page.blocks) {
            close(page);
        }
        freeBytes -= (long) units * UNIT_BYTES;
        return page.number << OFFSET_BITS | unit;
    }

    public int copyOf(byte[] source, int from, int bytes) {
        int address = allocate(bytes);
        System.arraycopy(source, from, array(address), offset(address), bytes);
        return address;
    }

    /** Takes the size that the block was asked for with. */
    public void free(int address, int bytes) {
        int number = address >>> OFFSET_BITS;
        usedBytes -= bytes;
        if (hasOwnArray(bytes)) {
            Invariant.check(arrays[number].length == bytes && pages[number] == null, "a block is freed whole");
            unregister(number);
            return;
        }
        Page page = page(number);
        Invariant.check(page.blockUnits * UNIT_BYTES == rounded(bytes), "a block is freed whole");
        page.put(address & (PAGE_UNITS - 1));
        freeBytes += (long) page.blockUnits * UNIT_BYTES;
        if (page.place < 0 && !page.emptying) {
            open(page);
        }
        // The last page with room stays, or one block that comes and goes would set up a page each time.
        if (--page.used == 0 && (page.emptying || withRoom[page.blockUnits].size() > 1)) {
            drop(page);
        }
    }

    private Page page(int number) {
        return Objects.requireNonNull(pages[number]);
    }

    private int register(byte[] array) {
        if (freeNumbers.isEmpty()) {
            int count = arrays.length;
            Invariant.atMost("a depot's pages and large blocks", 2L * count, 1L << (Integer.SIZE - OFFSET_BITS));
            arrays = Arrays.copyOf(arrays, 2 * count);
            pages = Arrays.copyOf(pages, arrays.length);
            for (int number = arrays.length - 1; number >= count; number--) {
                freeNumbers.addInt(number);
            }
        }
        int number = freeNumbers.popInt();
        arrays[number] = array;
        reservedBytes += array.length;
        return number;
    }

    private void unregister(int number) {
        reservedBytes -= arrays[number].length;
        arrays[number] = FREED;
        pages[number] = null;
        freeNumbers.addInt(number);
    }

    private Page newPage(int units) {
        Page page = new Page(register(spare.isEmpty() ? new byte[PAGE_BYTES] : spare.removeLast()), units);
        pages[page.number] = page;
        freeBytes += (long) page.blocks * units * UNIT_BYTES;
        open(page);
        return page;
    }

    private void drop(Page page) {
        if (page.emptying) {
            emptying--;
        } else {
            close(page);
        }
        freeBytes -= (long) page.blocks * page.blockUnits * UNIT_BYTES;
        if (spare.size() < SPARE_PAGES) {
            spare.add(arrays[page.number]);
        }
        unregister(page.number);
    }

    private void open(Page page) {
        page.place = withRoom[page.blockUnits].size();
        withRoom[page.blockUnits].addInt(page.number);
    }

    private void close(Page page) {
        IntArrayList open = withRoom[page.blockUnits];
        page(open.getInt(open.size() - 1)).place = page.place;
        open.fastUnorderedRemove(page.place);
        page.place = -1;
    }

    /** The sum of the sizes that its blocks were asked for with. */
    public long usedBytes() {
        return usedBytes;
    }

    /** The heap that it takes beyond {@link #usedBytes}, and beyond the few pages that even a small depot has. */
    public long wastedBytes() {
        return Math.max(0, reservedBytes - usedBytes - FREE_BYTES_ALLOWED);
    }

    /** Whether so much is free in part-filled pages that they should be compacted. */
    public boolean fragmented() {
        return freeBytes > reservedBytes / 8 + FREE_BYTES_ALLOWED;
    }

    /**
     * Chooses the pages to empty: the least full, as far as the others have room for their blocks, so that compacting
     * takes no memory. Every block's owner must then {@link #move} it.
     */
    public void beginCompacting() {
        for (IntArrayList open : withRoom) {
            List<Page> sparsestFirst = new ArrayList<>();
            open.forEachInt(number -> sparsestFirst.add(page(number)));
            sparsestFirst.sort(Comparator.comparingInt(page -> page.used));
            long room = sparsestFirst.stream()
                    .mapToLong(page -> page.blocks - page.used)
                    .sum();
            for (Page page : sparsestFirst) {
                room -= page.blocks;
                if (room >= 0 && page.used == 0) {
                    drop(page);
                } else if (room >= 0) {
                    close(page);
                    page.emptying = true;
                    emptying++;
                }
            }
        }
    }

    /** Whether a page that {@link #beginCompacting} chose still has a block. */
    public boolean compacting() {
        return emptying > 0;
    }

    /** Gives the block's address from now on. */
    public int move(int address, int bytes) {
        Page page = pages[address >>> OFFSET_BITS];
        if (page == null || !page.emptying) {
            return address;
        }
        int moved = copyOf(array(address), offset(address), bytes);
        free(address, bytes);
        return moved;
    }
}
