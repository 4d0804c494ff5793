package dev.hopmail.sim.scenario;

import static dev.hopmail.api.DeviceReading.Status.ANSWERED;
import static dev.hopmail.api.DeviceReading.Status.EXPIRED;
import static dev.hopmail.api.DeviceReading.Status.REFUSED;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadScenariosTest {
    private static final DeviceRead POSITION = DeviceRead.of(UNIT, "breaker-7");
    private static final Effect OPEN = Effect.of(UNIT, "breaker-7", "open");

    private final Substations grid = new Substations(1, 2);

    @Test
    void aReadSeesTheCommandBeforeItAndIsMadeBeforeTheHop() {
        grid.run(turn -> {
            turn.effect(OPEN);
            turn.read(POSITION);
            turn.hop("host-5");
        });
        grid.runSeconds(1);

        assertThat(grid.readings).map(reading -> reading.as(String.class)).containsExactly("[open@host-1] at host-1");
        assertThat(grid.host()).isEqualTo("host-5");
    }

    @Test
    void aReadIsRepeatedAndPassesAnUnknownOutcome() {
        grid.failure = AttemptException.uncertain("no answer");
        grid.run(turn -> {
            turn.effect(OPEN);
            turn.read(POSITION);
        });
        grid.runSeconds(2);
        grid.failure = null;
        grid.runSeconds(5);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
        assertThat(grid.readings).map(DeviceReading::status).containsExactly(ANSWERED);
    }

    @Test
    void aReadDoesNotPassACommandThatIsHeldBehindAnUnknownOutcome() {
        grid.failure = AttemptException.uncertain("no answer");
        grid.run(turn -> {
            turn.effect(OPEN);
            turn.effect(Effect.of(UNIT, "breaker-7", "close"));
            turn.read(POSITION);
        });
        grid.runSeconds(2);
        grid.failure = null;
        grid.runSeconds(10);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
        assertThat(grid.readings).map(DeviceReading::status).containsExactly(EXPIRED);
    }

    @Test
    void aReadThatKeepsFailingExpiresWithItsErrorAndAlertsOnlyOfTheHopThatItHolds() {
        grid.failure = AttemptException.uncertain("no answer");
        grid.run(turn -> {
            turn.read(POSITION.within(Duration.ofSeconds(20)));
            turn.hop("host-5");
        });
        grid.runSeconds(19);
        assertThat(grid.inspect().problem()).isEqualTo("its hop to host-5 waits for its effects");
        grid.runSeconds(2);

        assertThat(grid.readings).singleElement().satisfies(reading -> {
            assertThat(reading.status()).isEqualTo(EXPIRED);
            assertThatThrownBy(() -> reading.as(String.class)).hasMessageContaining("no answer");
        });
    }

    @Test
    void aCrashNeverGivesAnotherSubstationsValue() {
        grid.run(turn -> turn.read(POSITION));
        grid.awaitAttempt();
        grid.kill("host-1");
        grid.runSeconds(10);

        assertThat(grid.readings).map(DeviceReading::status).containsExactly(REFUSED);
    }

    @Test
    void aValueMayBeAsLargeAsAMessage() {
        grid.run(turn -> {
            turn.read(DeviceRead.of(UNIT, "recorder", Limits.MESSAGE_BYTES));
            turn.read(DeviceRead.of(UNIT, "recorder", Limits.MESSAGE_BYTES + 1));
        });
        grid.runSeconds(5);

        assertThat(grid.readings)
                .map(reading -> reading.value().bytes().length)
                .containsExactly(Limits.MESSAGE_BYTES, 0);
        assertThat(grid.readings).map(DeviceReading::status).containsExactly(ANSWERED, REFUSED);
    }

    @Test
    void readsWaitWhileTheirAnswersFillTheMailbox() {
        grid.run(turn -> {
            for (int i = 0; i < 100; i++) {
                turn.read(DeviceRead.of(UNIT, "recorder-" + i, Limits.MESSAGE_BYTES));
            }
        });
        grid.awaitAttempt();
        grid.await(grid.client.pause(CREW));
        grid.runSeconds(5);

        assertThat(grid.attempts).hasSizeBetween(8, 24);
    }
}
