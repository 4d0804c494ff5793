package dev.hopmail.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.store.Name;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AddressTableTest {
    private static final int AGENTS = 200_000;

    private static int key(int agent) {
        return (int) Hints.key(Name.of("asset-" + agent));
    }

    private static AddressTable filled(long mostBytes) {
        AddressTable table = new AddressTable(mostBytes);
        IntStream.range(0, AGENTS).forEach(agent -> table.put(key(agent), 1 + agent % 140));
        return table;
    }

    @Test
    void itKnowsNearlyEveryAgentThatFits() {
        AddressTable table = filled(4 << 20);

        assertThat(table.full()).isFalse();
        assertThat(IntStream.range(0, AGENTS).filter(agent -> table.depotOf(key(agent)) != 1 + agent % 140))
                .hasSizeLessThan(AGENTS / 5_000);
    }

    @Test
    void aFullTableGrowsNoFurtherAndStillTakesCorrections() {
        AddressTable table = filled(1 << 20);
        table.put(key(0), 7);

        assertThat(table.full()).isTrue();
        assertThat(table.bytes()).isEqualTo(1 << 20);
        assertThat(table.depotOf(key(0))).isEqualTo(7);
        assertThat(table.depotOf(key(AGENTS - 1))).isEqualTo(AddressTable.NOWHERE);
    }
}
