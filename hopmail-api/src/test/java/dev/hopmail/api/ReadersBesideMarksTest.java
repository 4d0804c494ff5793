package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.util.NameTransformer;
import tools.jackson.databind.util.StdConverter;

/** Looking for an enum's marks must not get in the way of the readers and converters that a class names. */
class ReadersBesideMarksTest {
    private static <T> T read(String json, Class<T> type) {
        return new Payload(type.getSimpleName(), json.replace('\'', '"').getBytes(UTF_8)).as(type);
    }

    private static <T> T reread(Object written, Class<T> type) {
        return new Payload(type.getSimpleName(), Payload.of(written).bytes()).as(type);
    }

    @JsonDeserialize(converter = CurrentMode.class)
    enum Mode {
        LOCAL,
        REMOTE,
        MANUAL
    }

    static final class CurrentMode extends StdConverter<Mode, Mode> {
        @Override
        public Mode convert(Mode read) {
            return read == Mode.MANUAL ? Mode.LOCAL : read;
        }
    }

    @Test
    void anEnumMayHaveAConverterFromItself() {
        assertThat(reread(Mode.REMOTE, Mode.class)).isEqualTo(Mode.REMOTE);
        assertThat(read("'MANUAL'", Mode.class)).isEqualTo(Mode.LOCAL);
    }

    enum Position {
        OPEN,
        TRIPPED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    enum Contact {
        OPEN,
        TRIPPED
    }

    static final class CurrentPosition extends StdConverter<Position, Position> {
        @Override
        public Position convert(Position read) {
            return Position.OPEN;
        }
    }

    static final class ToContact extends StdConverter<Position, Contact> {
        @Override
        public Contact convert(Position read) {
            return Contact.OPEN;
        }
    }

    record Before(Position one, List<Position> many, Position retyped) {}

    record After(
            @JsonDeserialize(converter = CurrentPosition.class)
            Position one,

            @JsonDeserialize(contentConverter = CurrentPosition.class)
            List<Position> many,

            @JsonDeserialize(converter = ToContact.class) Contact retyped) {}

    @Test
    void aConverterFromAnEnumGetsStoredConstants() {
        Before stored = new Before(Position.TRIPPED, List.of(Position.TRIPPED), Position.TRIPPED);

        assertThat(reread(stored, After.class))
                .isEqualTo(new After(Position.OPEN, List.of(Position.OPEN), Contact.OPEN));
    }

    record AnyCase(
            @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_VALUES)
            @JsonDeserialize(converter = CurrentPosition.class)
            Position position) {}

    @Test
    void andKeepsItsFieldsFormat() {
        assertThat(read("{'position':'Tripped'}", AnyCase.class).position()).isEqualTo(Position.OPEN);
    }

    enum Season {
        WINTER,
        SUMMER
    }

    static final class ByDate extends StdConverter<LocalDate, Season> {
        @Override
        public Season convert(LocalDate day) {
            return day.getMonthValue() == 7 ? Season.SUMMER : Season.WINTER;
        }
    }

    record Tariff(
            @JsonFormat(pattern = "dd.MM.uuuu") @JsonDeserialize(converter = ByDate.class)
            Season season) {}

    @Test
    void soDoesAConverterFromAnotherType() {
        assertThat(read("{'season':'01.07.2027'}", Tariff.class).season()).isEqualTo(Season.SUMMER);
    }

    interface Limits {}

    record Rating(int amps) implements Limits {}

    static final class LimitsReader extends ValueDeserializer<Limits> {
        @Override
        public Limits deserialize(JsonParser in, DeserializationContext context) {
            return context.readValue(in, Rating.class);
        }

        @Override
        public Limits deserialize(JsonParser in, DeserializationContext context, Limits into) {
            return new Rating(
                    ((Rating) into).amps() + context.readValue(in, Rating.class).amps());
        }

        @Override
        public Boolean supportsUpdate(DeserializationConfig config) {
            return true;
        }

        @Override
        public ValueDeserializer<Limits> unwrappingDeserializer(DeserializationContext context, NameTransformer names) {
            return new LimitsReader();
        }
    }

    static final class Merged {
        @JsonMerge
        @JsonDeserialize(using = LimitsReader.class)
        public Limits limits = new Rating(400);
    }

    static final class Unwrapped {
        @JsonUnwrapped
        @JsonDeserialize(using = LimitsReader.class)
        public Limits limits = new Rating(0);
    }

    @Test
    void anInterfacesReaderMayMerge() {
        assertThat(read("{'limits':{'amps':11}}", Merged.class).limits).isEqualTo(new Rating(411));
    }

    @Test
    void orUnwrap() {
        assertThat(read("{'amps':11}", Unwrapped.class).limits).isEqualTo(new Rating(11));
    }
}
