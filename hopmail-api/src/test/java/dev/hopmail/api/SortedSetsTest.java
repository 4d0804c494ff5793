package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import dev.hopmail.api.json.CanonicalJson;
import java.time.Month;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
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
        assertThat(List.of(
                        Set.copyOf(NAMES),
                        new HashSet<>(NAMES),
                        Collections.unmodifiableSet(Set.copyOf(NAMES)),
                        Map.copyOf(mapOf(NAMES)).keySet(),
                        Collections.synchronizedMap(new HashMap<>(mapOf(NAMES))).keySet(),
                        NAMES.stream().collect(toCollection(() -> Collections.<String>newSetFromMap(new HashMap<>())))))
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

    @Test
    void membersNeedNotEqualTheirCopies() {
        Node root = new Node(0);
        IntStream.range(10, 40).mapToObj(Node::new).forEach(root.next::add);

        assertThat(Payload.of(root).as(Node.class).next)
                .extracting(node -> node.number)
                .hasSize(30)
                .isSorted();
    }

    static final class Node {
        int number;
        Set<Node> next = new HashSet<>();

        Node() {}

        Node(int number) {
            this.number = number;
        }
    }

    record Section(int number, Set<Section> branches) {
        @Override
        public int hashCode() {
            return number;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Section section && section.number == number;
        }
    }

    /** Writing each level twice would never end. */
    @Test
    void aDeepTreeOfSetsIsSent() {
        Section line = new Section(0, Set.of());
        for (int depth = 1; depth < 60; depth++) {
            line = new Section(depth, Set.of(line, new Section(-depth, Set.of())));
        }

        assertThat(Payload.of(line).as(Section.class).branches()).hasSize(2);
    }

    @Test
    void aCycleThroughASetIsRefused() {
        Node node = new Node(1);
        node.next.addAll(List.of(node, new Node(2)));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Payload.of(node))
                .withMessageContaining("could not be written");
    }

    @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "name")
    static final class Bus {
        String name = "";
        Set<Bus> neighbours = new HashSet<>();

        @Override
        public int hashCode() {
            return name.hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Bus bus && bus.name.equals(name);
        }
    }

    @Test
    void aMeshWithIdentitiesIsSent() {
        List<Bus> buses = Stream.generate(Bus::new).limit(12).toList();
        IntStream.range(0, buses.size()).forEach(i -> buses.get(i).name = "bus-" + i);
        buses.forEach(bus -> bus.neighbours.addAll(buses));

        assertThat(Payload.of(buses.getFirst()).as(Bus.class).neighbours).hasSize(12);
    }

    sealed interface Step {}

    record Open(int bay) implements Step {}

    record Close(int bay) implements Step {}

    record Reading(Map<String, Integer> values, Set<String> tags) {}

    record Plan(Set<Step> steps, Set<Reading> readings, Set<List<Integer>> routes) {}

    /** Iterates as it was filled, as a hash table does when all members collide. */
    private static <T> Set<T> unordered(List<T> members) {
        return new HashSet<>(members) {
            @Override
            public Iterator<T> iterator() {
                return members.iterator();
            }

            @Override
            public Spliterator<T> spliterator() {
                return Spliterators.spliterator(members, Spliterator.DISTINCT);
            }
        };
    }

    private static String canonical(Object message) {
        return new String(CanonicalJson.orAsItIs(Payload.of(message).bytes()), UTF_8);
    }

    @Test
    void equalSetsAreOneMessageHoweverTheirMembersWereFilled() {
        List<Step> steps = List.of(new Open(1), new Close(1));
        List<List<Integer>> routes = List.of(List.of(1, 2), List.of(2, 1));
        Reading middle = new Reading(mapOf(List.of("b")), Set.of());
        Reading tagged = new Reading(Map.of(), Set.of("b"));
        List<String> ends = List.of("a", "c");
        Plan one = new Plan(
                unordered(steps),
                unordered(List.of(
                        middle, tagged, new Reading(mapOf(ends), Set.of()), new Reading(Map.of(), unordered(ends)))),
                unordered(routes));
        Plan other = new Plan(
                unordered(steps.reversed()),
                unordered(List.of(
                        tagged,
                        middle,
                        new Reading(mapOf(ends.reversed()), Set.of()),
                        new Reading(Map.of(), unordered(ends.reversed())))),
                unordered(routes.reversed()));

        assertThat(canonical(one)).isEqualTo(canonical(other));
    }

    record Typed(
            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) @JsonSubTypes(@JsonSubTypes.Type(Names.class))
            Object names) {}

    static final class Names extends HashSet<String> {
        private static final long serialVersionUID = 1;
    }

    @Test
    void aSetThatIsWrittenWithItsClassIsSorted() {
        Names names = new Names();
        names.addAll(NAMES);

        Payload typed = Payload.of(new Typed(names));

        assertThat(json(typed)).contains(plain(NAMES));
        assertThat(typed.as(Typed.class).names()).isInstanceOf(Names.class).isEqualTo(names);
    }

    static final class Owner {
        @JsonIgnoreProperties("owner")
        Set<Part> parts = new HashSet<>();
    }

    static final class Part {
        int number;

        public Part getOwner() {
            return this;
        }
    }

    @Test
    void whatItsHolderLeavesOutOfAMemberIsNotWritten() {
        Owner owner = new Owner();
        owner.parts.addAll(List.of(new Part(), new Part()));

        assertThat(json(Payload.of(owner))).isEqualTo("{\"parts\":[{\"number\":0},{\"number\":0}]}");
    }

    @Test
    void aSetThatKeepsAnOrderWithoutSayingSoArrivesInIt() {
        List<String> order = NAMES.reversed();
        Set<String> own = new AbstractSet<>() {
            @Override
            public Iterator<String> iterator() {
                return order.iterator();
            }

            @Override
            public int size() {
                return order.size();
            }
        };

        Map<String, Integer> ownMap = new AbstractMap<>() {
            @Override
            public Set<Entry<String, Integer>> entrySet() {
                return mapOf(order).entrySet();
            }
        };

        assertThat(List.of(Collections.unmodifiableSet(EnumSet.copyOf(MONTHS)), new EnumMap<>(mapOf(MONTHS)).keySet()))
                .allSatisfy(set -> assertThat(months(set)).isEqualTo(plain(MONTHS)));
        assertThat(List.of(
                        own,
                        Collections.unmodifiableSet(own),
                        Collections.synchronizedSet(Collections.checkedSet(own, String.class)),
                        ownMap.keySet(),
                        Collections.unmodifiableMap(ownMap).keySet(),
                        new CopyOnWriteArraySet<>(order),
                        Collections.unmodifiableSet(new CopyOnWriteArraySet<>(order))))
                .allSatisfy(set -> assertThat(names(set)).isEqualTo(plain(order)));
    }
}
