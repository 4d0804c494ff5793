package dev.hopmail.runtime.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Where one member's synced entries are in the shared log. Arrays of numbers, which the collector need not trace. */
final class EntryIndex {
    private static final int LENGTH_BITS = 28;

    private long[] segments = new long[64];
    private long[] spans = new long[64];
    private long first = 1;
    private int size;

    // Entries through here are covered by a durable snapshot, and keep no segment alive.
    private long covered;

    /** Gives the entries from that index on new places, all at once, so that their segments stay in order. */
    synchronized void move(long index, List<WalPosition> places) {
        for (int i = 0; i < places.size(); i++) {
            long position = index + i - first;
            if (position >= 0 && position < size) {
                put((int) position, places.get(i));
            }
        }
    }

    synchronized void add(long index, WalPosition place) {
        if (index < first || index > first + size) {
            first = index;
        }
        size = (int) (index - first);
        if (size == segments.length) {
            segments = Arrays.copyOf(segments, size * 2);
            spans = Arrays.copyOf(spans, size * 2);
        }
        put(size++, place);
    }

    private void put(int position, WalPosition place) {
        segments[position] = place.segment();
        spans[position] = place.offset() << LENGTH_BITS | place.bytes();
    }

    /** Notes a new snapshot, and forgets the entries that the previous one covered. */
    synchronized void cover(long index) {
        int dropped = firstNeeded();
        size -= dropped;
        first += dropped;
        System.arraycopy(segments, dropped, segments, 0, size);
        System.arraycopy(spans, dropped, spans, 0, size);
        covered = index;
    }

    /** Gives another index the places of the entries that no snapshot covers yet, up to that one. */
    synchronized void copyTo(EntryIndex other, long through) {
        for (int at = firstNeeded(); at < size && first + at <= through; at++) {
            other.add(first + at, placeAt(at));
        }
    }

    synchronized void clear(long coveredIndex) {
        size = 0;
        covered = coveredIndex;
    }

    private int firstNeeded() {
        return Math.clamp(covered + 1 - first, 0, size);
    }

    synchronized boolean needs(long segment) {
        return Arrays.binarySearch(segments, firstNeeded(), size, segment) >= 0;
    }

    /** The oldest segment that it needs, or {@code Long.MAX_VALUE}. */
    synchronized long oldestNeeded() {
        int position = firstNeeded();
        return position < size ? segments[position] : Long.MAX_VALUE;
    }

    /** The places of all entries from that index on, or none if it does not have that one or they are too many. */
    synchronized List<WalPosition> findAll(long index, int mostEntries) {
        return first + size - index > mostEntries ? List.of() : find(index, Integer.MAX_VALUE);
    }

    /** The places of about {@code maxBytes} of entries from that index on. */
    synchronized List<WalPosition> find(long index, int maxBytes) {
        List<WalPosition> places = new ArrayList<>();
        long bytes = 0;
        for (long at = index - first; at >= 0 && at < size && bytes < maxBytes; at++) {
            places.add(placeAt((int) at));
            bytes += places.getLast().bytes();
        }
        return places;
    }

    private WalPosition placeAt(int position) {
        long span = spans[position];
        return new WalPosition(segments[position], span >>> LENGTH_BITS, (int) span & ((1 << LENGTH_BITS) - 1));
    }
}
