package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What is read equals what was written, or the write fails and names the field. */
class RoundTripTest {
    static class Meter {
        private long pulses;

        static Meter at(long pulses) {
            Meter meter = new Meter();
            meter.pulses = pulses;
            return meter;
        }

        public boolean isRunning() {
            return pulses > 0;
        }
    }

    static final class SmartMeter extends Meter {}

    static final class Frozen {
        private final List<Long> ids = new ArrayList<>();
        private final int[] taps = new int[2];
    }

    record Load(int amps, boolean isLive, String URL, int xPos) {
        public boolean isOverloaded() {
            return amps > 400;
        }

        public Load getDoubled() {
            return new Load(2 * amps, isLive, URL, xPos);
        }
    }

    record Scaled(int milliamps) {
        Scaled {
            milliamps *= 1000;
        }
    }

    record ScaledInPlace(int[] millivolts) {
        ScaledInPlace {
            millivolts[0] *= 1000;
        }
    }

    record Faulted(Set<Vague> phases) {
        Faulted {
            phases = EnumSet.copyOf(phases);
        }
    }

    record Masked(String secret) {
        @Override
        public String secret() {
            return "***";
        }
    }

    record Checked(List<String> names) {
        Checked {
            names = List.copyOf(names);
        }
    }

    sealed interface Command {}

    record Open(String breaker) implements Command {}

    record Close(String breaker) implements Command {}

    sealed interface Compound extends Command {}

    record Batch(List<Command> commands) implements Compound {}

    enum Basic implements Command {
        STOP,
        RESET {
            @Override
            public String toString() {
                return "reset all";
            }
        }
    }

    enum Vague {
        HIGH,
        LOW;

        @Override
        public String toString() {
            return "level";
        }
    }

    sealed interface Result<T> {}

    record Ok<T>(T value) implements Result<T> {}

    record Failed<T>(String why) implements Result<T> {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "shape")
    @JsonSubTypes(@JsonSubTypes.Type(value = Ring.class, name = "ring"))
    interface Shape {}

    record Ring(int radius) implements Shape {}

    interface Unsealed {}

    record Member(int number) implements Unsealed {}

    record Box<T>(T content) {}

    record Formatted(
            @JsonFormat(shape = JsonFormat.Shape.STRING) long id,
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant at) {}

    record Node(List<Node> next) {}

    static <T> Arguments as(ValueType<T> type, T value) {
        return arguments(StateKey.of("key", type), value);
    }

    static <T> Arguments as(Class<T> type, T value) {
        return arguments(StateKey.of("key", type), value);
    }

    static <T> Arguments refused(String path, ValueType<T> type, T value) {
        return arguments(StateKey.of("key", type), value, path);
    }

