package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskTuningTest {
    @ParameterizedTest
    @CsvSource({"9, 1, 8", "11, 1, 2", "11, 1000, 8", "41, 1000, 8", "42, 1000, 2"})
    void aLogIsKeptShortOnceSnapshotsCostTheDiskLittle(int ageSeconds, long stateMegabytes, int logToState) {
        DiskTuning sizes = DiskTuning.DEFAULT.after(Duration.ofSeconds(ageSeconds), stateMegabytes * 1_000_000, false);
        assertThat(sizes.logToState()).isEqualTo(logToState);
    }

    @Test
    void aBusyLogIsLeftLong() {
        assertThat(DiskTuning.DEFAULT.after(Duration.ofHours(1), 1_000_000, true))
                .isEqualTo(DiskTuning.DEFAULT);
    }
}
