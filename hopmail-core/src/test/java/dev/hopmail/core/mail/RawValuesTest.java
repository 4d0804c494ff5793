package dev.hopmail.core.mail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RawValuesTest {
    @Test
    void longTextIsMarkedByItsStartAlone() {
        assertThat(RawValues.needsMark((" ".repeat(5_000) + "x").getBytes(UTF_8)))
                .isTrue();
        assertThat(RawValues.needsMark(" x".getBytes(UTF_8))).isFalse();
        assertThat(RawValues.needsMark((" " + "\0".repeat(5_000)).getBytes(UTF_8)))
                .isFalse();
    }
}
