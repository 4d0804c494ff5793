package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ApprovalsTest {
    private static final StateKey<String> HEARD = StateKey.of("heard", String.class);

    private final FakeDevice unit = FakeDevice.withoutIds();
    private final TestCluster cluster =
            TestCluster.builder().agents(Switcher.class).connector("unit", unit).start();

    public static final class Switcher implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.effect(Effect.at(turn.host(), "unit", "tie", true).within(Duration.ofSeconds(5)));
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            turn.set(HEARD, outcome.status().name());
        }
    }

    @Test
    void aCommandWaitsForItsApprovalOrExpires() {
        cluster.create("a", Switcher.class, "host-1");
        cluster.requireApproval("tie");

        cluster.send("a", "close");
        assertThat(unit.actions()).isEmpty();
        cluster.approve(cluster.approvals().getFirst(), "bob");
        assertThat(cluster.get("a", HEARD)).contains("CONFIRMED");

        cluster.send("a", "close");
        cluster.advance(Duration.ofSeconds(6));
        assertThat(cluster.get("a", HEARD)).contains("EXPIRED");
        assertThat(unit.actions()).hasSize(1);
    }
}
