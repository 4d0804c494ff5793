package dev.hopmail.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BytePoolTest {
    private static final long SECOND = 1_000_000_000;

    private final BytePool pool = new BytePool(() -> 100);
    private final BytePool.Account one = pool.account("one");
    private final BytePool.Account other = pool.account("other");

    @Test
    void anAccountStaysWithinItsLimitAndAllWithinThePool() {
        assertThat(one.tryTake(60, 70)).isTrue();
        assertThat(one.tryTake(20, 70)).isFalse();
        assertThat(other.tryTake(30, 70)).isTrue();
        assertThat(other.tryTake(20, 70)).isFalse();

        one.add(-10);
        assertThat(other.tryTake(20, 70)).isTrue();
        assertThat(pool.free()).isZero();
    }

    @Test
    void oneThatHoldsAllStarvesNoOther() {
        assertThat(one.lease("stalled", 500, 70, 0)).isTrue();

        assertThat(other.lease("first", 30, 70, 0)).isTrue();
        assertThat(other.lease("second", 30, 70, 0)).isFalse();
        other.release("first");
        assertThat(other.lease("second", 30, 70, 0)).isTrue();
    }

    @Test
    void smallLeasesDoNotKeepALargeOneWaiting() {
        one.lease("first", 10, 70, 0);
        assertThat(one.lease("large", 65, 70, 0)).isFalse();
        one.release("first");

        assertThat(one.lease("small", 10, 70, 0)).isFalse();
        assertThat(one.lease("large", 65, 70, 0)).isTrue();
    }

    @Test
    void aLeaseLapsesUnlessItIsAskedForAgain() {
        one.lease("stopped", 40, 70, 0);
        other.lease("slow", 30, 70, 0);
        other.lease("slow", 30, 70, 4 * SECOND);
        assertThat(other.lease("next", 40, 70, 4 * SECOND)).isFalse();

        assertThat(other.lease("next", 40, 70, 6 * SECOND)).isTrue();
        one.release("stopped");
        assertThat(pool.free()).isEqualTo(30);
    }
}
