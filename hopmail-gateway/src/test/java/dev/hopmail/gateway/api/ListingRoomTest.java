package dev.hopmail.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.gateway.http.HttpProblem;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ListingRoomTest {
    private final ListingRoom room = new ListingRoom(Duration.ZERO);

    /** How many of that many listings get under way together. */
    private int atOnce(int listings, int limit) {
        try {
            return listings == 0 ? 0 : room.forNames(limit, () -> 1 + atOnce(listings - 1, limit));
        } catch (HttpProblem full) {
            return 0;
        }
    }

    @Test
    void fewLargeListingsRunAtOnceAndEachGivesItsRoomBack() {
        assertThat(atOnce(128, 100_001)).isEqualTo(2);
        assertThat(atOnce(128, 101)).isEqualTo(128);
        assertThat(atOnce(128, 100_001)).isEqualTo(2);
    }
}
