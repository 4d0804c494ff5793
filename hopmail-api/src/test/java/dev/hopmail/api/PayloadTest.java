package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadTest {
    record Tap(String name, int position) {}

    @Test
    void readsAMissingFieldAsItsDefault() {
        assertThat(read("{\"name\":\"t1\"}")).isEqualTo(new Tap("t1", 0));
    }

    @Test
    void refusesToReadWhatItCouldNotWriteBack() {
        assertThatThrownBy(() -> read("{\"name\":\"t1\",\"limit\":9}")).hasMessageContaining("limit");
        assertThatThrownBy(() -> read("{\"position\":1.7}")).hasMessageContaining("1.7");
    }

    private static Tap read(String json) {
        return new Payload("Tap", json.getBytes(UTF_8)).as(Tap.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"position\":\"high\"}",
                "{\"position\":1.5}",
                "{\"amps\":1}",
                "{\"position\":x}",
                "{\"position\":1",
                "{\"position\":1]"
            })
    void anErrorSaysNothingOfRedactedInput(String json) {
        assertThatThrownBy(() -> read(json)).hasMessageNotContainingAny("REDACTED", "location");
    }
}
