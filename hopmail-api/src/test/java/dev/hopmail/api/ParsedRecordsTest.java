package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Records with static helpers that Jackson would take for creators. */
class ParsedRecordsTest {
    public record TwoParsers(int number) {
        public static TwoParsers valueOf(String text) {
            return new TwoParsers(Integer.parseInt(text));
        }

        public static TwoParsers fromString(String text) {
            return valueOf(text.strip());
        }
    }

    public record OneParser(int number) {
        public static OneParser fromString(String text) {
            return new OneParser(Integer.parseInt(text));
        }
    }

    @Test
    void oneWithTwoParsersIsReadBack() {
        assertThat(Payload.of(new TwoParsers(3)).as(TwoParsers.class)).isEqualTo(new TwoParsers(3));
    }

    @Test
    void aTextIsStillParsed() {
        assertThat(new Payload("OneParser", "\"3\"".getBytes(UTF_8)).as(OneParser.class))
                .isEqualTo(new OneParser(3));
    }
}
