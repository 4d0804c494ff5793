package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskLoadTest {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1_000 * MILLI;

    private final DiskLoad load = new DiskLoad(0);
    private long now;

    private void writeForASecond(int megabytes, int writes, int millisEach) {
        for (int i = 0; i < writes; i++) {
            load.writeTook(millisEach * MILLI);
        }
        now += SECOND;
        load.filled(megabytes * 1_000_000L, SECOND, now);
    }

    @Test
    void aLogThatMostlyWaitsKeepsSnapshotsOffForAWhile() {
        writeForASecond(60, 50, 20);
        writeForASecond(60, 1_000, 1);

        assertThat(load.saturated(now)).isTrue();
        assertThat(load.busy(now + 20 * SECOND)).isTrue();
        assertThat(load.busy(now + 30 * SECOND)).isFalse();
    }

    @Test
    void quickWritesAFewStallsAndALightLogOnASlowDiskAreNoLoad() {
        writeForASecond(60, 1_000, 1);
        writeForASecond(60, 3, 100);
        writeForASecond(60, 3, 100);
        writeForASecond(5, 50, 20);

        assertThat(load.busy(now)).isFalse();
    }

    @Test
    void aFastLogIsBusyOnlyWhileItLasts() {
        writeForASecond(100, 1_000, 1);

        assertThat(load.busy(now)).isTrue();
        assertThat(load.saturated(now)).isFalse();
        assertThat(load.busy(now + 3 * SECOND)).isFalse();
    }
}
