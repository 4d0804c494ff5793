package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.HoldList;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An answer about holds is complete, or says that it is not. */
class HoldAnswersTest extends HeldGrid {
    @Test
    void aListSaysWhenAGroupIsSilent() {
        assertThat(grid.await(grid.client.knownHolds()).complete()).isTrue();

        takeMajorityFrom(ClusterMap.ROSTER);

        HoldList list = grid.await(grid.client.knownHolds());
        assertThat(list.complete()).isFalse();
        assertThatThrownBy(list::all).hasMessageContaining("did not answer");
    }

    @Test
    void aReleasedHoldIsNotInForceAtADepotThatHasYetToHear() {
        HoldStatus held = hold(HoldScope.ofHost("host-1"));
        grid.runSeconds(2);
        drop(frame -> frame instanceof HoldFrame);

        assertThat(grid.await(grid.client.releaseHold(held.hold().id()))).isNotEmpty();

        assertThat(holds()).singleElement().matches(status -> !status.inForce());
    }

    @ParameterizedTest
    @CsvSource({
        "Hauptstra\u00dfe-1, HAUPTSTRASSE-1",
        "tie-2, tie-2\ufe0f",
        "tie-3, tie\u034f-3",
        "tie-4, tie-4\u3164",
        "tie-5, tie\u20435",
        "s\u00fcd, SU\u200b\u0308D",
        "s\u00fcd, su\u034f\u0308d"
    })
    void namesThatLookTheSameAreOneDevice(String name, String typed) {
        assertThat(HoldScope.ofDevice(typed).coversDevice(name)).isTrue();
        assertThat(HoldScope.ofDevice(HoldScope.tidy(typed)).coversDevice(name)).isTrue();
        assertThat(HoldScope.ofDevice(typed).coversDevice(name + "1")).isFalse();
    }
}
