package dev.hopmail.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.hopmail.api.Payload;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstantTextTest {
    private static final String PATTERN = "uuuu-dd-MM'T'HH:mm:ssX";

    private final Random random = new Random(1);

    record DayFirst(
            @JsonFormat(pattern = PATTERN, timezone = "UTC") Instant at,
            @JsonFormat(pattern = PATTERN, timezone = "UTC") List<Instant> all,
            Instant plain) {}

    private Instant anyInstant() {
        int unit = List.of(1, 1_000, 1_000_000, 1_000_000_000).get(random.nextInt(4));
        long first = Instant.parse("0000-01-01T00:00:00Z").getEpochSecond();
        long end = Instant.parse("+10000-01-01T00:00:00Z").getEpochSecond();
        return Instant.ofEpochSecond(random.nextLong(first, end), random.nextLong(1_000_000_000) / unit * unit);
    }

    @Test
    void itWritesAndReadsAsTheJdkDoes() {
        for (int i = 0; i < 50_000; i++) {
            Instant instant = anyInstant();
            assertThat(InstantText.of(instant)).isEqualTo(instant.toString());
            assertThat(InstantText.parse(instant.toString())).isEqualTo(instant);
        }
    }

    @Test
    void whateverItTakesOfDamagedTextTheJdkReadsAlike() {
        String noise = "01234567890123456789-+:.TZtz \u0663";
        int taken = 0;
        for (int i = 0; i < 100_000; i++) {
            StringBuilder text = new StringBuilder(anyInstant().toString());
            int at = random.nextInt(text.length());
            String other = String.valueOf(noise.charAt(random.nextInt(noise.length())));
            text.replace(at, at + random.nextInt(2), random.nextInt(4) == 0 ? "" : other);
            Instant instant = InstantText.parse(text.toString());
            if (instant != null) {
                taken++;
                assertThat(instant).isEqualTo(Instant.parse(text));
            }
        }
        assertThat(taken).isBetween(10_000, 90_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0000-01-01T00:00:00Z",
                "-0001-12-31T23:59:59.999999999Z",
                "9999-12-31T23:59:59.999999999Z",
                "+10000-01-01T00:00:00Z",
                "2028-02-29T12:00:00.5Z",
                "2016-12-31T23:59:60Z",
                "2027-01-10T24:00:00Z",
                "2027-01-10T08:00:00+01:00"
            })
    void valuesAtAndPastItsEdgesAreCodedAsBefore(String text) {
        Instant instant = Instant.parse(text);

        assertThat(new Payload("Instant", ('"' + text + '"').getBytes(UTF_8)).as(Instant.class))
                .isEqualTo(instant);
        assertThat(Payload.of(instant).bytes()).asString(UTF_8).isEqualTo("\"" + instant + "\"");
    }

    @Test
    void aFieldsOwnFormatWinsThoughItLooksLikeTheUsualOne() {
        Instant at = Instant.parse("2027-01-02T00:00:00Z");
        DayFirst value = new DayFirst(at, List.of(at), at);
        Payload payload = Payload.of(value);

        assertThat(payload.bytes())
                .asString(UTF_8)
                .isEqualTo(
                        "{\"at\":\"2027-02-01T00:00:00Z\",\"all\":[\"2027-02-01T00:00:00Z\"],\"plain\":\"2027-01-02T00:00:00Z\"}");
        assertThat(payload.as(DayFirst.class)).isEqualTo(value);
    }
}
