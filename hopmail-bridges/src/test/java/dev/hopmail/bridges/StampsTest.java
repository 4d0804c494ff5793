package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class StampsTest {
    @Test
    void aPositionIsReadExactlyOrRefused() {
        assertThat(Stamps.position("9223372036854775807")).isEqualTo(Long.MAX_VALUE);
        assertThat(Stamps.position("1970-01-01T01:00:00.000000007+01:00")).isEqualTo(7);
        for (String text : List.of("18446744073709551615", "9999-12-31T23:59:59Z", "41.5", "-1", "2027-01-08 18:30")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Stamps.position(text))
                    .withMessageContaining(text);
        }
    }

    @Test
    void everyUsualFormOfAnIsoTimeIsRead() {
        for (String text : List.of("2027-01-08T19:30+01", "2027-01-08T19:30:00+0100", "20270108T183000Z")) {
            assertThat(Stamps.time(text)).isEqualTo("2027-01-08T18:30:00Z");
        }
    }

    @Test
    void aTimeInAnotherUnitIsRefused() {
        assertThat(Stamps.time("1799433000000")).isEqualTo("2027-01-08T18:30:00Z");
        for (String text : List.of("1799433000", "1799433000000000", "1799433000000000000")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Stamps.time(text))
                    .withMessageContaining("milliseconds");
        }
    }
}
