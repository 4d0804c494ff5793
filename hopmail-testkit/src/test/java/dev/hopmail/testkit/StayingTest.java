package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo.Phase;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StayingTest {
    private static final StateKey<String> DIARY = StateKey.of("diary", String.class);

    private final FakeDevice unit = FakeDevice.storingIds();
    private final TestCluster cluster =
            TestCluster.builder().agents(Keeper.class).connector("unit", unit).start();

    public static final class Keeper implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            String text = message.as(String.class);
            switch (text) {
                case "stay" -> turn.stay();
                case "roam" -> turn.roam();
                case "hop" -> turn.hop("host-5");
                case "open" -> turn.effect(Effect.at(turn.host(), "unit", "breaker", false));
                default -> write(turn, text);
            }
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            write(turn, outcome.status().name());
        }

        private static void write(Turn turn, String text) {
            turn.set(DIARY, turn.get(DIARY, "") + text + "@" + turn.host() + " ");
        }
    }

    @BeforeEach
    void create() {
        cluster.create("k", Keeper.class, "host-1", "stay");
    }

    @Test
    void aCrashParksItWithItsMailUntilItsHostReturns() {
        cluster.create("rover", Keeper.class, "host-1");
        cluster.crash("host-1");

        assertParkedWithMailOn("host-1");
        assertThat(cluster.hostOf("rover")).isNotEqualTo("host-1");

        cluster.restart("host-1");
        assertThat(cluster.get("k", DIARY)).contains("a@host-1 b@host-1 ");
    }

    @Test
    void aDrainParksItThroughARestartUntilItIsUndone() {
        cluster.drain("host-1");
        cluster.crash("host-1");
        cluster.restart("host-1");

        assertParkedWithMailOn("host-1");

        cluster.undrain("host-1");
        assertThat(cluster.get("k", DIARY)).contains("a@host-1 b@host-1 ");
        assertThat(cluster.inspect("k").phase()).isEqualTo(Phase.RUNNING);
    }

    @Test
    void anOperatorMovesItAndItStaysThere() {
        cluster.drain("host-1");
        assertParkedWithMailOn("host-1");

        cluster.move("k", "host-4");
        assertThat(cluster.get("k", DIARY)).contains("a@host-4 b@host-4 ");

        cluster.crash("host-4");
        assertParkedWithMailOn("host-4");
    }

    @Test
    void anEffectOnItsDeadHostDoesNotHoldUpAMoveAndActsNowhereElse() {
        unit.setReachable(false);
        cluster.send("k", "open");
        cluster.crash("host-1");
        unit.setReachable(true);

        cluster.move("k", "host-4");

        assertThat(cluster.get("k", DIARY)).contains("REFUSED@host-4 ");
        assertThat(unit.actions()).isEmpty();
    }

    @Test
    void aHopToAHostThatDiesIsNotDiverted() {
        cluster.crashMidHop("k");
        cluster.send("k", "hop");

        assertParkedWithMailOn("host-5");
    }

    @Test
    void oneThatAsksAfterACrashHasMovedItGoesBack() {
        cluster.send("k", "roam");
        cluster.crash("host-1");
        assertThat(cluster.hostOf("k")).isNotEqualTo("host-1");

        cluster.send("k", "stay");

        assertParkedWithMailOn("host-1");
    }

    private void assertParkedWithMailOn(String host) {
        cluster.send("k", "a");
        cluster.send("k", "b");
        cluster.advance(Duration.ofSeconds(20));
        assertThat(cluster.inspect("k")).satisfies(info -> {
            assertThat(info.phase()).isEqualTo(Phase.PARKED);
            assertThat(info.location().host()).isEqualTo(host);
            assertThat(info.mailbox()).isEqualTo(2);
        });
    }
}
