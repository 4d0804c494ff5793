package dev.hopmail.core.spool;

import java.util.Arrays;

/** The digests of a queue's latest events of one kind, in order. Each has a place, which stays as older ones are dropped. */
final class Tail {
    static final long NOWHERE = -1;

    private long[] digests = new long[0];
    private int size;
    private long start;
    private long syncedEnd;

    /** The place of the next. */
    long end() {
        return start + size;
    }

    void add(long digest) {
        if (size == digests.length) {
            digests = Arrays.copyOf(digests, size + size / 4 + 4);
        }
        digests[size++] = digest;
    }

    /** The first place of that digest from {@code from} up to before {@code to}, or {@link #NOWHERE}. */
    long find(long digest, long from, long to) {
        for (long place = Math.max(from, start); place < Math.min(to, end()); place++) {
            if (digests[(int) (place - start)] == digest) {
                return place;
            }
        }
        return NOWHERE;
    }

    /** All that it has is on the disk. */
    void synced() {
        syncedEnd = end();
    }

    boolean hasAnyBefore(long place) {
        return start < place;
    }

    boolean has(long digest) {
        return find(digest, 0, end()) != NOWHERE;
    }

    void dropUnsynced() {
        size = (int) (syncedEnd - start);
    }

    /** Gives whether there were any. */
    boolean dropBefore(long place) {
        int dropped = (int) Math.max(0, Math.min(place, syncedEnd) - start);
        System.arraycopy(digests, dropped, digests, 0, size - dropped);
        size -= dropped;
        start += dropped;
        return dropped > 0;
    }

    /** Only those that are synced, or a repeat could be left out for an event that a crash has lost. */
    long[] toSave() {
        return Arrays.copyOf(digests, (int) (syncedEnd - start));
    }
}
