package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpareFollowerTest {
    private static final int ENTRIES = 1_000;

    /** Proposes an entry each millisecond, and gives the most that were uncommitted after one. */
    private static int mostUncommitted(TestGroup group, int entries) {
        int before = group.history.size();
        int most = 0;
        for (int proposed = 1; proposed <= entries; proposed++) {
            group.member(0).propose();
            group.run(1);
            most = Math.max(most, before + proposed - group.history.size());
        }
        return most;
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void followersThatNoCommitWaitsForGetSeveralEntriesAtATime(int size) {
        TestGroup group = TestGroup.running(1, size);
        group.framesSent.clear();
        assertThat(mostUncommitted(group, ENTRIES)).isLessThanOrEqualTo(2);
        assertThat(group.framesSent.get(LogFrame.Append.class)).isLessThan(ENTRIES * (size - 1) * 8 / 10);
        group.run(10);
        group.awaitAgreement();
    }

    @ParameterizedTest
    @CsvSource({"s1, 100", "s1, 101", "s1, 102", "s1, 103", "s2, 100", "s2, 101", "s2, 102", "s2, 103"})
    void whenEitherFollowerStopsTheOtherSoonGetsEachEntryAtOnce(String stopped, int entriesBefore) {
        TestGroup group = TestGroup.running(1, 3);
        mostUncommitted(group, entriesBefore);
        group.isolate(stopped);
        assertThat(mostUncommitted(group, 10)).isLessThanOrEqualTo(2);
        group.run(10);
        assertThat(mostUncommitted(group, 100)).isLessThanOrEqualTo(2);
    }

    @Test
    void aLeaderWithASlowDiskKeepsBothFollowersCurrent() {
        TestGroup group = TestGroup.running(1, 3);
        group.member(0).disk.syncDelay(50 * TestGroup.MILLI, 60 * TestGroup.MILLI);
        mostUncommitted(group, 10);
        group.run(10);
        assertThat(mostUncommitted(group, 100)).isLessThanOrEqualTo(2);
    }
}
