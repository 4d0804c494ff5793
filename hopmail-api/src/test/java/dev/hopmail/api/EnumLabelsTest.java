package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.hopmail.api.json.Values;
import java.net.URI;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/** An enum's labels may differ between its writer and its reader, by a deploy or a locale. */
class EnumLabelsTest {
    sealed interface Reading {}

    enum Position implements Reading {
        OPEN,
        CLOSED {};

        @Override
        public String toString() {
            return this == OPEN ? labels.getFirst() : labels.getLast();
        }
    }

    record Bay(
            Position plain,
            Reading sealed,
            Optional<Position> optional,
            Set<Position> set,
            EnumSet<Position> enumSet,
            Map<Position, Integer> keys,
            EnumMap<Position, Integer> enumKeys) {}

    record Counts(Map<Position, Integer> counts) {}

    private static final StateKey<Position> POSITION = StateKey.of("position", Position.class);
    private static List<String> labels = List.of("On", "Off");

    private static void relabel(String open, String closed) {
        labels = List.of(open, closed);
        Values.forgetClasses();
    }

    private static Position read(String json) {
        return new Payload("Position", json.getBytes(UTF_8)).as(Position.class);
    }

    @BeforeEach
    void label() {
        relabel("On", "Off");
    }

    @ParameterizedTest
    @CsvSource({"Off, On", "Ein, Aus", "OPEN, CLOSED", "CLOSED, OPEN", "Same, Same"})
    void aConstantIsReadAsItWasWritten(String open, String closed) {
        List<Object> values = List.of(
                Position.OPEN,
                new Counts(Map.of(Position.CLOSED, 1)),
                new Bay(
                        Position.OPEN,
                        Position.CLOSED,
                        Optional.of(Position.OPEN),
                        Set.of(Position.CLOSED),
                        EnumSet.of(Position.OPEN),
                        Map.of(Position.OPEN, 1, Position.CLOSED, 2),
                        new EnumMap<>(Map.of(Position.OPEN, 3))));
        List<Payload> written = values.stream().map(Payload::of).toList();
        byte[] state = POSITION.encode(Position.CLOSED);

        relabel(open, closed);

        for (int i = 0; i < values.size(); i++) {
            assertThat(written.get(i).as(values.get(i).getClass())).isEqualTo(values.get(i));
            assertThat(Payload.of(values.get(i)).as(values.get(i).getClass())).isEqualTo(values.get(i));
        }
        assertThat(POSITION.decode(state)).isEqualTo(Position.CLOSED);
    }

    enum Parsed {
        OPEN,
        CLOSED;

        @JsonCreator
        static Parsed of(String text) {
            return text.equalsIgnoreCase(OPEN.toString()) ? OPEN : CLOSED;
        }

        @Override
        public String toString() {
            return Position.valueOf(name()).toString();
        }
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    interface Signal {}

    enum Typed implements Signal {
        OPEN,
        CLOSED;

        @Override
        public String toString() {
            return Position.valueOf(name()).toString();
        }
    }

    record Annotated(Parsed parsed, Typed typed) {}

    record Formatted(
            @JsonFormat(shape = JsonFormat.Shape.STRING) Position text,
            @JsonFormat(shape = JsonFormat.Shape.ANY) Position any) {}

    @Test
    void anAnnotatedEnumIsReadAsItWasWritten() {
        Annotated value = new Annotated(Parsed.OPEN, Typed.OPEN);
        Payload written = Payload.of(value);
        relabel("Off", "On");

        assertThat(written.as(Annotated.class)).isEqualTo(value);
        assertThat(new Payload("Parsed", "\"OFF\"".getBytes(UTF_8)).as(Parsed.class))
                .isEqualTo(Parsed.OPEN);
    }

    @Test
    void andSoIsOneWhoseFirstLabelsWereItsNames() {
        // What a jar writes while the label is the name: it has no mark.
        Payload written = new Payload("Parsed", "\"OPEN\"".getBytes(UTF_8));
        relabel("Off", "On");
        assertThat(written.as(Parsed.class)).isEqualTo(Parsed.OPEN);

        relabel("CLOSED", "OPEN");
        assertThatThrownBy(() -> written.as(Parsed.class)).hasMessageContaining("the name of another constant");
    }

    @Test
    void aFieldMayChooseItsFormat() {
        Formatted value = new Formatted(Position.OPEN, Position.CLOSED);
        Payload written = Payload.of(value);
        relabel("Off", "On");

        assertThat(written.as(Formatted.class)).isEqualTo(value);
    }

    @Test
    void anEnumMayBeRenamedAsItsLabelsChange() {
        byte[] written = Payload.of(Position.OPEN).bytes();
        relabel("Off", "On");

        assertThat(new Payload("Parsed", written).as(Parsed.class)).isEqualTo(Parsed.OPEN);
    }

