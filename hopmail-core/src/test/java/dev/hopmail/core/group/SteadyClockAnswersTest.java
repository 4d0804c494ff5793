package dev.hopmail.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** What a member makes of answers that are late, or that come after its own clock has stood still. */
class SteadyClockAnswersTest {
    private static final long SECOND = 1_000_000_000;

    private final Machine leader = new Machine();
    private final Machine follower = new Machine();
    private long term = 1;

    private static final class Machine implements Env {
        final SteadyClock clock = new SteadyClock(this, true);
        long nanos;
        long micros;

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public long micros() {
            return micros;
        }

        @Override
        public RandomGenerator random() {
            return new Random(1);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Link connect(String server, String address, int group) {
            throw new UnsupportedOperationException();
        }
    }

    SteadyClockAnswersTest() {
        leader.clock.lead(term);
    }

    private void ask(Machine asker, Machine other, long secondsOnTheWayThere) {
        GroupFrame.AskTime question = Objects.requireNonNull(asker.clock.question("other", ++term));
        leader.nanos += secondsOnTheWayThere * SECOND;
        follower.nanos += secondsOnTheWayThere * SECOND;
        asker.clock.heard("other", other.clock.answer(question), asker.equals(leader));
    }

    @Test
    void aLateAnswerMisleadsOnlyItsAskerAndOnlyUntilTheNext() {
        ask(follower, leader, 10);
        assertThat(follower.clock.now().micros()).isEqualTo(20_000_000);

        ask(leader, follower, 0);
        ask(follower, leader, 0);
        ask(follower, leader, 10);

        assertThat(leader.clock.now().micros()).isEqualTo(20_000_000);
        assertThat(follower.clock.now()).isEqualTo(leader.clock.now());
    }

    @Test
    void aFollowerTakesNoTimeFromAMachineThatWasSuspended() {
        ask(follower, leader, 0);
        follower.nanos += 60 * SECOND;

        ask(follower, leader, 0);

        assertThat(follower.clock.now().micros()).isEqualTo(60_000_000);
    }

    @Test
    void aLeaderWhoseMachineWasSuspendedCatchesUp() {
        ask(follower, leader, 0);
        follower.nanos += 60 * SECOND;

        ask(leader, follower, 0);

        assertThat(leader.clock.now().micros()).isEqualTo(60_000_000);
    }

    @Test
    void whatSilentMembersSaidBeforeASuspensionDoesNotOutvoteThoseThatSlept() {
        Map<String, Machine> others = new TreeMap<>();
        List.of("a", "b", "c", "d").forEach(name -> others.put(name, new Machine()));
        others.forEach((name, other) -> ask(other, leader, 0));
        others.forEach(this::leaderAsks);
        leader.micros = 12_000_000;
        others.get("a").micros = 12_000_000;
        leader.clock.review();
        assertThat(leader.clock.settledAt(leader.nanos())).isFalse();

        leaderAsks("a", others.get("a"));
        leaderAsks("b", others.get("b"));
        assertThat(leader.clock.now().micros()).as("the others may yet answer").isZero();
        leader.nanos += SECOND / 3;

        leader.clock.review();
        assertThat(leader.clock.settledAt(leader.nanos())).isTrue();
        assertThat(leader.clock.now().micros()).isGreaterThanOrEqualTo(12_000_000);
    }

    private void leaderAsks(String name, Machine other) {
        leader.clock.heard(name, other.clock.answer(Objects.requireNonNull(leader.clock.question(name, ++term))), true);
    }

    @Test
    void aLateAnswerDoesNotPutAWokenLeaderAhead() {
        ask(follower, leader, 0);
        follower.nanos += 60 * SECOND;

        ask(leader, follower, 10);

        assertThat(leader.clock.now()).isEqualTo(follower.clock.now());
    }
}
