package dev.hopmail.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AttemptExceptionTest {
    @Test
    void noWaitIsAWaitOfZero() {
        assertThat(AttemptException.turnedAway("busy").retryAfter(null).retryAfter())
                .isZero();
    }
}