    interface Breaker {
        enum Position {
            OPEN,
            CLOSED
        }
    }

    record Namesakes(Breaker.Position breaker, Position fuse) {}

    @Test
    void anEnumTakesNoMarkOfItsNamesake() {
        relabel("Whole", "OPEN");
        Namesakes both = new Namesakes(Breaker.Position.OPEN, Position.CLOSED);

        assertThat(Payload.of(both).as(Namesakes.class)).isEqualTo(both);
    }

    enum Lower {
        OPEN,
        CLOSED;

        @Override
        public String toString() {
            return this == OPEN ? "open" : "closed";
        }
    }

    record Labelled(Lower breaker, Position fuse) {}

    @Test
    void norDoesItOnceItHasLabels() {
        relabel("Whole", "OPEN");
        byte[] written = Payload.of(new Namesakes(Breaker.Position.OPEN, Position.CLOSED))
                .bytes();

        assertThat(new Payload("Labelled", written).as(Labelled.class))
                .isEqualTo(new Labelled(Lower.OPEN, Position.CLOSED));
    }

    @Test
    void plainJsonMayGiveTheLabelOrTheName() {
        assertThat(List.of(read("\"Off\""), read("\"CLOSED\""))).containsOnly(Position.CLOSED);
    }

    @Test
    void plainJsonThatCouldMeanTwoConstantsIsRefused() {
        relabel("CLOSED", "OPEN");

        assertThatThrownBy(() -> read("\"OPEN\"")).hasMessageContaining("the label of Position.CLOSED");
    }

    @Test
    void aDeviceIsSentTheLabelAlone() {
        Counts counts = new Counts(Map.of(Position.OPEN, 1));

        assertThat(Payload.forDevice(Position.OPEN).bytes()).asString(UTF_8).isEqualTo("\"On\"");
        assertThat(Payload.forDevice(Payload.of(Position.OPEN)).bytes())
                .asString(UTF_8)
                .isEqualTo("\"On\"");
        assertThat(Payload.forDevice(Payload.of(counts)).bytes())
                .asString(UTF_8)
                .isEqualTo("{\"counts\":{\"On\":1}}");
        assertThat(Payload.forDevice(new Payload("Frame", " ".repeat(128).getBytes(UTF_8)))
                        .bytes())
                .hasSize(128);
    }

    @JsonDeserialize(using = LenientReader.class)
    enum Lenient {
        OPEN,
        CLOSED;

        @Override
        public String toString() {
            return Position.valueOf(name()).toString();
        }
    }

    private static Position parse(String text) {
        return Position.valueOf(Parsed.of(text).name());
    }

    static final class LenientReader extends ValueDeserializer<Lenient> {
        @Override
        public Lenient deserialize(JsonParser in, DeserializationContext context) {
            return Lenient.valueOf(parse(in.getString()).name());
        }
    }

    static final class PositionReader extends ValueDeserializer<Position> {
        @Override
        public Position deserialize(JsonParser in, DeserializationContext context) {
            return parse(in.getString());
        }
    }

    static final class KeyReader extends KeyDeserializer {
        @Override
        public Position deserializeKey(String key, DeserializationContext context) {
            return parse(key);
        }
    }

    static final class FromText extends StdConverter<String, Position> {
        @Override
        public Position convert(String text) {
            return parse(text);
        }
    }

    record ViaReader(
            @JsonDeserialize(using = PositionReader.class) Position value) {}

    record ViaKeys(
            @JsonDeserialize(keyUsing = KeyReader.class) Map<Position, Integer> value) {}

    record ViaText(
            @JsonDeserialize(converter = FromText.class) Position value) {}

    record ViaTexts(
            @JsonDeserialize(contentConverter = FromText.class)
            List<Position> value) {}

    record ViaInterface(
            @JsonDeserialize(using = PositionReader.class) Comparable<Position> value) {}

    @JsonDeserialize(using = HolderReader.class)
    record ViaHolder(Position value) {}

    static final class HolderReader extends ValueDeserializer<ViaHolder> {
        @Override
        public ViaHolder deserialize(JsonParser in, DeserializationContext context) {
            return new ViaHolder(parse(context.readTree(in).get("value").asString()));
        }
    }

    static Stream<Object> behindOwnReaders() {
        return Stream.of(
                Lenient.OPEN,
                new ViaReader(Position.OPEN),
                new ViaKeys(Map.of(Position.OPEN, 1)),
                new ViaText(Position.OPEN),
                new ViaTexts(List.of(Position.OPEN)),
                new ViaInterface(Position.OPEN),
                new ViaHolder(Position.OPEN),
                new NamedKeys(Map.of("a", Position.OPEN)),
                new AsList(List.of(Position.OPEN)),
                new ViaNode(Position.OPEN),
                new ViaUri(Position.OPEN));
    }

