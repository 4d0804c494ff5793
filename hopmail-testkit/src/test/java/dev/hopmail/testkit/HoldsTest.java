package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import org.junit.jupiter.api.Test;

class HoldsTest {
    private static final StateKey<String> HEARD = StateKey.of("heard", String.class);

    private final FakeDevice unit = FakeDevice.withoutIds();
    private final TestCluster cluster =
            TestCluster.builder().agents(Switcher.class).connector("unit", unit).start();

    public static final class Switcher implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.effect(Effect.at(turn.host(), "unit", "tie", true));
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            turn.set(HEARD, outcome.status() + ": " + outcome.detail());
        }
    }

    private String close(String agent) {
        cluster.send(agent, "close");
        return cluster.get(agent, HEARD).orElseThrow();
    }

    @Test
    void anAgentHearsWhichHoldRefusedItsCommand() {
        cluster.create("a", Switcher.class, "host-1");
        Hold hold = cluster.hold(HoldScope.ofDevice("tie"), "permit 4711");

        assertThat(close("a")).startsWith("REFUSED").contains(hold.id(), "permit 4711");
        cluster.release(hold);
        assertThat(unit.actions()).isEmpty();
        assertThat(close("a")).startsWith("CONFIRMED");
    }

    @Test
    void anUnknownOutcomeRefusesAnotherAgentsCommand() {
        cluster.create("a", Switcher.class, "host-1");
        cluster.create("b", Switcher.class, "host-1");
        unit.loseNextAnswer();

        assertThat(close("a")).startsWith("UNKNOWN");
        assertThat(close("b")).startsWith("REFUSED").contains("hopmail inspect a");
        assertThat(unit.actions()).hasSize(1);
    }
}
