package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Turn;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command says where it acts and which kind of deadline it has, and gets just that. */
class DeclaredCommandsTest {
    private static final Effect CLOSE = Effect.at("host-1", GATEWAY, "breaker", "close");

    private final Substations grid = new Substations(1, 2);

    private void record(Effect effect) {
        grid.run(turn -> turn.effect(effect));
    }

    private Instant trueTimeIn(int seconds) {
        return Instant.EPOCH
                .plus(SimMachine.trueMicros(grid.world), ChronoUnit.MICROS)
                .plusSeconds(seconds);
    }

    private void skewServers(long seconds) {
        grid.cluster.servers().forEach(server -> server.machine().skewClock(seconds * 1_000_000));
    }

    private void mendDeviceAfter(double seconds) {
        grid.runSeconds(seconds);
        grid.failure = null;
        grid.runSeconds(40);
    }

    @Test
    void aCommandHasAMinuteThoughItsDeviceStoresIds() {
        grid.failure = AttemptException.notSent("no connection");
        record(CLOSE);
        record(Effect.at("host-1", GATEWAY, "pump", "start").withoutDeadline());
        grid.runSeconds(59);
        assertThat(grid.statuses()).isEmpty();
        mendDeviceAfter(2);

        assertThat(grid.statuses()).containsExactly(EXPIRED, CONFIRMED);
        assertThat(grid.operated).containsExactly("start@host-1");
    }

    @Test
    void ofSeveralLimitsTheEarliestCounts() {
        grid.failure = AttemptException.notSent("no connection");
        Duration brief = Duration.ofSeconds(2);
        Duration ample = Duration.ofSeconds(50);
        record(CLOSE.before(trueTimeIn(2)).within(ample));
        record(CLOSE.within(brief).before(trueTimeIn(50)));
        record(CLOSE.within(brief).within(ample).withoutDeadline());
        record(CLOSE.before(trueTimeIn(2)).before(trueTimeIn(50)).withoutDeadline());
        DeviceRead read = DeviceRead.at("host-1", GATEWAY, "meter");
        grid.run(turn -> {
            turn.read(read.before(trueTimeIn(2)).within(ample));
            turn.read(read.within(brief).before(trueTimeIn(50)));
        });
        mendDeviceAfter(6);

        assertThat(grid.statuses()).containsExactly(EXPIRED, EXPIRED, EXPIRED, EXPIRED);
        assertThat(grid.readings).hasSize(2).noneMatch(DeviceReading::answered);
    }

    @Test
    void theDefaultGivesWayToAnInstantAndAMinuteThatWasAskedForDoesNot() {
        grid.failure = AttemptException.notSent("no connection");
        record(CLOSE.within(Effect.PATIENCE).before(trueTimeIn(300)));
        record(CLOSE.before(trueTimeIn(300)));
        mendDeviceAfter(70);

        assertThat(grid.statuses()).containsExactly(EXPIRED, CONFIRMED);
    }

    @Test
    void anotherSendersHopPicksNoOtherSubstation() {
        grid.await(grid.client.sender("ops/other").send(Substations.CREW, grid.script(turn -> turn.hop("host-5"))));
        grid.runSeconds(2);
        assertThat(grid.host()).isEqualTo("host-5");
        record(CLOSE);
        grid.runSeconds(10);

        assertThat(grid.statuses()).containsExactly(REFUSED);
        assertThat(grid.attempts).isEmpty();
    }

    @Test
    void whatAConnectorCannotHonourIsRefusedInTheTurn() {
        List<Throwable> thrown = new ArrayList<>();
        grid.run(turn -> {
            thrown.add(catchThrowable(() -> turn.effect(Effect.shared(GATEWAY, "breaker", "close"))));
            thrown.add(catchThrowable(() -> turn.read(DeviceRead.shared(GATEWAY, "breaker"))));
            thrown.add(catchThrowable(
                    () -> turn.effect(Effect.at("host-1", UNIT, "lamp", "on").withoutDeadline())));
        });
        grid.runSeconds(2);

        assertThat(thrown.get(0)).hasMessageContaining("Effect.at(host");
        assertThat(thrown.get(1)).hasMessageContaining("DeviceRead.at(host");
        assertThat(thrown.get(2)).hasMessageContaining("stores no ids");
        assertThat(grid.attempts).isEmpty();
    }

