package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.CanaryStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CanaryDeployTest {
    private static final StateKey<Integer> TOTAL = StateKey.of("total", Integer.class);
    private static final CanaryPlan PLAN =
            CanaryPlan.of(25, 50).soak(Duration.ofSeconds(10)).turns(2);
    private static final List<String> METERS =
            IntStream.range(0, 20).mapToObj(i -> "meter-" + i).toList();

    public static class Meter implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.set(TOTAL, turn.get(TOTAL, 0) + message.as(Integer.class));
            turn.reply(getClass().getSimpleName());
        }
    }

    public static final class Better extends Meter {}

    public static final class Broken implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.set(TOTAL, -1);
            throw new IllegalStateException("a bug");
        }
    }

    private final TestCluster cluster = TestCluster.start(Meter.class);

    @BeforeEach
    void create() {
        METERS.forEach(name -> cluster.create(name, Meter.class));
    }

    private List<String> onCandidate() {
        return METERS.stream()
                .filter(name -> cluster.ask(name, 1, String.class).equals("Better"))
                .toList();
    }

    @Test
    void aGoodCandidateWidensUntilAllRunIt() {
        cluster.startCanary(Meter.class, Better.class, PLAN);
        List<String> first = onCandidate();
        cluster.advance(Duration.ofSeconds(10));
        List<String> second = onCandidate();
        cluster.advance(Duration.ofSeconds(10));

        assertThat(first).isNotEmpty();
        assertThat(second).containsAll(first).hasSizeBetween(first.size() + 1, METERS.size() - 1);
        assertThat(cluster.canary().state()).isEqualTo(CanaryStatus.State.PROMOTED);
        assertThat(onCandidate()).isEqualTo(METERS);
    }

    @Test
    void aBrokenOneIsWithdrawnAndItsMailIsHandledOnce() {
        cluster.startCanary(Meter.class, Broken.class, PLAN);
        METERS.forEach(name -> cluster.send(name, 5));
        cluster.advance(Duration.ofSeconds(3));

        assertThat(cluster.canary().state()).isEqualTo(CanaryStatus.State.WITHDRAWN);
        assertThat(cluster.canary().detail()).contains("a bug");
        METERS.forEach(name -> assertThat(cluster.get(name, TOTAL)).contains(5));
    }
}
