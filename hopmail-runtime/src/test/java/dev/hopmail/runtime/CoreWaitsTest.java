package dev.hopmail.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class CoreWaitsTest {
    @Test
    void aThreadThatIsWokenAgainAndAgainHasWaitedForACore() throws InterruptedException {
        assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
        CoreWaits waits = new CoreWaits();
        assertThat(waits.nanos(Thread.currentThread())).isZero();

        waits.enrol();
        long before = waits.nanos(Thread.currentThread());
        while (waits.nanos(Thread.currentThread()) == before) {
            Thread.sleep(1);
        }

        assertThat(waits.nanos(Thread.currentThread())).isGreaterThan(before);
    }
}
