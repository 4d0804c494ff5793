package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A primitive that is not written as a property is not missing. */
class UnwrittenFieldTest {
    static class Meter {
        int amps;
        int scratch;
    }

    @JsonIgnoreProperties("scratch")
    static final class Listed extends Meter {}

    @JsonIgnoreProperties(value = "scratch", allowGetters = true)
    static final class OnlyWritten extends Meter {}

    @JsonIgnoreProperties(value = "scratch", allowSetters = true)
    static final class OnlyRead extends Meter {}

    @JsonIncludeProperties("amps")
    static final class Chosen extends Meter {}

    @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "scratch")
    static final class Identified extends Meter {}

    record Gauge(int amps, int scratch) {}

    @JsonIncludeProperties("amps")
    record ChosenGauge(int amps, int scratch) {}

    record Holder(@JsonIgnoreProperties("scratch") Meter held) {}

    record GaugeHolder(@JsonIgnoreProperties("scratch") Gauge held) {}

    record ListHolder(@JsonIncludeProperties("amps") List<Gauge> held) {}

    static Stream<Object> ignoring() {
        return Stream.of(
                new Listed(),
                new OnlyWritten(),
                new OnlyRead(),
                new Chosen(),
                new Identified(),
                new ChosenGauge(0, 0),
                new Holder(new Meter()),
                new GaugeHolder(new Gauge(0, 0)),
                new ListHolder(List.of(new Gauge(0, 0))));
    }

    @ParameterizedTest
    @MethodSource("ignoring")
    void anIgnoredPrimitiveIsNotRequiredButItsNeighbourIs(Object value) {
        Payload payload = Payload.of(value);
        assertThat(payload.as(value.getClass())).usingRecursiveComparison().isEqualTo(value);

        byte[] partial = new String(payload.bytes(), UTF_8)
                .replaceAll(",\"amps\":0|\"amps\":0,?", "")
                .getBytes(UTF_8);
        assertThatThrownBy(() -> new Payload("", partial).as(value.getClass()))
                .hasMessageContainingAll("Missing", "amps");
    }

    record Wire(int position) {}

    static final class Tap {
        private final int step;

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        Tap(Wire wire) {
            step = wire.position();
        }

        @JsonValue
        Wire wire() {
            return new Wire(step);
        }
    }

    @Test
    void aDelegatingCreatorMayGiveZero() {
        assertThat(Payload.of(new Tap(new Wire(0))).as(Tap.class).step).isZero();
        assertThatThrownBy(() -> new Payload("", "{}".getBytes(UTF_8)).as(Tap.class))
                .hasMessageContainingAll("Missing", "position");
    }
}
