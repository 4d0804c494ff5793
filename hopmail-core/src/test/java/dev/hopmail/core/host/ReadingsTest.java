package dev.hopmail.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.BytePool;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadingsTest {
    private static final int MIB = 1 << 20;

    /** Readings get a sixteenth. */
    private final BytePool pool = new BytePool(() -> 16 * MIB);

    private long nanos;
    private final Readings readings = new Readings(Runnable::run, () -> nanos, pool);

    @Test
    void aReadThatReservesAgainWaitsNeitherForItselfNorForThoseBehindIt() {
        Readings.Lease first = readings.new Lease();
        Readings.Lease second = readings.new Lease();
        assertThat(first.reserve(MIB / 2)).isCompleted();
        CompletableFuture<Void> waiting = second.reserve(MIB);

        assertThat(first.reserve(MIB)).isCompleted();
        assertThat(pool.free()).isEqualTo(15 * MIB);
        assertThat(waiting).isNotDone();

        first.end();
        assertThat(waiting).isCompleted();
        second.end();
        assertThat(pool.free()).isEqualTo(pool.capacity());
    }

    @Test
    void aReadThatHasEndedTakesNoRoom() {
        Readings.Lease first = readings.new Lease();
        Readings.Lease givenUp = readings.new Lease();
        assertThat(first.reserve(MIB / 2)).isCompleted();
        CompletableFuture<Void> waiting = givenUp.reserve(MIB);
        givenUp.end();
        first.end();

        assertThat(waiting).isCompleted();
        assertThat(first.reserve(MIB)).isCompleted();
        assertThat(pool.free()).isEqualTo(pool.capacity());
    }

    @Test
    void aReadThatNeverEndsLosesItsRoomAfterAMinute() {
        Readings.Lease hung = readings.new Lease();
        assertThat(hung.reserve(MIB)).isCompleted();
        CompletableFuture<Void> waiting = readings.new Lease().reserve(MIB);
        nanos = 59_000_000_000L;
        readings.proceed();
        assertThat(waiting).isNotDone();

        nanos = 61_000_000_000L;
        readings.proceed();
        assertThat(waiting).isCompleted();
        hung.end();
        assertThat(pool.free()).isEqualTo(15 * MIB);
    }
}
