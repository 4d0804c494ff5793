package dev.hopmail.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TallyTest {
    private static final List<Integer> SENT = List.of(1, 2, 3);

    @Test
    void balancesOnlyWhenEverythingWasAcknowledgedAndAppliedOnceInOrder() {
        assertThat(Tally.of(SENT, SENT, SENT).balances()).isTrue();
        assertThat(Tally.of(SENT, List.of(1, 2), SENT).balances()).isFalse();
        assertThat(Tally.NONE.balances()).isFalse();
    }

    @Test
    void catchesALossThatADoubleWouldHideFromACounter() {
        Tally tally = Tally.of(SENT, SENT, List.of(1, 1, 3));

        assertThat(tally).isEqualTo(new Tally(3, 3, 3, 1, 1, 0));
        assertThat(tally.balances()).isFalse();
    }

    @Test
    void catchesAReordering() {
        Tally tally = Tally.of(SENT, SENT, List.of(1, 3, 2));

        assertThat(tally).isEqualTo(new Tally(3, 3, 3, 0, 0, 1));
        assertThat(tally.balances()).isFalse();
    }
}
