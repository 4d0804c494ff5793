package dev.hopmail.runtime.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShutdownDrainTest {
    /** A process that waits for its signal. */
    static final class Signalled {
        static void main() throws InterruptedException {
            new ShutdownDrain(null, List.of(), () -> 0, () -> false)
                    .onShutdown(
                            Duration.ofSeconds(1), _ -> new CompletableFuture<>(), () -> System.out.println("stopped"));
            System.out.println("running");
            Thread.sleep(Duration.ofMinutes(1));
        }

        private Signalled() {}
    }

    @Test
    void aSignalStopsTheHostAfterItsDrain() throws IOException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        Process host = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), Signalled.class.getName())
                .start();
        try (BufferedReader output = host.inputReader()) {
            assertThat(output.lines().anyMatch("running"::equals)).isTrue();

            assertThat(host.toHandle().destroy()).isTrue();

            assertThat(output.lines()).contains("stopped");
        }
    }

    /** It has no network, so any call to the roster would throw. */
    @Test
    void aHostThatIsStoppingNeverUndoesItsOwnDrain() {
        ShutdownDrain drain = new ShutdownDrain(null, List.of(), () -> 0, () -> false);

        drain.drain(Duration.ZERO);

        assertThatNoException().isThrownBy(drain::undoEarlier);
    }
}
