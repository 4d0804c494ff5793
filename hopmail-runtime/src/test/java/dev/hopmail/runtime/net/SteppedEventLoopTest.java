package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SteppedEventLoopTest {
    /** A busy machine only makes the steps fewer. */
    @Test
    void anIdleLoopSleepsUntilItsDeadline() {
        SteppedEventLoop loop = new SteppedEventLoop(Sockets.poller(), () -> true);
        loop.moveTo(Thread.currentThread());
        loop.begin();
        int steps = 0;
        for (long end = System.nanoTime() + 300_000_000; System.nanoTime() - end < 0; steps++) {
            loop.step(end - System.nanoTime());
        }
        loop.stop();
        assertThat(steps).isLessThan(20);
    }
}
