package dev.hopmail.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollidingNamesTest {
    private static final int HEADER_BYTES = 20;

    private final NameTables tables = new NameTables(new Arena(), 1);

    private final List<Name> names = IntStream.range(1 << 13, 1 << 14)
            .mapToObj(i -> Name.of(Integer.toBinaryString(i).replace("0", "Aa").replace("1", "BB")))
            .toList();

    private long comparisons;

    @Test
    void agentsWithOneHashCodeMakeNoLongSearch() {
        NameIndex<Name> index = new NameIndex<>(new NameIndex.Naming<>() {
            @Override
            public Name nameOf(Name item) {
                return item;
            }

            @Override
            public boolean isNamed(Name item, Name name) {
                comparisons++;
                return item.is(name);
            }
        });

        assertThat(names).allMatch(index::add).noneMatch(index::add).allMatch(name -> name.is(index.get(name)));
        assertThat(comparisons / names.size()).isLessThan(200);
        names.subList(0, 100).forEach(index::removeNamed);
        List<Name> left = names.subList(100, names.size());
        assertThat(left).noneMatch(index::add);
        assertThat(Set.copyOf(index).equals(Set.copyOf(left))).isTrue();
        assertThat(index).hasSameSizeAs(left);
        assertThat(names.subList(0, 100)).allMatch(name -> index.get(name) == null);
    }

    @Test
    void keysWithOneHashCodeMakeNoLongSearch() {
        long table = NameTables.EMPTY;
        for (Name name : names) {
            table = tables.put(table, name, new byte[0], 0, 0);
        }

        assertThat(longestRunOfSlots(table)).isLessThan(1_000);
        for (Name name : names) {
            assertThat(tables.name(table, tables.find(table, name), new Name()).is(name))
                    .isTrue();
        }
    }

    private int longestRunOfSlots(long table) {
        int first = Arena.offset((int) table) + HEADER_BYTES;
        int longest = 0;
        for (int slot = 0, run = 0; slot < 1 << (byte) (table >>> 32); slot++) {
            run = Bytes.intAt(tables.array(table), first + Integer.BYTES * slot) == 0 ? 0 : run + 1;
            longest = Math.max(longest, run);
        }
        return longest;
    }
}
