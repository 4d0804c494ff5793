package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.BytePool;
import org.junit.jupiter.api.Test;

/** A large entry waits while another of its server's groups has one under way. */
class LargeEntriesTest {
    private static final int LARGE_BYTES = 5 << 20;
    private static final Object OTHER_GROUP = new Object();

    private final TestGroup group = TestGroup.running(1, 3);
    private final TestMember leader = group.member(0);
    private final TestMember follower = group.member(2);

    private boolean occupy(BytePool.Account account) {
        return account.lease(OTHER_GROUP, 32 << 20, 0, group.now);
    }

    @Test
    void oneIsSentToAServerOnlyOnceAnotherGroupsHasArrivedThere() {
        BytePool.Account account = LargeStep.toward(leader.pool, follower.name);
        occupy(account);
        long value = leader.propose(LARGE_BYTES);
        group.run(2_000);
        assertThat(group.member(1).values).contains(value);
        assertThat(follower.values).doesNotContain(value);

        account.release(OTHER_GROUP);
        group.run(500);

        assertThat(follower.values).contains(value);
        assertThat(occupy(account)).isTrue();
    }

    private BytePool.Account fillArrivalsAt(TestMember member) {
        BytePool.Account account = LargeStep.arrivals(member.pool);
        assertThat(account.lease(OTHER_GROUP, 50 << 20, 0, group.now)).isTrue();
        return account;
    }

    @Test
    void norWhileOtherServersEntriesAreArrivingThere() {
        BytePool.Account account = fillArrivalsAt(follower);
        long value = leader.propose(LARGE_BYTES);
        group.run(2_000);
        assertThat(group.member(1).values).contains(value);
        assertThat(follower.values).doesNotContain(value);

        account.release(OTHER_GROUP);
        group.run(500);

        assertThat(follower.values).contains(value);
        assertThat(account.held()).isZero();
    }

    @Test
    void aLeaderStaysWhileItWaitsForRoomAndAsksAgainIfTheAnswerIsLost() {
        long term = leader.log.term();
        group.dropped = frame -> frame instanceof LogFrame.Room;
        long value = leader.propose(LARGE_BYTES);
        group.run(8_000);
        assertThat(leader.values).doesNotContain(value);

        group.dropped = _ -> false;
        group.run(500);

        assertThat(follower.values).contains(value);
        assertThat(leader.log.term()).isEqualTo(term);
    }

    @Test
    void roomForALeaderThatHasDiedIsGivenBack() {
        group.dropped = frame -> frame instanceof LogFrame.Room;
        leader.propose(LARGE_BYTES);
        group.run(200);
        assertThat(LargeStep.arrivals(follower.pool).held()).isGreaterThanOrEqualTo(LARGE_BYTES);

        leader.kill();
        group.run(3_000);

        assertThat(LargeStep.arrivals(follower.pool).held()).isZero();
    }

    @Test
    void oneIsReadBackOnlyOnceAnotherGroupsHasBeenApplied() {
        long value = leader.propose(LARGE_BYTES);
        group.await("its commit", () -> follower.values.contains(value));
        follower.kill();
        occupy(LargeStep.reads(follower.pool));
        follower.start();
        group.run(2_000);
        assertThat(follower.values).doesNotContain(value);

        LargeStep.reads(follower.pool).release(OTHER_GROUP);
        group.run(500);

        assertThat(follower.values).contains(value);
        assertThat(occupy(LargeStep.reads(follower.pool))).isTrue();
    }

    @Test
    void aGroupThatHasStoppedLosesItsPlace() {
        occupy(LargeStep.toward(leader.pool, follower.name));
        long value = leader.propose(LARGE_BYTES);
        group.run(6_000);

        assertThat(follower.values).contains(value);
    }
}
