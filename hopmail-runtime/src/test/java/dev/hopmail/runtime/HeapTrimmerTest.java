package dev.hopmail.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class HeapTrimmerTest {
    /** Like agents that come and go, its arrays outlive a young collection. It ends once they have been freed. */
    static final class Litterer {
        public static void main(String[] args) throws InterruptedException {
            HeapTrimmer.start();
            byte[][] guests = new byte[2_000][];
            for (int i = 0; usedMebibytes() < 100; i++) {
                guests[i % guests.length] = new byte[4 << 10];
            }
            while (usedMebibytes() > 50) {
                Thread.sleep(100);
            }
        }

        private static long usedMebibytes() {
            return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20;
        }
    }

    @Test
    void aSmallHostFreesWhatHasPiledUpWithoutWaitingForAFullHeap() throws Exception {
        Process host = new ProcessBuilder(
                        Jvm.command(Jvm.Profile.HOST, List.of(), List.of(), Litterer.class.getName(), List.of()))
                .start();
        try {
            assertThat(host.waitFor(1, TimeUnit.MINUTES)).isTrue();
            assertThat(host.exitValue()).isZero();
        } finally {
            host.destroyForcibly();
        }
    }
}
