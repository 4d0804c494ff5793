package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An array of a mebibyte takes a whole region of the heap, which is twice that. */
class EntryArraysTest {
    private static final int MIB = 1 << 20;

    @Test
    void aCachedEntryCountsAsItsRegion() {
        EntryCache cache = new EntryCache(1);
        cache.add(new LogEntry(1, false, new byte[MIB]));

        assertThat(cache.bytes()).isGreaterThanOrEqualTo(2 * MIB);
        cache.dropFirst(Long.MAX_VALUE);
        assertThat(cache.bytes()).isZero();
    }

    @Test
    void soDoesASpareArray() {
        EntryArrays arrays = new EntryArrays();
        List<byte[]> first = Stream.generate(() -> arrays.take(MIB)).limit(12).toList();
        first.forEach(array -> arrays.giveBack(array, Long.MAX_VALUE));

        assertThat(Stream.generate(() -> arrays.take(MIB))
                        .limit(12)
                        .filter(first::contains)
                        .count())
                .isEqualTo(6);
    }
}
