package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Turn;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.restore.Restoration;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No device acts again for work that a restore brings back. */
class RestoredCommandsTest {
    private final Substations grid = new Substations(1, 2);

    private Effect trip(String connector) {
        return Effect.of(connector, "breaker-7", "trip");
    }

    /** With hosts that remember nothing. */
    private void restoreOnceOperated(Backup backup) {
        grid.runSeconds(40);
        assertThat(grid.operated).hasSize(1);
        grid.outcomes.clear();
        grid.cluster.hosts().stream().map(SimHost::machine).forEach(host -> host.kill());
        backup.putBack();
        grid.cluster.hosts().forEach(host -> grid.cluster.restart(host.machine()));
        grid.runSeconds(2);
        Backup.step(grid.cluster, Restoration.Claim.BACKUP);
        grid.runSeconds(2.0 * Backup.QUIET.toSeconds());
    }

    @ParameterizedTest
    @ValueSource(strings = {GATEWAY, UNIT})
    void aTimerThatFiresAgainSendsNothing(String connector) {
        grid.on("timer", turn -> turn.effect(trip(connector)));
        grid.run(turn -> turn.setTimer("later", Duration.ofSeconds(10)));
        grid.runSeconds(1);
        restoreOnceOperated(new Backup(grid.cluster));

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
        assertOnlyAnOperatorCanSayThatNoHostHasIt();
    }

    /** A host of the lost future may be frozen with it, and the copy cannot say which. */
    private void assertOnlyAnOperatorCanSayThatNoHostHasIt() {
        String id = grid.outcomes.iterator().next().id();
        assertThatThrownBy(() -> grid.await(grid.client.resolve(CREW, id, false)))
                .hasMessageContaining("before the restore may still send it");
        grid.await(grid.client.resolveWithHostOff(CREW, id));
    }

    @Test
    void oldMailSendsNothingHoweverLateItIsHandledButNewMailDoes() {
        grid.await(grid.client.pause(CREW));
        grid.run(turn -> turn.effect(trip(GATEWAY)));
        grid.runSeconds(1);
        Backup backup = new Backup(grid.cluster);
        grid.await(grid.client.resume(CREW));
        restoreOnceOperated(backup);
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(5);
        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);

