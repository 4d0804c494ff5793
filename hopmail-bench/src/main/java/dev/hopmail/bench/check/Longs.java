package dev.hopmail.bench.check;

import java.util.Arrays;

/** A growing array of primitive longs. */
final class Longs {
    private long[] values = new long[16];
    private int size;

    void add(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, size * 2);
        }
        values[size++] = value;
    }

    long get(int index) {
        return values[index];
    }

    int size() {
        return size;
    }

    /** Sorts the values and drops repeats. */
    void sortDistinct() {
        Arrays.sort(values, 0, size);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (kept == 0 || values[i] != values[kept - 1]) {
                values[kept++] = values[i];
            }
        }
        size = kept;
    }

    /** Negative if the value is absent. Only after sorting. */
    int indexOf(long value) {
        return Arrays.binarySearch(values, 0, size, value);
    }
}