    @Test
    void slowServersSendNoCommandThatWasRecordedPastItsDeadline() {
        skewServers(-120);
        grid.runSeconds(15);

        record(CLOSE.before(trueTimeIn(-5)));
        grid.runSeconds(5);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
        assertThat(grid.attempts).isEmpty();
    }

    @Test
    void norOneWhoseDeadlineLiesWholeMillisecondsAfterItsTurn() {
        skewServers(-120);
        grid.runSeconds(15);
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(CLOSE.before(turn.now().plusSeconds(125))));
        mendDeviceAfter(7);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
    }

    @Test
    void aFastHostEndsAnInstantEarlyAndGivesADurationAllItsTime() {
        grid.cluster.host("host-1").machine().skewClock(28_000_000);
        grid.failure = AttemptException.notSent("no connection");
        record(Effect.at("host-1", GATEWAY, "pump", "start").before(trueTimeIn(30)));
        record(CLOSE.within(Duration.ofSeconds(30)));
        mendDeviceAfter(5);

        assertThat(grid.statuses()).containsExactly(EXPIRED, CONFIRMED);
        assertThat(grid.operated).containsExactly("close@host-1");
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 120", "2, 0, 120", "3, 0, 120", "1, -120, 0", "2, -120, 0", "3, -120, 0"})
    void readsAndShortCommandsOutlastAJumpOfOneServersClock(int number, int from, int to) {
        SimMachine server = grid.cluster.servers().get(number - 1).machine();
        server.skewClock(from * 1_000_000L);
        // A host asks for the time every 10 s, so one of these turns is under way as it hears of the jump.
        grid.runSeconds(15);
        server.skewClock(to * 1_000_000L);
        for (int i = 0; i < 12; i++) {
            String device = "breaker-" + i;
            grid.failure = AttemptException.notSent("no connection");
            grid.run(turn -> {
                turn.effect(Effect.at("host-1", GATEWAY, device, "close").within(Duration.ofMillis(1_900)));
                turn.read(DeviceRead.at("host-1", GATEWAY, "meter-of-" + device));
            });
            grid.runSeconds(0.6);
            server.skewClock((i % 2 == 0 ? from : to) * 1_000_000L);
            grid.failure = null;
            grid.runSeconds(0.4);
        }
        grid.runSeconds(10);

        assertThat(grid.statuses()).as("%s", grid.outcomes).hasSize(12).containsOnly(CONFIRMED);
        assertThat(grid.readings).hasSize(12).allMatch(DeviceReading::answered);
    }

    @Test
    void queuedCommandsExpireOnTimeThoughAJumpBackFellBetweenThem() {
        grid.failure = AttemptException.notSent("no connection");
        record(CLOSE.withoutDeadline());
        record(CLOSE.within(Duration.ofSeconds(30)));
        grid.runSeconds(1);
        skewServers(-120);
        grid.runSeconds(14);
        record(CLOSE.within(Duration.ofSeconds(60)));

        grid.runSeconds(16);

        assertThat(grid.outcomes).map(Outcome::status).containsExactly(EXPIRED);
    }

    @Test
    void aJumpAheadOfTheServersEndsWhatWaitsAndLaterCommandsGetTheirTime() {
        grid.failure = AttemptException.notSent("no connection");
        record(CLOSE.withoutDeadline());
        record(CLOSE.within(Duration.ofSeconds(30)));
        grid.runSeconds(1);
        skewServers(120);
        grid.runSeconds(14);
        record(CLOSE.within(Duration.ofSeconds(5)));

        grid.runSeconds(4);
        assertThat(grid.statuses()).containsExactly(EXPIRED);
        grid.runSeconds(2);
        assertThat(grid.statuses()).containsExactly(EXPIRED, EXPIRED);
    }

    @ParameterizedTest
    @CsvSource({"-5000, 0", "-5000, 5000", "-900, 900"})
    void aShortCommandGetsItsTimeOnTheWayFromASlowHost(int fromMillis, int toMillis) {
        grid.cluster.host("host-1").machine().skewClock(fromMillis * 1_000L);
        grid.cluster.host("host-5").machine().skewClock(toMillis * 1_000L);
        grid.runSeconds(15);

        grid.run(turn -> {
            turn.hop("host-5");
            turn.effect(Effect.at("host-5", GATEWAY, "breaker", "close").within(Duration.ofMillis(500)));
        });
        grid.runSeconds(3);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void timeOnTheNetworkCountsAtAHostWhoseClockIsBehind() {
        grid.cluster.host("host-5").machine().skewClock(-120_000_000);
        grid.runSeconds(15);
        Runnable arrive = grid.cluster.network().hold(frame -> frame instanceof ParcelFrame);
        grid.run(turn -> {
            turn.hop("host-5");
            turn.effect(Effect.at("host-5", GATEWAY, "breaker", "close").within(Duration.ofSeconds(3)));
        });
        grid.runSeconds(6);
        arrive.run();
        grid.runSeconds(10);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
    }

    @ParameterizedTest
    @CsvSource({"-25000, 1500, EXPIRED", "-700, 1500, EXPIRED", "-25000, 2500, CONFIRMED"})
    void anInstantPassesOnTheLineToAHostWhoseClockIsBehind(int skewMillis, int allowedMillis, Outcome.Status status) {
        grid.cluster.host("host-1").machine().skewClock(skewMillis * 1_000L);
        grid.runSeconds(15);
        Runnable arrive = grid.cluster.network().hold(frame -> frame instanceof DepotFrame.Perform);
        Instant deadline = Instant.ofEpochMilli(SimMachine.trueMicros(grid.world) / 1_000 + allowedMillis);
        grid.run(turn -> turn.effect(CLOSE.before(deadline)));
        grid.runSeconds(1.9);
        arrive.run();
        grid.runSeconds(5);

        assertThat(grid.statuses()).containsExactly(status);
    }

    @Test
    void aSuspensionOfEveryMachineStretchesNoDuration() {
        grid.run(Turn::stay);
        grid.failure = AttemptException.notSent("no connection");
        record(CLOSE.within(Duration.ofSeconds(30)));
        grid.runSeconds(1);
        grid.cluster
                .machines()
                .forEach(machine -> Objects.requireNonNull(machine.process()).suspend(60 * World.SECOND));
        mendDeviceAfter(59);

        assertThat(grid.operated).isEmpty();
        assertThat(grid.statuses()).containsExactly(EXPIRED);
    }

    @Test
    void aTimeLimitThatIsOverOrEndlessIsTakenAsItIs() {
        record(CLOSE.within(Duration.ofSeconds(-5)));
        record(CLOSE.within(Duration.ofSeconds(Long.MAX_VALUE)));
        grid.runSeconds(2);

        assertThat(grid.statuses()).containsExactly(EXPIRED, CONFIRMED);
    }

    @ParameterizedTest
    @CsvSource({"host-1, 120", "host-5, -120"})
    void aSlowHandlerStretchesNoDurationAcrossAHopBetweenClocksThatDisagree(String host, int skew) {
        grid.cluster.host(host).machine().skewClock(skew * 1_000_000L);
        grid.runSeconds(15);

        grid.runSlowly(10, turn -> {
            turn.hop("host-5");
            turn.effect(Effect.at("host-5", GATEWAY, "breaker", "close").within(Duration.ofSeconds(5)));
            turn.effect(Effect.at("host-5", GATEWAY, "pump", "start").within(Duration.ofSeconds(15)));
        });
        grid.runSeconds(20);

        assertThat(grid.operated).containsExactly("start@host-5");
        assertThat(grid.statuses()).containsExactly(EXPIRED, CONFIRMED);
    }

    @Test
    void norDoesOneWhileEveryClockIsSetBack() {
        grid.runSlowly(20, turn -> turn.effect(CLOSE.within(Duration.ofSeconds(5))));
        grid.runSeconds(1);
        grid.cluster.machines().forEach(machine -> machine.skewClock(-120_000_000));
        grid.runSeconds(30);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
    }
}
