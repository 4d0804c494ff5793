package dev.hopmail.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreshTest {
    private final AtomicLong nanos = new AtomicLong();
    private final AtomicInteger fetches = new AtomicInteger();

    @Test
    void anyNumberOfViewersShareOneFetchUntilItIsOld() {
        Fresh<Integer> fresh = new Fresh<>(Duration.ofNanos(100), nanos::get, fetches::incrementAndGet);
        assertThat(IntStream.range(0, 1000).parallel().mapToObj(_ -> fresh.get()))
                .containsOnly(1);
        nanos.set(99);
        assertThat(fresh.get()).isEqualTo(1);
        nanos.set(100);
        assertThat(fresh.get()).isEqualTo(2);
    }

    @Test
    void aFailureIsSharedAndThenForgotten() {
        Fresh<String> fresh = new Fresh<>(Duration.ofNanos(100), nanos::get, () -> {
            if (fetches.incrementAndGet() == 1) {
                throw new IllegalStateException("no answer");
            }
            return "answer";
        });
        assertThatThrownBy(fresh::get).hasRootCauseMessage("no answer");
        assertThatThrownBy(fresh::get).hasRootCauseMessage("no answer");
        nanos.set(100);
        assertThat(fresh.get()).isEqualTo("answer");
    }
}
