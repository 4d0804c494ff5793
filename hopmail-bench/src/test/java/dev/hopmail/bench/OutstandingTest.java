package dev.hopmail.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutstandingTest {
    private final Outstanding outstanding = new Outstanding();

    @Test
    void nothingIsOutstandingUntilACountIsAboveZero() {
        outstanding.note(0, "turns");
        assertThat(outstanding.note(0, "parcels", 7)).isFalse();
        assertThat(outstanding.isEmpty()).isTrue();
        assertThat(outstanding.note(1, "parcels", 7)).isTrue();
        assertThat(outstanding.isEmpty()).isFalse();
    }

    @Test
    void manyDepotsThatWaitForOneThingHideNoOther() {
        IntStream.rangeClosed(1, 200).forEach(depot -> outstanding.note(depot, "entries", depot));
        outstanding.note(1, "parcels", 9);
        outstanding.note(3, "turns");
        assertThat(outstanding.words())
                .containsExactly(
                        "3 turns",
                        "20100 entries (depot 200: 200, depot 199: 199, depot 198: 198, depot 197: 197, depot 196: 196,"
                                + " and 195 more depots)",
                        "1 parcels (depot 9: 1)");
    }
}
