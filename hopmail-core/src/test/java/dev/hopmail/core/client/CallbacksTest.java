package dev.hopmail.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CallbacksTest {
    private static CompletableFuture<Boolean> askUnder(int callbacks) {
        return callbacks == 0
                ? CompletableFuture.completedFuture(Callbacks.runsInline())
                : CompletableFuture.completedFuture(0).thenCompose(_ -> askUnder(callbacks - 1));
    }

    @Test
    void onlyDeepNestingIsTakenForRecursion() {
        assertThat(askUnder(3)).isCompletedWithValue(false);
        assertThat(askUnder(50)).isCompletedWithValue(true);
    }
}
