package dev.hopmail.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class DelayWindowTest {
    private static final long MILLI = 1_000_000;
    private static final long RESTING = 1_000;
    private static final long USUAL_PER_SECOND = 10_000;

    private final DelayWindow window = new DelayWindow(20 * MILLI, RESTING, 0);
    private long now;

    /** Uses that much of the window, on a path whose delay in milliseconds depends on the amount. */
    private void run(int millis, long demand, LongUnaryOperator delay) {
        for (long end = now + millis * MILLI; now < end; now += 10 * MILLI) {
            long used = Math.min(demand, window.size());
            window.used(used);
            window.sample(delay.applyAsLong(used) * MILLI);
            window.review(now, 10, 1_000_000);
        }
    }

    @Test
    void anOverloadSettlesAtTheTargetDelay() {
        LongUnaryOperator hundredAMillisecond = used -> Math.max(5, used / 100);
        run(200, 1, hundredAMillisecond);
        run(5_000, Long.MAX_VALUE, hundredAMillisecond);
        assertThat(hundredAMillisecond.applyAsLong(window.size())).isBetween(20L, 30L);
    }

    @Test
    void itDoesNotGrowWhileUnused() {
        run(5_000, 10, _ -> 5);
        assertThat(window.size()).isEqualTo(RESTING);
    }

    @Test
    void delayThatItDidNotCauseCutsNothing() {
        for (int interval = 0; interval < 100; interval++, now += 50 * MILLI) {
            for (int i = 0; i < 5; i++) {
                window.used(10);
                window.sampleUnloaded((interval % 10 == 0 ? 2 : 45) * MILLI);
            }
            window.review(now, 10, 1_000_000);
        }
        run(1_000, RESTING, _ -> 50);
        assertThat(window.shrankWithin(Long.MAX_VALUE, now)).isFalse();
    }

    @Test
    void onePauseChangesNothing() {
        run(1_000, 10, _ -> 5);
        run(50, 10, _ -> 300);
        run(100, 10, _ -> 5);
        assertThat(window.shrankWithin(Long.MAX_VALUE, now)).isFalse();
    }

    @Test
    void aPathThatBecomesLongerIsNotThrottledForGood() {
        run(1_000, 500, _ -> 5);
        run(5_000, 500, _ -> 100);
        assertThat(window.size()).isGreaterThanOrEqualTo(500);
    }

    /** The first are a host's intervals on real processes, after 100 ms was added to each sync. The second are a queue's. */
    @Test
    void cutsThatHardlyShortenedAJitteryDelayAreUndone() {
        assertThat(sizeAfter(0.5, 124, 160, 128, 126, 130)).isEqualTo(256);
        assertThat(sizeAfter(0.5, 900, 700, 400, 200, 100)).isEqualTo(16);
    }

    @Test
    void cutsStayWhileTheSourceGetsMoreDoneThanUsual() {
        assertThat(sizeAfter(2, 124, 160, 128, 126, 130)).isEqualTo(16);
    }

    /** Other sources' mail keeps the queue at 150 ms for a while, although this one has less and less under way. */
    @Test
    void aQueueThatOthersKeepLongIsNoSlowerPath() {
        assertThat(sizeAfterThreeLateIntervals(3)).isLessThan(RESTING / 2);
        assertThat(sizeAfterThreeLateIntervals(0.5)).isGreaterThanOrEqualTo(RESTING);
    }

    private static long sizeAfterThreeLateIntervals(double timesUsualRate) {
        DelayWindow shared = afterACalmSecond(RESTING);
        for (int interval = 1; interval <= 3; interval++) {
            shared.used(shared.size());
            shared.begun((long) (timesUsualRate * USUAL_PER_SECOND * 0.15));
            shared.underWay(RESTING / interval);
            for (int i = 0; i < 4; i++) {
                shared.sample(150 * MILLI);
            }
            shared.review((1_000 + 150L * interval) * MILLI, 16, 4_096);
        }
        return shared.size();
    }

    private static DelayWindow afterACalmSecond(long restingSize) {
        DelayWindow calm = new DelayWindow(18 * MILLI, restingSize, 0);
        calm.begun(USUAL_PER_SECOND);
        calm.sample(MILLI);
        calm.review(1_000 * MILLI, 16, 4_096);
        return calm;
    }

    private static long sizeAfter(double timesUsualRate, long... delaysMillis) {
        DelayWindow cut = afterACalmSecond(256);
        long at = 1_000_000_000;
        for (long millis : delaysMillis) {
            cut.used(cut.size());
            cut.begun((long) (timesUsualRate * USUAL_PER_SECOND));
            // Mail keeps coming, whatever its timers do.
            cut.underWay(1_000);
            cut.sample(millis * 1_000_000);
            cut.review(at += 1_000_000_000, 16, 4_096);
        }
        return cut.size();
    }
}
