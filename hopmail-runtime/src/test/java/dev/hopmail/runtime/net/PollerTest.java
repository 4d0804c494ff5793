package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollerTest {
    /** A busy machine only makes the steps fewer. */
    @Test
    void anIdleLoopSleepsUntilItsDeadline() {
        Poller poller = new Poller(Sockets.poller(), () -> true);
        poller.moveTo(Thread.currentThread());
        poller.begin();
        int steps = 0;
        for (long end = System.nanoTime() + 300_000_000; System.nanoTime() - end < 0; steps++) {
            poller.poll(end - System.nanoTime());
        }
        poller.stop();
        assertThat(steps).isLessThan(20);
    }
}
