package dev.hopmail.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IsoTimeTest {
    @Test
    void commonSpellingsOfOneTimeAgree() {
        assertThat(List.of(
                        "2027-01-08T18:30:00Z",
                        "2027-01-08t18:30z",
                        "2027-01-08T19:30:00+01:00",
                        "2027-01-08T19:30:00+0100",
                        "2027-01-08T19:30:00+01",
                        "2027-01-08T19:30+01:00",
                        "2027-01-08 15:00:00,000-03:30",
                        "20270108T193000+0100",
                        "2027-01-08T19:30+01:00[Europe/Paris]"))
                .map(IsoTime::parse)
                .containsOnly(Instant.parse("2027-01-08T18:30:00Z"));
    }

    @Test
    void timesThatWouldNeedAGuessOrDoNotExistAreRefused() {
        for (String text : List.of(
                "",
                "2027-01-08",
                "2027-01-08T18:30:00",
                "2027-01-08T18:30[Europe/Paris]",
                "2027-02-30T18:30Z",
                "2027-01-08T25:30Z",
                "2027-01-08T18:30+19",
                "2027-0108T18:30Z",
                "2027-01-08T18:30.5Z",
                "2027-01-08T18:30Z ")) {
            assertThatIllegalArgumentException().as(text).isThrownBy(() -> IsoTime.parse(text));
        }
    }

    @Test
    void readsWhatJavaWritesAndOnlyRefusesItsMutations() {
        Random random = new Random(1);
        String alphabet = "0123456789-+:.,TZ []";
        for (int round = 0; round < 20_000; round++) {
            Instant time =
                    Instant.ofEpochSecond(random.nextLong(-1L << 39, 1L << 39), random.nextInt(3) * 499_999_999L);
            String text = time.atOffset(ZoneOffset.ofTotalSeconds(random.nextInt(-72, 73) * 900))
                    .toString();
            assertThat(IsoTime.parse(text)).as(text).isEqualTo(time);
            StringBuilder mutated = new StringBuilder(text);
            mutated.setCharAt(random.nextInt(text.length()), alphabet.charAt(random.nextInt(alphabet.length())));
            try {
                IsoTime.parse(mutated.toString());
            } catch (IllegalArgumentException refused) {
                assertThat(refused).hasMessageStartingWith(mutated.toString());
            }
        }
    }
}