        String id = grid.outcomes.iterator().next().id();
        grid.await(grid.client.resolve(CREW, id, true));
        grid.await(grid.client.sender("ops/new").ask(CREW, 1));
        grid.runSeconds(5);
        assertThat(grid.operated).hasSize(2);
    }

    /** The breaker's command waits in the copy, and its outcome sets off the next step. Gives its id. */
    private String restoreSequence(Consumer<Turn> nextStep) {
        grid.await(grid.client.pause(CREW));
        grid.run(turn -> turn.effect(trip(GATEWAY)));
        grid.runSeconds(1);
        Backup backup = new Backup(grid.cluster);
        grid.await(grid.client.resume(CREW));
        restoreOnceOperated(backup);
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(5);
        grid.on("breaker-7", nextStep);
        return grid.outcomes.iterator().next().id();
    }

    private void stepTap(Turn turn) {
        turn.effect(Effect.of(GATEWAY, "tap", "raise"));
    }

    @Test
    void norDoesTheStepAfterACommandThatIsSaidToHaveActed() {
        grid.await(grid.client.resolve(CREW, restoreSequence(this::stepTap), true));
        grid.runSeconds(5);

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses())
                .containsExactly(Outcome.Status.UNKNOWN, Outcome.Status.CONFIRMED, Outcome.Status.UNKNOWN);
    }

    @Test
    void butTheStepAfterOneThatNeverActedIsNewWork() {
        grid.await(grid.client.resolveWithHostOff(CREW, restoreSequence(this::stepTap)));
        grid.runSeconds(5);

        assertThat(grid.operated).hasSize(2);
    }

    @Test
    void norTheStepAfterOneThatWasUnknownInTheCopy() {
        grid.failure = AttemptException.uncertain("no answer");
        grid.run(turn -> turn.effect(trip(UNIT)));
        grid.runSeconds(1);
        grid.failure = null;
        String id = grid.outcomes.iterator().next().id();
        Backup backup = new Backup(grid.cluster);
        grid.on("breaker-7", this::stepTap);
        grid.await(grid.client.resolve(CREW, id, true));
        restoreOnceOperated(backup);
        grid.await(grid.client.resolve(CREW, id, true));
        grid.runSeconds(5);

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.CONFIRMED, Outcome.Status.UNKNOWN);
    }

    @Test
    void aCommandForAFailedHopIsRefusedThoughAWithheldOneIsBehindIt() {
        new Backup(grid.cluster).restore();
        grid.runSeconds(1);
        grid.answerNanos = 2 * World.SECOND;
        grid.on("timer", turn -> turn.effect(trip(GATEWAY).at("host-3")));
        int script = grid.script(turn -> {
            turn.effect(Effect.of(GATEWAY, "slow", "open"));
            turn.effect(trip(GATEWAY).at("host-3"));
            turn.hop("host-3");
            turn.setTimer("again", Duration.ofMillis(300));
        });
        grid.await(grid.client.sender("ops/new").ask(CREW, script));
        grid.runSeconds(1);
        grid.cluster.administrator().drain(List.of("host-3"), true);
        grid.runSeconds(10);

        assertThat(grid.statuses())
                .containsExactlyInAnyOrder(Outcome.Status.UNKNOWN, Outcome.Status.CONFIRMED, Outcome.Status.REFUSED);
    }

    @KnownIssue
    void aStepThatFollowsOnATimerSendsNothingEither() {
        grid.on("timer", this::stepTap);
        grid.await(
                grid.client.resolve(CREW, restoreSequence(turn -> turn.setTimer("next", Duration.ofSeconds(1))), true));
        grid.runSeconds(5);

        ExpectedFailure.rightBehaviour(() -> assertThat(grid.operated).hasSize(1));
    }

    /** One that was not restored knows as little as one that is founded afterwards. */
    @Test
    void norInADepotThatTookNoPartInTheRestore() {
        grid.await(grid.client.pause(CREW));
        grid.run(turn -> turn.effect(trip(GATEWAY)));
        grid.runSeconds(1);
        Backup.restoreOnly(grid.cluster, grid.cluster.founding().host("host-1").depot());
        grid.runSeconds(2.0 * Backup.QUIET.toSeconds());
        grid.await(grid.client.move(CREW, "host-3"));
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(5);

        assertThat(grid.operated).isEmpty();
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
    }

    @Test
    void aDeviceThatWasRewiredSinceTheCopyIsFoundWhereItIsNow() {
        HostProfile wired = new HostProfile(List.of(), List.of("breaker-7"));
        grid.await(grid.cluster.host("host-3").describe(wired));
        Backup backup = new Backup(grid.cluster);
        grid.await(grid.cluster.host("host-3").describe(new HostProfile(List.of(), List.of())));
        grid.await(grid.cluster.host("host-5").describe(wired));
        backup.restore();
        grid.runSeconds(3);

        List<List<String>> found = new ArrayList<>();
        int script = grid.script(turn -> found.add(turn.hosts(HostFilter.all().withDevice("breaker-7"))));
        grid.await(grid.client.sender("ops/new").ask(CREW, script));
        assertThat(found).endsWith(List.of("host-5"));
    }

    @Test
    void anUnfinishedCommandIsRepeatedUnderItsStoredId() {
        grid.failure = AttemptException.notSent("it is down");
        grid.run(turn -> turn.effect(trip(GATEWAY)));
        grid.runSeconds(1);
        Backup backup = new Backup(grid.cluster);
        grid.failure = null;
        restoreOnceOperated(backup);

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.CONFIRMED);
    }

    @Test
    void aCommandThatWaitedInTheCopyIsNotSentToADeviceWithoutIds() {
        grid.failure = AttemptException.uncertain("no answer");
        for (int commands = 0; commands < 2; commands++) {
            grid.run(turn -> turn.effect(trip(UNIT).before(turn.now().plus(Duration.ofHours(8)))));
        }
        grid.runSeconds(1);
        String first = grid.outcomes.iterator().next().id();
        Backup backup = new Backup(grid.cluster);
        grid.failure = null;
        grid.await(grid.client.resolve(CREW, first, false));
        restoreOnceOperated(backup);
        grid.await(grid.client.resolve(CREW, first, false));
        grid.runSeconds(5);

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN, Outcome.Status.REFUSED);
    }

    @Test
    void norIsOneThatWasInAParcel() {
        Network.Tap stuck = (_, _, frame, _) -> !(frame instanceof ParcelFrame.Piece);
        grid.cluster.network().tap(stuck);
        grid.run(turn -> {
            turn.hop("host-3");
            turn.effect(trip(UNIT).at("host-3").before(turn.now().plus(Duration.ofSeconds(50))));
        });
        grid.runSeconds(1);
        Backup backup = new Backup(grid.cluster);
        grid.cluster.network().untap(stuck);
        restoreOnceOperated(backup);

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
        assertOnlyAnOperatorCanSayThatNoHostHasIt();
    }

    @Test
    void theFirstMessageOfAnAgentThatWasStillAtItsHomeSendsNothingButANewOnesDoes() {
        Network.Tap stuck = (_, _, frame, _) -> !(frame instanceof ParcelFrame.Piece);
        grid.cluster.network().tap(stuck);
        Payload first = Payload.of(grid.script(turn -> turn.effect(trip(GATEWAY))));
        var _ = grid.client.create("early", "Crew", "host-1", first);
        grid.runSeconds(1);
        Backup backup = new Backup(grid.cluster);
        grid.cluster.network().untap(stuck);
        restoreOnceOperated(backup);
        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);

        grid.await(grid.client.create("late", "Crew", "host-1", first));
        grid.runSeconds(5);
        assertThat(grid.operated).hasSize(2);
    }
}
