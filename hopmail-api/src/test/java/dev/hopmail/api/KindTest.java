package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
