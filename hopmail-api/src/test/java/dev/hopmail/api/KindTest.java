package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.hopmail.api.RoundTripTest.Close;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A message is never read as a class of another name, however well its fields fit. */
class KindTest {
    interface Order {}

    record Open(String breaker) implements Order {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "shape", defaultImpl = Ring.class)
    @JsonSubTypes(@JsonSubTypes.Type(value = Ring.class, name = "ring"))
    interface Shape {}

    record Ring(String breaker) implements Shape {}

    private static Payload ofKind(String kind) {
        return new Payload(kind, "{\"breaker\":\"b-7\"}".getBytes(UTF_8));
    }

    @Test
    void aClassThatIsNestedInAnotherIsNotMistaken() {
        assertThatThrownBy(() -> Payload.of(new RoundTripTest.Close("b-7")).as(Open.class))
                .hasMessageContaining("kind Close cannot be read as Open");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Trip", "open", "Timer", "Date"})
    void norIsOneThatTheReceiverHasNeverHeardOf(String kind) {
        assertThatThrownBy(() -> ofKind(kind).as(Open.class)).hasMessageContaining("cannot be read as Open");
        assertThatThrownBy(() -> ofKind(kind).as(Shape.class)).hasMessageContaining("cannot be read as Shape");
    }

    @Test
    void norIsAnArrayOfThem() {
        Payload closes = Payload.of(new RoundTripTest.Close[] {new RoundTripTest.Close("b-7")});

        assertThatThrownBy(() -> closes.as(Open[].class)).hasMessageContaining("cannot be read as Open[]");
        assertThatThrownBy(() -> closes.as(new ValueType<List<Open>>() {})).hasMessageContaining("Close[]");
    }

    record Box<T>(T content) {}

    @Test
    void norIsOneInsideAGenericType() {
        Open open = new Open("b-7");
        Payload list = Payload.of(List.of(open), new ValueType<List<Open>>() {});
        Payload nested = Payload.of(Map.of("a", List.of(open)), new ValueType<Map<String, List<Open>>>() {});
        Payload optional = Payload.of(Optional.of(open), new ValueType<Optional<Open>>() {});
        Payload box = Payload.of(new Box<>(open), new ValueType<Box<Open>>() {});

        assertRefused(Payload.of(open), new ValueType<Optional<Close>>() {});
        assertRefused(optional, new ValueType<Optional<Close>>() {});
        assertRefused(optional, new ValueType<Close>() {});
        assertRefused(list, new ValueType<List<Close>>() {});
        assertRefused(list, new ValueType<Set<? extends Close>>() {});
        assertRefused(list, new ValueType<Close[]>() {});
        assertRefused(nested, new ValueType<Map<String, List<Close>>>() {});
        assertRefused(box, new ValueType<Box<Close>>() {});

        assertThat(Payload.of(open).as(new ValueType<Optional<Open>>() {})).contains(open);
        assertThat(ofKind("Optional").as(new ValueType<Optional<Open>>() {})).contains(open);
        assertThat(optional.as(Open.class)).isEqualTo(open);
        assertThat(list.is(List.class) && box.is(Box.class)).isTrue();
        assertThat(list.as(Open[].class)).containsExactly(open);
        assertThat(list.as(new ValueType<Set<Open>>() {})).containsExactly(open);
        assertThat(list.as(Object.class)).isEqualTo(List.of(Map.of("breaker", "b-7")));
        assertThat(nested.as(new ValueType<Map<String, List<Open>>>() {})).containsEntry("a", List.of(open));
        assertThat(box.as(new ValueType<Box<Open>>() {}).content()).isEqualTo(open);
        assertThat(Payload.of(new Ring[] {new Ring("b-7")}).as(Shape[].class)).containsExactly(new Ring("b-7"));
        assertThat(Payload.of(List.of(1L), new ValueType<List<Long>>() {}).kind())
                .isEqualTo("List");
    }

    private static void assertRefused(Payload payload, ValueType<?> type) {
        assertThatThrownBy(() -> payload.as(type)).hasMessageContainingAll("cannot be read as", "Close");
    }

    @Test
    void jsonThatNamesNoOtherClassIsReadAsAny() {
        Map<String, String> fields = Map.of("breaker", "b-7");
        for (Payload plain : List.of(
                ofKind(""), ofKind("Json"), ofKind("Order"), Payload.of(fields), Payload.of(new HashMap<>(fields)))) {
            assertThat(plain.as(Open.class)).isEqualTo(new Open("b-7"));
        }
        assertThat(ofKind("Ring").as(Shape.class)).isEqualTo(new Ring("b-7"));
    }

    @Test
    void anyKindIsReadAsPlainJson() {
        assertThat(ofKind("Trip").as(Object.class)).isEqualTo(Map.of("breaker", "b-7"));
        assertThat(ofKind("Trip").as(JsonNode.class).get("breaker").asString()).isEqualTo("b-7");
    }
}