    @ParameterizedTest
    @MethodSource("behindOwnReaders")
    void aLabelIsNotWrittenForAReaderOfItsOwn(Object value) {
        assertThatThrownBy(() -> Payload.of(value)).hasMessageContaining("@JsonValue on toString()");
    }

    record Unannotated(Position value) {}

    @Test
    void norIsOneThatWasWrittenEarlierGivenToIt() {
        byte[] stored = Payload.of(new Unannotated(Position.OPEN)).bytes();
        relabel("Off", "On");

        for (Class<?> type : List.of(ViaReader.class, ViaText.class, ViaNode.class)) {
            assertThatThrownBy(() -> new Payload("", stored).as(type)).hasMessageContaining("@JsonValue on toString()");
        }
        assertThatThrownBy(() -> new Payload("", "\"On\"".getBytes(UTF_8)).as(Lenient.class))
                .hasMessageContaining("@JsonValue on toString()");
    }

    enum Declared {
        OPEN;

        @JsonValue
        @Override
        public String toString() {
            return "open";
        }
    }

    static final class AnyText extends StdConverter<String, Declared> {
        @Override
        public Declared convert(String text) {
            return Declared.valueOf(text.toUpperCase(Locale.ROOT));
        }
    }

    record WithForm(
            @JsonDeserialize(converter = AnyText.class) Declared value) {}

    @Test
    void anEnumThatDeclaresItsFormMayHaveOne() {
        Payload written = Payload.of(new WithForm(Declared.OPEN));

        assertThat(written.bytes()).asString(UTF_8).isEqualTo("{\"value\":\"open\"}");
        assertThat(written.as(WithForm.class).value()).isEqualTo(Declared.OPEN);
    }

    enum Keyed {
        OPEN,
        CLOSED;

        @JsonKey
        String key() {
            return name().toLowerCase(Locale.ROOT);
        }

        @JsonValue(false)
        @Override
        public String toString() {
            return Position.valueOf(name()).toString();
        }
    }

    @JsonSerialize(keyUsing = NameWriter.class)
    enum Named {
        OPEN,
        CLOSED;

        @Override
        public String toString() {
            return Position.valueOf(name()).toString();
        }
    }

    static final class NameWriter extends ValueSerializer<Object> {
        @Override
        public void serialize(Object key, JsonGenerator out, SerializationContext context) {
            out.writeName(key instanceof Enum<?> constant ? constant.name() : key.toString());
        }
    }

    static final class FromNode extends StdConverter<JsonNode, Position> {
        @Override
        public Position convert(JsonNode node) {
            return parse(node.asString());
        }
    }

    static final class FromUri extends StdConverter<URI, Position> {
        @Override
        public Position convert(URI text) {
            return parse(text.toString());
        }
    }

    record KeyedValue(Keyed value) {}

    record NamedValue(Named value) {}

    record NamedKeys(
            @JsonSerialize(keyUsing = NameWriter.class) @JsonDeserialize(contentUsing = PositionReader.class)
            Map<String, Position> map) {}

    record AsList(
            @JsonSerialize(as = List.class) @JsonDeserialize(contentUsing = PositionReader.class)
            List<Position> list) {}

    record ViaNode(
            @JsonDeserialize(converter = FromNode.class) Position value) {}

    record ViaUri(
            @JsonDeserialize(converter = FromUri.class) @Nullable
            Position value) {}

    static final class Same extends StdConverter<Position, Position> {
        @Override
        public Position convert(Position read) {
            return read;
        }
    }

    record ViaItself(
            @JsonDeserialize(converter = Same.class) Position value) {}

    @JsonDeserialize(converter = SameConverted.class)
    enum Converted {
        OPEN,
        CLOSED;

        @Override
        public String toString() {
            return Position.valueOf(name()).toString();
        }
    }

    static final class SameConverted extends StdConverter<Converted, Converted> {
        @Override
        public Converted convert(Converted read) {
            return read;
        }
    }

    static Stream<Object> besideAnnotations() {
        return Stream.of(
                new KeyedValue(Keyed.OPEN), new NamedValue(Named.OPEN), new ViaItself(Position.OPEN), Converted.OPEN);
    }

    @ParameterizedTest
    @MethodSource("besideAnnotations")
    void anAnnotationThatDoesNotChooseTheFormKeepsTheMark(Object value) {
        Payload written = Payload.of(value);
        relabel("Off", "On");

        assertThat(written.as(value.getClass())).isEqualTo(value);
        assertThat(Payload.of(value).as(value.getClass())).isEqualTo(value);
    }
}
