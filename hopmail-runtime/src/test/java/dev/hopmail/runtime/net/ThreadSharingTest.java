package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.runtime.CoreWaits.Times;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThreadSharingTest {
    private static final long MILLI = 1_000_000;
    private static final int SETTLED = 50;

    private final NodeLoad exchange = busy(10, SETTLED);

    /** A node that has worked for that part of each millisecond, through so many reviews. */
    private static NodeLoad busy(int percent, int reviews) {
        NodeLoad load = new NodeLoad(0);
        for (int review = 1; review <= reviews; review++) {
            for (long millis = 0; millis < ThreadSharing.REVIEW_NANOS / MILLI; millis++) {
                load.burstTook(percent * MILLI / 100);
            }
            load.review(review * ThreadSharing.REVIEW_NANOS, 1, true);
        }
        return load;
    }

    private static NodeLoad withLongBursts(int count) {
        NodeLoad load = busy(1, SETTLED);
        for (int i = 0; i < count; i++) {
            load.burstTook(12 * MILLI);
        }
        load.review((SETTLED + 1) * ThreadSharing.REVIEW_NANOS, 1, true);
        return load;
    }

    @Test
    void theBusiestLeaveUntilTheRestFit() {
        NodeLoad leader = busy(50, SETTLED);
        NodeLoad follower = busy(15, SETTLED);
        assertThat(ThreadSharing.leavers(exchange, List.of(leader))).isEmpty();
        assertThat(ThreadSharing.leavers(exchange, List.of(follower, leader, busy(20, SETTLED))))
                .containsExactly(leader);
    }

    @Test
    void aMemberThatKeepsTakingLongStepsLeavesAndStaysAway() {
        NodeLoad replaying = withLongBursts(2);
        assertThat(ThreadSharing.leavers(exchange, List.of(withLongBursts(1), replaying)))
                .containsExactly(replaying);
        replaying.review((SETTLED + 10) * ThreadSharing.REVIEW_NANOS, 1, true);
        assertThat(ThreadSharing.mayJoin(replaying, List.of(exchange))).isFalse();
        replaying.review((SETTLED + 30) * ThreadSharing.REVIEW_NANOS, 1, true);
        assertThat(ThreadSharing.mayJoin(replaying, List.of(exchange))).isTrue();
    }

    @Test
    void aMemberJoinsOnlyWhereItLeavesRoomToSpare() {
        NodeLoad leader = busy(30, SETTLED);
        assertThat(ThreadSharing.mayJoin(leader, List.of(exchange))).isTrue();
        assertThat(ThreadSharing.mayJoin(leader, List.of(exchange, busy(30, SETTLED))))
                .isFalse();
    }

    @Test
    void waitsForACoreDoNotCountButWaitsForADiskDo() {
        assertThat(ThreadSharing.counted(100, new Times(25, 75))).isEqualTo(0.25);
        assertThat(ThreadSharing.counted(100, new Times(25, 0))).isEqualTo(1);
        assertThat(ThreadSharing.counted(100, Times.NONE)).isEqualTo(1);
        assertThat(ThreadSharing.counted(50, new Times(40, 50))).isEqualTo(0.8);
    }

    @Test
    void anIdleMemberThatMayTakeAVeryLongStepNeverShares() {
        NodeLoad huge = busy(1, SETTLED);
        huge.review(2 * SETTLED * ThreadSharing.REVIEW_NANOS, 1, false);
        assertThat(ThreadSharing.mayJoin(huge, List.of(exchange))).isFalse();
        assertThat(ThreadSharing.leavers(exchange, List.of(huge))).containsExactly(huge);
    }

    @Test
    void aMemberThatHasJustStartedKeepsItsOwnThread() {
        assertThat(ThreadSharing.mayJoin(busy(1, 5), List.of(exchange))).isFalse();
    }
}
