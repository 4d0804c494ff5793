package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SpareSegmentsTest {
    private static final long SECOND = 1_000_000_000;

    private final SpareSegments spares = new SpareSegments();
    private long now;
    private int used;
    private int created;
    private int deleted;

    /** The log grows to that many segments in so many seconds, and snapshots then cover all but four. */
    private void round(int peak, int seconds) {
        for (long step = seconds * SECOND / (peak - used); used < peak; used++) {
            now += step;
            created += spares.take() == null ? 1 : 0;
            shed();
        }
        for (; used > 4; used--) {
            spares.add(Path.of(now + "-" + used), now);
        }
    }

    private void shed() {
        while (spares.takeSurplus(used, now) != null) {
            deleted++;
        }
    }

    @Test
    void aBusyLogNeitherDeletesNorCreatesFiles() {
        for (int i = 0; i < 20; i++) {
            round(48, 18);
        }
        assertThat(created).isEqualTo(48);
        assertThat(deleted).isZero();
    }

    @Test
    void aLogThatHasBecomeShorterGivesUpOnlyWhatItNoLongerUses() {
        round(48, 15);
        for (int i = 0; i < 20; i++) {
            round(24, 15);
        }
        assertThat(created).isEqualTo(48);
        assertThat(deleted).isEqualTo(24);
    }

    @Test
    void anIdleLogKeepsAFew() {
        round(48, 15);
        now += SpareSegments.IDLE_NANOS;
        shed();
        assertThat(created - deleted - used).isEqualTo(SpareSegments.ALWAYS_KEPT);
    }
}
