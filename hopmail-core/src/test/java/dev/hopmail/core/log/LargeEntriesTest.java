package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Turnstile;
import org.junit.jupiter.api.Test;

/** A large entry waits while another of its server's groups has one under way. */
class LargeEntriesTest {
    private static final int LARGE_BYTES = 5 << 20;
    private static final Object OTHER_GROUP = new Object();

    private final TestGroup group = TestGroup.running(1, 3);
    private final TestMember leader = group.member(0);
    private final TestMember follower = group.member(2);

    private boolean occupy(Turnstile turnstile) {
        return turnstile.enter(OTHER_GROUP, 32 << 20, 0, group.now);
    }

    @Test
    void oneIsSentToAServerOnlyOnceAnotherGroupsHasArrivedThere() {
        Turnstile turnstile = leader.turnstiles.toward(follower.name);
        occupy(turnstile);
        long value = leader.propose(LARGE_BYTES);
        group.run(2_000);
        assertThat(group.member(1).values).contains(value);
        assertThat(follower.values).doesNotContain(value);

        turnstile.leave(OTHER_GROUP);
        group.run(500);

        assertThat(follower.values).contains(value);
        assertThat(occupy(turnstile)).isTrue();
    }

    @Test
    void oneIsReadBackOnlyOnceAnotherGroupsHasBeenApplied() {
        long value = leader.propose(LARGE_BYTES);
        group.await("its commit", () -> follower.values.contains(value));
        follower.kill();
        occupy(follower.turnstiles.reads);
        follower.start();
        group.run(2_000);
        assertThat(follower.values).doesNotContain(value);

        follower.turnstiles.reads.leave(OTHER_GROUP);
        group.run(500);

        assertThat(follower.values).contains(value);
        assertThat(occupy(follower.turnstiles.reads)).isTrue();
    }

    @Test
    void aGroupThatHasStoppedLosesItsPlace() {
        occupy(leader.turnstiles.toward(follower.name));
        long value = leader.propose(LARGE_BYTES);
        group.run(6_000);

        assertThat(follower.values).contains(value);
    }
}
