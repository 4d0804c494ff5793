package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log of two million entries, whose trail has been handed on through twenty snapshots. */
class DigestTrailTest {
    private static final int BETWEEN_SNAPSHOTS = 100_003;
    private static final int LAST = 20 * BETWEEN_SNAPSHOTS;

    private final long[] digests = new long[LAST + 1];
    private DigestTrail trail = DigestTrail.NONE;

    DigestTrailTest() {
        for (int index = 1; index <= LAST; index++) {
            digests[index] = Digests.after(digests[index - 1], index, index % 700_001 == 1, index);
            if (index % BETWEEN_SNAPSHOTS == 0) {
                DigestTrail earlier = trail;
                trail = DigestTrail.of(index, at -> at < earlier.through() ? earlier.digestAt(at) : digests[(int) at]);
            }
        }
    }

    @Test
    void itTakesNoneOfItsOwnEntriesForAFork() {
        assertThat(IntStream.rangeClosed(0, LAST)
                        .filter(index -> Digests.differ(trail.digestAt(index), digests[index])))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8_191, 8_192, 100_000, 262_144, 1_900_000})
    void itShowsAForkThatIsA256thAsLongAsItIsOld(int age) {
        int end = LAST - age;
        int parted = end - Math.ceilDiv(age, 256);
        long digest = digests[parted];
        for (int index = parted + 1; index <= end; index++) {
            digest = Digests.after(digest, index, false, index == parted + 1 ? -1 : index);
        }

        assertThat(Digests.differ(trail.digestAt(end), digest)).isTrue();
    }

    @Test
    void itStaysSmall() {
        assertThat(DigestTrail.STORED.encode(DigestTrail.of(1L << 40, _ -> -1))).hasSizeLessThan(89 << 10);
    }
}
