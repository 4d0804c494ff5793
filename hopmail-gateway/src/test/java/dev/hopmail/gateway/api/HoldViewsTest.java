package dev.hopmail.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldList;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.gateway.http.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HoldViewsTest {
    private static HoldStatus waitingFor(int hosts, int attempts) {
        return new HoldStatus(
                new Hold("h-1", HoldScope.ofDevice("tie"), "Ana", "work", "ops", Instant.EPOCH),
                false,
                IntStream.range(0, hosts).mapToObj(host -> "substation-" + host).toList(),
                List.of(2),
                true,
                Collections.nCopies(
                        attempts, new HoldStatus.OpenAttempt("a", "a#1", "sub-1", "gear", "tie", "under way")));
    }

    @Test
    void theMostHoldsThatAllWaitForTheLargestFleetTakeAFewMegabytes() {
        var listing = HoldViews.of(new HoldList(Collections.nCopies(Hold.MOST, waitingFor(20_000, 100)), false));

        assertThat(listing.holds().size()).isEqualTo(Hold.MOST);
        assertThat(listing.holds().stream().distinct()).singleElement().satisfies(status -> {
            assertThat(status.pendingHosts().size()).isPositive().isEqualTo(20_000 - status.pendingHostsOmitted());
            assertThat(status.attempts().size()).isPositive().isEqualTo(100 - status.attemptsOmitted());
        });
        assertThat(Json.MAPPER.writeValueAsBytes(listing).length).isLessThan(4 << 20);
    }

    @Test
    void anEmergencyStopAmongSettledHoldsLosesNoName() {
        List<HoldStatus> holds = new ArrayList<>(Collections.nCopies(Hold.MOST, waitingFor(1, 1)));
        holds.add(waitingFor(20_000, 5_000));

        assertThat(HoldViews.of(new HoldList(holds, true)).holds())
                .allMatch(status -> status.pendingHostsOmitted() + status.attemptsOmitted() == 0);
    }
}
