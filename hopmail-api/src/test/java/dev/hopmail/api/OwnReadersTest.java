package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.hopmail.api.json.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/** State keeps a getter's value if its class is read from that. */
class OwnReadersTest {
    interface Meter {
        int getVolts();
    }

    static final class Delegated implements Meter {
        @JsonIgnore
        final int raw;

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        Delegated(Map<String, Integer> values) {
            raw = values.getOrDefault("volts", 0);
        }

        @Override
        public int getVolts() {
            return raw;
        }
    }

    static final class Bag implements Meter {
        @JsonIgnore
        final Map<String, Integer> values = new HashMap<>();

        @JsonAnySetter
        Bag put(String name, Integer value) {
            values.put(name, value);
            return this;
        }

        @Override
        public int getVolts() {
            return values.getOrDefault("volts", 0);
        }
    }

    @JsonDeserialize(builder = Built.Builder.class)
    static final class Built implements Meter {
        @JsonIgnore
        int raw;

        @Override
        public int getVolts() {
            return raw;
        }

        static final class Builder {
            private int volts;

            public Builder withVolts(int value) {
                volts = value;
                return this;
            }

            public Built build() {
                Built built = new Built();
                built.raw = volts;
                return built;
            }
        }
    }

    @JsonDeserialize(using = Parsed.Reader.class)
    static final class Parsed implements Meter {
        final int millivolts;

        Parsed(int millivolts) {
            this.millivolts = millivolts;
        }

        @Override
        public int getVolts() {
            return millivolts / 1000;
        }

        static final class Reader extends ValueDeserializer<Parsed> {
            @Override
            public Parsed deserialize(JsonParser in, DeserializationContext context) {
                return new Parsed(1000 * context.readTree(in).path("volts").asInt());
            }
        }
    }

    static Stream<Meter> meters() {
        return Stream.of(
                new Delegated(Map.of("volts", 230)),
                new Bag().put("volts", 230),
                new Built.Builder().withVolts(230).build(),
                new Parsed(230_000));
    }

    @ParameterizedTest
    @MethodSource("meters")
    void aValueThatItsOwnReaderTakesIsStored(Meter meter) {
        byte[] stored = Values.writeState(meter, meter.getClass(), "meter");

        assertThat(((Meter) Values.read(stored, meter.getClass())).getVolts()).isEqualTo(230);
    }

    static final class Cached implements Meter {
        final transient int raw;

        @JsonCreator
        Cached(Map<String, Integer> values) {
            raw = values.getOrDefault("volts", 0);
        }

        @Override
        public int getVolts() {
            return raw;
        }
    }

    @Test
    void besideATransientFieldItsAuthorMustSay() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Values.writeState(new Cached(Map.of("volts", 230)), Cached.class, "meter"))
                .withMessageContainingAll("meter.volts", "@JsonProperty");
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Open.class, name = "open"))
    interface Order {
        String getType();
    }

    static final class Open implements Order {
        int bay = 3;

        @Override
        public String getType() {
            return "open";
        }

        public int getNext() {
            return bay + 1;
        }
    }

    @Test
    void ofASubclassesGettersOnlyTheOneThatNamesItIsStored() {
        byte[] stored = Values.writeState(new Open(), Order.class, "order");

        assertThat(new String(stored, UTF_8)).contains("open").doesNotContain("next");
        assertThat(Values.read(stored, Order.class)).isInstanceOf(Open.class);
    }

    static final class Plain implements Meter {
        @JsonIgnore
        int raw;

        static Plain of(int volts) {
            Plain meter = new Plain();
            meter.raw = volts;
            return meter;
        }

        @Override
        public int getVolts() {
            return raw;
        }

        static final class Reader extends ValueDeserializer<Plain> {
            @Override
            public Plain deserialize(JsonParser in, DeserializationContext context) {
                return of(context.readTree(in).path("volts").asInt());
            }
        }
    }

    interface Holder {
        Plain meter();
    }

    record ByComponent(
            @JsonDeserialize(using = Plain.Reader.class) Plain meter) implements Holder {}

    static final class ByField implements Holder {
        @JsonDeserialize(contentUsing = Plain.Reader.class)
        List<Plain> meters = List.of(Plain.of(230));

        @Override
        public Plain meter() {
            return meters.getFirst();
        }
    }

    static final class BySetter implements Holder {
        private Plain meter = Plain.of(230);

        @JsonDeserialize(using = Plain.Reader.class)
        public void setMeter(Plain meter) {
            this.meter = meter;
        }

        @Override
        public Plain meter() {
            return meter;
        }
    }

    static final class ByTree implements Holder {
        private Plain meter = Plain.of(230);

        public void setMeter(JsonNode tree) {
            meter = Plain.of(tree.path("volts").asInt());
        }

        @Override
        public Plain meter() {
            return meter;
        }
    }

    record ByClass(Plain meter) implements Holder {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static ByClass of(JsonNode tree) {
            return new ByClass(Plain.of(tree.path("meter").path("volts").asInt()));
        }
    }

    static Stream<Holder> holders() {
        return Stream.of(
                new ByComponent(Plain.of(230)),
                new ByField(),
                new BySetter(),
                new ByTree(),
                new ByClass(Plain.of(230)));
    }

    @ParameterizedTest
    @MethodSource("holders")
    void aValueThatItsHoldersReaderTakesIsStored(Holder holder) {
        byte[] stored = Values.writeState(holder, holder.getClass(), "holder");

        assertThat(((Holder) Values.read(stored, holder.getClass())).meter().getVolts())
                .isEqualTo(230);
    }

    record Pair(@JsonDeserialize(using = Plain.Reader.class) Plain first, Plain second) {}

    @Test
    void aFieldBesideOneWithAReaderStoresNoGetter() {
        assertThat(Values.writeState(new Pair(Plain.of(230), Plain.of(110)), Pair.class, "pair"))
                .asString(UTF_8)
                .contains("230")
                .doesNotContain("110");
    }
}
