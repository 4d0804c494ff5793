package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.client.AgentInfo;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ShownEffectsTest {
    @Test
    void anUnknownOutcomeIsShownBehindAnyNumberOfWaitingCommands() {
        Substations grid = new Substations(1, 2);
        grid.answerNanos = 3_600_000_000_000L;
        grid.run(turn -> {
            for (int i = 0; i < 60; i++) {
                turn.effect(Effect.of(Substations.UNIT, "lamp", "on").within(Duration.ofMinutes(10)));
            }
            turn.effect(Effect.of(Substations.UNIT, "breaker", "open"));
        });
        grid.runSeconds(1);
        grid.run(turn -> turn.stay());
        grid.kill("host-1");
        grid.runSeconds(1);
        grid.restart("host-1");
        grid.runSeconds(8);

        assertThat(grid.inspect().effects())
                .filteredOn(AgentInfo.PendingEffect::unknown)
                .map(AgentInfo.PendingEffect::device)
                .containsExactly("lamp", "breaker");
    }
}
