package dev.hopmail.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CreditsTest {
    private static final int SENDERS = 50;
    private static final long TICK_NANOS = 10_000_000;

    /** Through bursts, lulls, stalls and loans, with no pass over the senders but this test's. */
    @Test
    void noSenderIsLeftWithAGrantThatIsFarFromItsOwn() {
        SplittableRandom random = new SplittableRandom(1);
        Credits<Integer> credits = new Credits<>(2 << 20, 0);
        int[] told = new int[SENDERS];
        for (int sender = 0; sender < SENDERS; sender++) {
            credits.told(sender, 0);
        }
        for (long tick = 1; tick < 20_000; tick++) {
            long now = tick * TICK_NANOS;
            for (int left = tick % 1_000 < 500 ? random.nextInt(5) : 0; left > 0; left--) {
                credits.took(random.nextInt(SENDERS), 1L << random.nextInt(8, 20));
            }
            if (random.nextInt(1_500) == 0) {
                credits.asked(random.nextInt(SENDERS), 4 << 20, now);
            }
            long stallNanos = tick % 3_000 < 20 ? 2_000_000_000L : 0;
            credits.review(now, new Credits.Load(SENDERS, 0, stallNanos, 0, 16 << 20));

            credits.takeNews(sender -> {
                told[sender] = credits.grantTo(sender);
                credits.told(sender, told[sender]);
            });

            for (int sender = 0; sender < SENDERS; sender++) {
                int granted = credits.grantTo(sender);
                assertThat((double) Math.max(granted, told[sender]))
                        .as("sender %d at tick %d", sender, tick)
                        .isLessThanOrEqualTo(2.15 * Math.min(granted, told[sender]));
            }
        }
    }
}
