package dev.hopmail.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Frame;
import dev.hopmail.core.store.Name;
import java.util.ArrayList;
import java.util.List;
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
    void itsPiecesCarryAllOfItInLittleOverFourBytesAnAgent() {
        AddressTable table = filled(16 << 20);
        // So that one depot's run in each shard needs several pieces.
        IntStream.range(AGENTS, 3 * AGENTS).forEach(agent -> table.put(key(agent), 7));
        AddressTable copy = new AddressTable(16 << 20);
        List<byte[]> pieces = new ArrayList<>();

        table.pieces().forEachRemaining(pieces::add);
        pieces.forEach(copy::merge);

        assertThat(IntStream.range(0, 3 * AGENTS))
                .allMatch(agent -> copy.depotOf(key(agent)) == table.depotOf(key(agent)));
        assertThat(pieces).allMatch(piece -> piece.length < Frame.FRAGMENT_BYTES);
        assertThat(pieces.stream().mapToLong(piece -> piece.length).sum()).isLessThan(5L * 3 * AGENTS);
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