    static Stream<Arguments> kept() {
        Frozen frozen = new Frozen();
        frozen.ids.add(5L);
        frozen.taps[1] = 3;
        ZonedDateTime berlin = ZonedDateTime.parse("2027-10-31T02:30+01:00[Europe/Berlin]");
        return Stream.of(
                as(Meter.class, Meter.at(41)),
                as(Faulted.class, new Faulted(EnumSet.of(Vague.LOW))),
                as(new ValueType<Map<Long, Long>>() {}, Collections.unmodifiableMap(new TreeMap<>(Map.of(1L, 2L)))),
                as(Frozen.class, frozen),
                as(Load.class, new Load(500, true, "u", 1)),
                as(Checked.class, new Checked(List.of("a"))),
                as(Command.class, new Batch(List.of(new Open("a"), new Close("a"), Basic.STOP, Basic.RESET))),
                as(Command.class, Basic.RESET),
                as(Command[].class, new Command[] {new Close("b"), null}),
                as(Basic.class, Basic.RESET),
                as(Vague.class, Vague.HIGH),
                as(Vague.class, Vague.LOW),
                as(Shape.class, new Ring(2)),
                as(Formatted.class, new Formatted(1L << 60, Instant.ofEpochSecond(5, 7))),
                as(ZonedDateTime.class, berlin),
                as(ZoneId.class, ZoneId.of("UTC")),
                as(URI.class, URI.create("")),
                as(int.class, 7),
                as(String.class, "x".repeat(21_000_000)),
                as(Object.class, Map.of("a", List.of(1, 2.5, "c", true, 1L << 40))),
                as(Object.class, new BigDecimal("0.12345678901234567890123")),
                as(new ValueType<Map<Long, String>>() {}, Map.of(42L, "open")),
                as(new ValueType<Map<Vague, Set<Long>>>() {}, Map.of(Vague.HIGH, Set.of(42L))),
                as(new ValueType<Map<String, Command>>() {}, Map.of("a", new Close("b"))),
                as(new ValueType<Optional<Command>>() {}, Optional.of(new Close("b"))),
                as(new ValueType<SortedMap<Integer, Short>>() {}, new TreeMap<>(Map.of(2, (short) 1, 10, (short) 2))),
                as(new ValueType<EnumSet<Basic>>() {}, EnumSet.allOf(Basic.class)),
                as(new ValueType<SequencedSet<String>>() {}, new LinkedHashSet<>(List.of("z", "a"))),
                as(new ValueType<Result<List<Long>>>() {}, new Ok<>(List.of(1L))),
                as(new ValueType<Box<Box<Command>>>() {}, new Box<>(new Box<>(new Open("c")))),
                as(new ValueType<Box<byte[][]>>() {}, new Box<>(new byte[][] {{-1}, {}})));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource
    <T> void kept(StateKey<T> key, T value) {
        assertThat(key.decode(key.encode(value))).usingRecursiveComparison().isEqualTo(value);
    }

    @SuppressWarnings("rawtypes")
    static Stream<Arguments> refused() {
        Node cycle = new Node(new ArrayList<>());
        cycle.next().add(cycle);
        TreeMap<String, Long> anyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        ValueType<Map<String, Long>> map = new ValueType<>() {};
        ValueType<Set<String>> set = new ValueType<>() {};
        Set<String> byIdentity = Collections.newSetFromMap(new IdentityHashMap<>());
        byIdentity.addAll(List.of("aa", "a".repeat(2)));
        return Stream.of(
                refused("key.millivolts[0]", new ValueType<ScaledInPlace>() {}, new ScaledInPlace(new int[] {11})),
                refused("key could not be read", new ValueType<Faulted>() {}, new Faulted(EnumSet.noneOf(Vague.class))),
                refused("key has a comparator", map, Collections.unmodifiableMap(anyCase)),
                refused("key has a comparator", map, Collections.synchronizedMap(anyCase.descendingMap())),
                refused("key has a comparator", map, Collections.unmodifiableMap(anyCase.headMap("m"))),
                refused("key has a comparator", map, Collections.unmodifiableMap(new ConcurrentSkipListMap<>(anyCase))),
                refused("key has a comparator", set, Collections.unmodifiableSet(anyCase.keySet())),
                refused("key has a comparator", set, Collections.checkedSet(anyCase.keySet(), String.class)),
                refused("key has a comparator", set, Collections.newSetFromMap(new TreeMap<>(anyCase.comparator()))),
                refused("key[1] is the String aa", set, byIdentity),
                refused("key's key is the Long 42", new ValueType<Map>() {}, Map.of(42L, "open")),
                refused("key[0] is the Long 42", new ValueType<Set>() {}, Set.of(42L)),
                refused("key.content is the Long 1", new ValueType<Box<Object>>() {}, new Box<>(1L)),
                refused("key.content is the Open", new ValueType<Box<Object>>() {}, new Box<>(new Open("a"))),
                refused("key.content is the Float", new ValueType<Box<Number>>() {}, new Box<>(0.1f)),
                refused("key is the byte[]", new ValueType<Object>() {}, new byte[1]),
                refused("key.content is the SmartMeter", new ValueType<Box<Meter>>() {}, new Box<>(new SmartMeter())),
                refused("key.content could not be read", new ValueType<Box<Unsealed>>() {}, new Box<>(new Member(1))),
                refused(
                        "key[0].milliamps is the Integer 2000",
                        new ValueType<List<Scaled>>() {},
                        List.of(new Scaled(2))),
                refused(
                        "key.content is",
                        new ValueType<Box<Optional<Optional<Long>>>>() {},
                        new Box<>(Optional.empty())),
                refused(
                        "key has a comparator",
                        new ValueType<Map<String, Long>>() {},
                        new TreeMap<>(String.CASE_INSENSITIVE_ORDER)),
                refused(
                        "key has a comparator",
                        new ValueType<Set<String>>() {},
                        new TreeSet<>(String.CASE_INSENSITIVE_ORDER)),
                refused("key.secret", new ValueType<Masked>() {}, new Masked("pin")),
                refused("key.content is null", new ValueType<Box<Optional<Long>>>() {}, new Box<>(null)),
                refused("key.content is", new ValueType<Box<Collection<Long>>>() {}, new Box<>(Set.of(1L))),
                refused(
                        "key has a comparator",
                        new ValueType<SortedSet<Long>>() {},
                        new TreeSet<>(Comparator.reverseOrder())),
                refused("key's key.breaker", new ValueType<Map<Open, Long>>() {}, Map.of(new Open("a"), 1L)),
                refused("key could not be read", new ValueType<Map<String, Long>>() {}, Map.of("k".repeat(60_000), 1L)),
                refused(
                        "key.content could not be read",
                        new ValueType<Box<BigInteger>>() {},
                        new Box<>(BigInteger.TEN.pow(2000))),
                refused("key.next[0].next[0]", new ValueType<Node>() {}, cycle));
    }

    @ParameterizedTest(name = "{2}")
    @MethodSource
    <T> void refused(StateKey<T> key, T value, String start) {
        assertThatThrownBy(() -> key.encode(value))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith(start);
    }

    @Test
    void whateverDepthIsWrittenCanBeRead() {
        StateKey<Node> key = StateKey.of("key", Node.class);
        Node deep = new Node(List.of());
        for (int i = 1; i < 250; i++) {
            deep = new Node(List.of(deep));
        }
        assertThat(key.encode(key.decode(key.encode(deep)))).isEqualTo(key.encode(deep));
        Node tooDeep = new Node(List.of(deep));
        assertThatThrownBy(() -> key.encode(tooDeep)).hasMessageContaining("depth");
    }

    @Test
    void aSetKeepsItsOrder() {
        StateKey<Set<String>> key = StateKey.of("key", new ValueType<Set<String>>() {});
        assertThat(key.decode(key.encode(new LinkedHashSet<>(List.of("z", "m", "a")))))
                .containsExactly("z", "m", "a");
    }

    @Test
    void aKindIsTheClassThatAReceiverCanName() {
        assertThat(Payload.of(Basic.RESET).kind()).isEqualTo("Basic");
        assertThat(Payload.of(List.of("a")).is(List.class)).isTrue();
        assertThat(Payload.of(Map.of()).is(Map.class)).isTrue();
        assertThat(Payload.of(ZoneId.of("Europe/Berlin")).is(ZoneId.class)).isTrue();
        assertThat(Payload.of(new int[] {1}).is(int[].class)).isTrue();
        assertThatThrownBy(() -> Payload.of(new Unsealed() {})).hasMessageContaining("no name");
    }

    @Test
    void aMessageIsReadAsItsSealedTypeAndNeverAsItsSibling() {
        for (Command command : List.of(new Close("a"), Basic.RESET, new Batch(List.of(new Open("a"))))) {
            for (Payload payload : List.of(Payload.of(command), Payload.of(command, new ValueType<Command>() {}))) {
                assertThat(payload.is(Command.class)).isTrue();
                assertThat(payload.as(Command.class)).isEqualTo(command);
                assertThatThrownBy(() -> payload.as(Open.class)).hasMessageContaining("cannot be read as Open");
            }
        }
        assertThat(Payload.of(new Close("a"))).hasToString("Close {\"breaker\":\"a\"}");
        assertThat(Payload.of(new Ring(1)).as(Shape.class)).isEqualTo(new Ring(1));
    }

    @Test
    void aGenericMessageNeedsItsTypeUnlessItLeavesTheCluster() {
        ValueType<Result<Long>> type = new ValueType<>() {};
        assertThat(Payload.of(new Ok<>(1L), type).as(type)).isEqualTo(new Ok<>(1L));
        assertThatThrownBy(() -> Payload.of(List.of(1L))).hasMessageContaining("List[0]", "ValueType");
        assertThat(Payload.forOutside(Map.of(7L, List.of(1L, new Open("a"), Instant.EPOCH))))
                .hasToString("Map {\"7\":[1,{\"breaker\":\"a\"},\"1970-01-01T00:00:00Z\"]}");
        assertThatThrownBy(() -> Payload.forOutside(new Scaled(1))).hasMessageContaining("Scaled.milliamps");
    }

    /** Each text is what 0.3.0's {@code encode} gave for the value. {@link ReleasedValuesTest} has many more. */
    @Test
    void readsWhatTheLastReleaseStored() {
        assertThat(stored("{\"amps\":500,\"isLive\":true,\"URL\":\"u\",\"xPos\":1}", Load.class))
                .isEqualTo(new Load(500, true, "u", 1));
        assertThat(stored("{\"pulses\":41,\"running\":true}", Meter.class).pulses)
                .isEqualTo(41);
        assertThat(stored("{\"ids\":[5],\"taps\":[0,3]}", Frozen.class).taps).containsExactly(0, 3);
        assertThat(stored("\"reset all\"", Basic.class)).isEqualTo(Basic.RESET);
        assertThat(stored("[\"Basic\",\"reset all\"]", Command.class)).isEqualTo(Basic.RESET);
        assertThat(stored("{\"shape\":\"ring\",\"radius\":2}", Shape.class)).isEqualTo(new Ring(2));
        assertThat(stored("\"2027-10-31T02:30:00+01:00[Europe/Berlin]\"", ZonedDateTime.class))
                .isEqualTo(ZonedDateTime.parse("2027-10-31T02:30+01:00[Europe/Berlin]"));
    }

    /** 0.2.0 wrote a record's getters, no private field and no zone's name. */
    @Test
    void readsWhatTheReleaseBeforeStoredUnlessAValueWouldBeInvented() {
        assertThat(stored("{\"amps\":500,\"isLive\":false,\"xPos\":0,\"overloaded\":true}", Load.class))
                .isEqualTo(new Load(500, false, null, 0));
        assertThat(stored("\"2027-03-27T06:00:00+01:00\"", ZonedDateTime.class))
                .isEqualTo(ZonedDateTime.parse("2027-03-27T06:00+01:00"));

        // 0.3.0 read these as a line that is not live, and a meter that has never run.
        assertThatThrownBy(() -> stored("{\"amps\":500,\"overloaded\":true}", Load.class))
                .hasMessageContainingAll("Missing", "isLive");
        assertThatThrownBy(() -> stored("{\"running\":true}", Meter.class))
                .hasMessageContainingAll("Missing", "pulses");
    }

    private static <T> T stored(String json, Class<T> type) {
        return StateKey.of("key", type).decode(json.getBytes(UTF_8));
    }
}
