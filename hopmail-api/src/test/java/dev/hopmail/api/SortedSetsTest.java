package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Month;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.StdConverter;

class SortedSetsTest {
    private static final List<String> NAMES =
            IntStream.range(100, 140).mapToObj(i -> "b,\"]}\\é" + i).toList();
    private static final List<Month> MONTHS = List.of(Month.values());

    private static String json(Payload payload) {
        return new String(payload.bytes(), UTF_8);
    }

    private static String plain(Object value) {
        return JsonMapper.shared().writeValueAsString(value);
    }

    private static String sorted(List<?> members) {
        return members.stream().map(each -> json(Payload.of(each))).sorted().collect(joining(",", "[", "]"));
    }

    private static <K> Map<K, Integer> mapOf(List<K> keys) {
        return keys.stream().collect(toMap(key -> key, _ -> 1, Integer::sum, LinkedHashMap::new));
    }

    private static String names(Set<String> names) {
        return json(Payload.of(names, new ValueType<Set<String>>() {}));
    }

    private static String months(Set<Month> months) {
        return json(Payload.of(months, new ValueType<Set<Month>>() {}));
    }

    record Due(Month month) {}

    @Test
    void aSetWithNoOrderOfItsOwnIsSorted() {
        assertThat(List.of(Set.copyOf(NAMES), new HashSet<>(NAMES), Collections.unmodifiableSet(Set.copyOf(NAMES))))
                .allSatisfy(set -> assertThat(names(set)).isEqualTo(plain(NAMES)));
        assertThat(List.of(
                        new HashSet<>(MONTHS),
                        Collections.synchronizedSet(new HashSet<>(MONTHS)),
                        new ConcurrentHashMap<>(mapOf(MONTHS)).keySet()))
                .allSatisfy(set -> assertThat(months(set)).isEqualTo(sorted(MONTHS)));
        List<Due> dues = MONTHS.stream().map(Due::new).toList();
        assertThat(json(Payload.of(new HashSet<>(dues), new ValueType<Set<Due>>() {})))
                .isEqualTo(sorted(dues));
    }

    @Test
    void allElseIsWrittenAsItIterates() {
        assertThat(List.of(new LinkedHashSet<>(NAMES.reversed()), new TreeSet<>(NAMES)))
                .allSatisfy(set -> assertThat(names(set)).isEqualTo(plain(set)));
        assertThat(List.of(
                        new TreeSet<>(MONTHS),
                        Collections.unmodifiableSet(new LinkedHashSet<>(MONTHS)),
                        EnumSet.copyOf(MONTHS)))
                .allSatisfy(set -> assertThat(months(set)).isEqualTo(plain(MONTHS)));
        assertThat(List.of(new HashMap<>(mapOf(NAMES)), mapOf(NAMES.reversed()), List.copyOf(NAMES.reversed())))
                .allSatisfy(value -> assertThat(json(Payload.of(value))).isEqualTo(plain(value)));
    }

    static final class Bay {
        Set<String> breakers = Set.copyOf(NAMES);
        int number;

        public int getNext() {
            return number + 1;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Bay bay && bay.number == number;
        }

        @Override
        public int hashCode() {
            return number;
        }
    }

    record Yard(Set<Bay> bays) {}

    @Test
    void innerSetsAreSortedFirstAndMarksStay() {
        List<Bay> bays = Stream.generate(Bay::new).limit(30).toList();
        IntStream.range(0, bays.size()).forEach(i -> bays.get(i).number = i);

        Payload yard = Payload.of(new Yard(Set.copyOf(bays)));

        assertThat(yard.bytes()).asString(UTF_8).isEqualTo("{\"bays\":" + sorted(bays) + "}");
        assertThat(yard.as(Yard.class).bays()).hasSize(30).allMatch(bay -> bay.breakers.containsAll(NAMES));
    }

    static final class Flattening extends ValueSerializer<Map<String, String>> {
        @Override
        public void serialize(Map<String, String> map, JsonGenerator out, SerializationContext context) {
            out.writeStartArray(map);
            map.forEach((key, value) -> out.writeString(key).writeString(value));
            out.writeEndArray();
        }
    }

    static final class Pairing extends StdConverter<List<String>, Map<String, String>> {
        @Override
        public Map<String, String> convert(List<String> flat) {
            return Map.of(flat.get(0), flat.get(1), flat.get(2), flat.get(3));
        }
    }

    record Pairs(
            @JsonSerialize(using = Flattening.class) @JsonDeserialize(converter = Pairing.class)
            Map<String, String> map) {}

    @Test
    void aMapsOwnWriterIsLeftAlone() {
        Pairs pairs = new Pairs(Map.of("a", "d", "b", "c"));

        assertThat(Payload.of(pairs).as(Pairs.class)).isEqualTo(pairs);
    }
}
