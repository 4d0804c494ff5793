package dev.hopmail.core.depot.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RushTest {
    @Test
    void onlyALargeDepotsTakeoverPutsWorkOffAndThatForASecondAndAHalf() {
        assertThat(new Rush(19_999).tick()).isFalse();

        Rush rush = new Rush(20_000);
        assertThat(Stream.generate(rush::tick).limit(149)).containsOnly(true);
        assertThat(Stream.generate(rush::tick).limit(1_000)).containsOnly(false);
    }
}
