package dev.hopmail.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import org.junit.jupiter.api.Test;

final class LogSetupTest {
    @Test
    void noExceptionForgesALineOrFillsTheLog() {
        String text = "a\033[2J\nforged\n" + "x".repeat(100_000);
        Exception thrown = new IllegalStateException(text, new IllegalArgumentException(text));
        thrown.addSuppressed(new IllegalStateException(text));
        LoggingEvent event = new LoggingEvent();
        event.setLevel(Level.WARN);
        event.setMessage("failed");
        event.setThrowableProxy(new ThrowableProxy(thrown));

        String written = new LogSetup.Line().doLayout(event);

        assertThat(written.lines().filter("forged"::equals)).isEmpty();
        assertThat(written)
                .doesNotContain("\033")
                .contains("Caused by: ", "Suppressed: ", "\tat ")
                .hasSizeLessThan(50_000);
    }
}
