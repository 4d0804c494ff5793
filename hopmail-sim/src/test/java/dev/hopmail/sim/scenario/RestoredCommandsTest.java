package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome.Status;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Turn;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Moment;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No device acts again for work that a restore brings back, and no other is held up. */
class RestoredCommandsTest extends RestoredGrid {
    private void skipHours(int hours) {
        grid.cluster.machines().forEach(machine -> machine.skewClock(machine.skewMicros() + hours * 3_600_000_000L));
        grid.cluster.hosts().forEach(SimHost::allClocksWereSet);
        grid.runSeconds(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {GATEWAY, UNIT})
    void aTimerThatFiresAgainSendsNothingAndItsOutcomeNamesTheLostCommand(String connector) {
        grid.on("timer", turn -> turn.effect(trip(connector)));
        order(turn -> turn.setTimer("later", Duration.ofSeconds(10)));
        Backup backup = new Backup(grid.cluster);
        grid.runSeconds(12);
        restore(backup);

        assertThat(grid.attempts).hasSize(1);
        assertThat(grid.outcomes).singleElement().satisfies(outcome -> {
            assertThat(outcome.status()).isEqualTo(Status.UNKNOWN);
            assertThat(outcome.detail()).contains("breaker-7 of host-1", "String \"trip\" by crew");
        });
        assertThat(listing().locks()).singleElement().satisfies(lock -> {
            assertThat(lock.lost())
                    .extracting(CommandNote::id)
                    .containsExactly(grid.attempts.getFirst().id());
            assertThat(lock.withheld())
                    .extracting(CommandNote::id)
                    .containsExactly(grid.outcomes.iterator().next().id());
        });
    }

    @Test
    void oldMailSendsNothingHoweverLateItIsHandledAndUnlockingLetsNewWorkGo() {
        grid.await(grid.client.pause(CREW));
        tripAgain();
        Backup backup = new Backup(grid.cluster);
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(3);
        restore(backup);
        assertThatThrownBy(() -> unlock(BREAKER, false)).hasMessageContaining("1 command was lost, and 0 withheld");
        skipHours(24 * 90);
        restartHost(() -> {});
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(10);
        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Status.UNKNOWN);

        resolveAsActed();
        unlock(BREAKER, false);
        assertThat(grid.await(grid.client.audit()))
                .extracting(AuditEntry::action)
                .contains("unlock");
        tripAgain();
        assertThat(grid.operated).hasSize(2);
    }

    @Test
    void readsAndOtherDevicesGoOnAtOnceAlsoOneThatWasCommandedBeforeTheBackup() {
        order(RestoredCommandsTest::stepTap);
        restore(loseATrip());
        order(turn -> {
            turn.read(DeviceRead.of(GATEWAY, "breaker-7"));
            stepTap(turn);
        });
        assertThat(locked()).containsExactly(BREAKER);
        assertThat(grid.readings).allMatch(DeviceReading::answered).hasSize(1);
        assertThat(grid.operated).containsExactly("raise@host-1", "trip@host-1", "raise@host-1");
        assertThat(grid.attempts.getLast().era())
                .isGreaterThan(grid.attempts.getFirst().era());
    }

    /** The next step follows the outcome at once, on a timer, or on state and new mail. */
    @ParameterizedTest
    @ValueSource(strings = {"outcome", "timer", "state"})
    void norDoesTheStepAfterACommandThatIsSaidToHaveActed(String link) {
        grid.on("timer", RestoredCommandsTest::stepTap);
        grid.on("breaker-7", turn -> {
            if (grid.statuses().getLast() == Status.CONFIRMED && link.equals("outcome")) {
                stepTap(turn);
            } else if (grid.statuses().getLast() == Status.CONFIRMED && link.equals("timer")) {
                turn.setTimer("next", Duration.ofSeconds(1));
            }
        });
        Consumer<Turn> heartbeat = link.equals("state") ? RestoredCommandsTest::stepTap : _ -> {};
        grid.failure = AttemptException.uncertain("no answer");
        order(turn -> turn.effect(trip(UNIT)));
        grid.failure = null;
        Backup backup = new Backup(grid.cluster);
        resolveAsActed();
        order(heartbeat);
        restore(backup);
        skipHours(8);
        resolveAsActed();
        order(heartbeat);

        assertThat(grid.operated).containsExactly("raise@host-1");
        assertThat(grid.statuses()).containsExactly(Status.CONFIRMED, Status.UNKNOWN);
    }

    @Test
    void norTheFirstMessageOfAnAgentThatWasStillAtItsHome() {
        Network.Tap stuck = (_, _, frame, _) -> !(frame instanceof ParcelFrame.Piece);
        grid.cluster.network().tap(stuck);
        var _ = grid.client.create(
                "early", "Crew", "host-1", Payload.of(grid.script(turn -> turn.effect(trip(GATEWAY)))));
        grid.runSeconds(1);
        Backup backup = new Backup(grid.cluster);
        grid.cluster.network().untap(stuck);
        grid.runSeconds(10);
        restore(backup);

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Status.UNKNOWN);
    }

    @Test
    void aCommandThatWasUnderWayAtTheCutLocksNothingAndIsNotSentByTheReleaseOfTheStop() {
        grid.answerNanos = 10 * World.SECOND;
        order(turn -> turn.effect(trip(GATEWAY)));
        Backup backup = new Backup(grid.cluster);
        grid.answerNanos = World.MILLI;
        grid.runSeconds(10);
        restore(backup);

        assertThat(locked()).isEmpty();
        assertThat(grid.attempts).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Status.UNKNOWN);
        assertThat(grid.outcomes.iterator().next().detail()).contains("hold restore");
    }

    @Test
    void itsRetryDoesNotPassForTheRepeatOfALostCommand() {
        grid.answerNanos = 5 * World.SECOND;
        tripAgain();
        grid.answerNanos = World.MILLI;
        Backup backup = new Backup(grid.cluster);
        grid.runSeconds(5);
        tripAgain();
        restore(backup);

        assertThat(grid.operated).hasSize(2);
        assertThat(grid.statuses()).containsExactly(Status.UNKNOWN);
        assertThatThrownBy(() -> unlock(BREAKER, false)).hasMessageContaining("1 command was lost, and 0 withheld");
    }

    @Test
    void aCommandWaitsForItsLineSoThatAPowerCutCannotHideIt() {
        Backup backup = new Backup(grid.cluster);
        disk().syncWithin(2 * World.SECOND);
        grid.run(turn -> turn.effect(trip(GATEWAY)));
        grid.world.runUntil(() -> !grid.operated.isEmpty(), 5 * World.SECOND);
        grid.cluster.host("host-1").machine().cutPower();
        restore(backup);
        grid.restart("host-1");
        grid.runSeconds(5);
        assertThat(locked()).containsExactly(BREAKER, HOST);
    }

    @Test
    void aHostThatWasOffThroughoutLocksItsDevicesWhenItReturns() {
        Backup backup = loseATrip();
        grid.kill("host-1");
        restore(backup);
        assertThat(listing()).isEqualTo(new RosterAnswer.Locks(List.of(), 0, List.of("host-1"), true));
        restore(new Backup(grid.cluster));
        grid.restart("host-1");
        grid.runSeconds(5);
        assertThat(locked()).containsExactly(BREAKER, HOST);
        assertThat(listing().unreported()).isEmpty();
    }

    @Test
    void aSecondRestoreOfTheSameBackupLocksAgainWithWhatBothFuturesSent() {
        Backup backup = loseATrip();
        restore(backup);
        unlock(Target.ALL, true);
        order(RestoredCommandsTest::stepTap);
        restore(backup);
        assertThat(locked()).containsExactly(BREAKER, Target.oneDevice("host-1", "tap"));
    }

    @Test
    void aBackupOfTheNewEraKeepsItsLocksAndItsUnlockings() {
        Backup first = loseATrip();
        order(RestoredCommandsTest::stepTap);
        restore(first);
        unlock(BREAKER, true);
        restore(new Backup(grid.cluster));
        assertThat(listing().locks()).singleElement().satisfies(lock -> {
            assertThat(lock.target().device()).isEqualTo("tap");
            assertThat(lock.lostCount()).isOne();
        });
    }

    @Test
    void manyLaterCommandsDoNotHideALostOneAndMoreThanSixteenAreNotCounted() {
        Backup backup = new Backup(grid.cluster);
        for (int i = 0; i < 2 * Lock.NOTES; i++) {
            grid.run(turn -> turn.effect(trip(GATEWAY)));
        }
        grid.runSeconds(5);
        restore(backup);
        for (int i = 0; i < Lock.NOTES; i++) {
            tripAgain();
            resolveAsActed();
        }
        assertThatThrownBy(() -> unlock(BREAKER, false))
                .hasMessageContaining("at least 16 commands were lost, and 16 withheld");
    }

    @Test
    void aHostThatLostItsDiskSendsCommandsAndARestoreThenLocksAllItsDevices() {
        Backup backup = loseATrip();
        restartHost(grid.cluster.host("host-1")::loseDisk);
        grid.await(grid.client.move(CREW, "host-1"));
        order(RestoredCommandsTest::stepTap);
        assertThat(grid.operated).hasSize(2);
        restore(backup);
        assertThat(locked()).containsExactly(Target.oneDevice("host-1", "tap"), HOST);

        unlock(Target.oneDevice("host-1", "tap"), true);
        tripAgain();
        order(RestoredCommandsTest::stepTap);
        assertThat(grid.operated).containsExactly("trip@host-1", "raise@host-1", "raise@host-1");
    }

    @Test
    void butNotIfItLostItBeforeTheBackupOrAfterItsReport() {
        restartHost(grid.cluster.host("host-1")::loseDisk);
        restore(new Backup(grid.cluster));
        restartHost(grid.cluster.host("host-1")::loseDisk);
        grid.await(grid.client.move(CREW, "host-1"));
        tripAgain();
        assertThat(locked()).isEmpty();
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void soDoesOneWithAReadOnlyDisk() {
        disk().readOnly(true);
        restore(loseATrip());
        assertThat(locked()).containsExactly(HOST);
    }

    /** Its disk then looks whole. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void evenIfARebootMendsTheDisk(boolean beforeTheRestore) {
        Backup early = new Backup(grid.cluster);
        disk().readOnly(true);
        order(RestoredCommandsTest::stepTap);
        Backup late = loseATrip();
        grid.kill("host-1");
        disk().readOnly(false);
        if (beforeTheRestore) {
            grid.restart("host-1");
            grid.runSeconds(5);
        }
        restore(beforeTheRestore ? early : late);
        grid.restart("host-1");
        grid.runSeconds(5);
        assertThat(locked()).containsExactly(HOST);
    }

    @Test
    void aCommandThatNeitherItsDiskNorTheRosterKnowsOfIsNotRepeated() {
        Backup backup = new Backup(grid.cluster);
        disk().readOnly(true);
        Runnable pass = grid.cluster
                .network()
                .hold(frame ->
                        frame instanceof CallFrame.Call call && call.request() instanceof SupervisorRequest.CheckLocks);
        tripAgain();
        grid.runSeconds(3);
        assertThat(grid.operated).hasSize(1);
        grid.cluster.host("host-1").machine().cutPower();
        disk().readOnly(false);
        pass.run();

        restore(backup);
        grid.restart("host-1");
        tripAt("host-1");
        assertThat(locked()).containsExactly(HOST);
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void aDiskThatHangsHoldsNoCommandForLongAndCatchesUp() {
        Backup backup = new Backup(grid.cluster);
        disk().syncWithin(100 * World.SECOND);
        tripAgain();
        grid.runSeconds(4);
        assertThat(grid.operated).hasSize(1);
        disk().syncWithin(World.MILLI);
        grid.runSeconds(110);
        restore(backup);
        assertThat(locked()).containsExactly(BREAKER);
    }

    @Test
    void oneThatStillHangsAtTheRestoreHidesNoCommand() {
        Backup backup = new Backup(grid.cluster);
        disk().syncWithin(1_000 * World.SECOND);
        order(RestoredCommandsTest::stepTap);
        grid.runSeconds(4);
        tripAgain();
        assertThat(grid.operated).hasSize(2);
        restore(backup);
        assertThat(locked()).containsExactly(BREAKER, Target.oneDevice("host-1", "tap"));
    }

    /** The write that mends the record lacks the commands that went while it was under way. */
    @Test
    void norDoesOneThatHasYetToCatchUp() {
        Backup backup = new Backup(grid.cluster);
        disk().readOnly(true);
        order(RestoredCommandsTest::stepTap);
        disk().readOnly(false);
        disk().syncWithin(40 * World.SECOND);
        grid.runSeconds(7.5);
        long writes = disk().writes();
        tripAgain();
        grid.world.runUntil(() -> disk().writes() > writes, 60 * World.SECOND);
        grid.cluster.host("host-1").machine().cutPower();
        disk().syncWithin(World.MILLI);
        restore(backup);
        grid.restart("host-1");
        grid.runSeconds(5);
        assertThat(grid.operated).hasSize(2);
        assertThat(locked()).containsExactly(Target.oneDevice("host-1", "tap"), HOST);
    }

    @Test
    void otherCommandsDoNotPassForARepeatNorPushOneOutOfSight() {
        String same = "x".repeat(200);
        Backup backup = new Backup(grid.cluster);
        order(turn -> turn.effect(Effect.of(GATEWAY, "breaker-7", same + "trip")));
        restore(backup);
        withhold(same + "close");
        assertThatThrownBy(() -> unlock(BREAKER, false))
                .hasMessageContaining("1 withheld, but 1 of the lost has had no repeat");

        withhold(same + "trip");
        for (int i = 0; i < Lock.NOTES; i++) {
            withhold("close");
        }
        assertThat(listing().locks().getFirst().withheld()).hasSize(Lock.NOTES);
        unlock(BREAKER, false);
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void oneRepeatDoesNotStandForTwoLostCommands() {
        Backup backup = loseATrip();
        tripAgain();
        restore(backup);
        withhold("trip");
        withhold("close");
        assertThatThrownBy(() -> unlock(BREAKER, false)).hasMessageContaining("1 of the lost has had no repeat");
        withhold("trip");
        unlock(BREAKER, false);
    }

    private void withhold(String command) {
        order(turn -> turn.effect(Effect.of(GATEWAY, "breaker-7", command)));
        resolveAsActed();
    }

    @Test
    void aSharedConnectorIsLockedWholeOnEveryHostUntilItIsUnlocked() {
        grid.shared = true;
        grid.cluster.hosts().forEach(host -> host.machine().kill());
        grid.cluster.hosts().forEach(host -> grid.restart(host.machine().name()));
        grid.runSeconds(5);
        restore(loseATrip());
        grid.await(grid.client.move(CREW, "host-4"));
        order(RestoredCommandsTest::stepTap);
        assertThat(grid.operated).hasSize(1);
        assertThatThrownBy(() -> unlock(Target.shared(GATEWAY), false)).hasMessageContaining("--write-off");

        unlock(Target.shared(GATEWAY), true);
        tripAgain();
        assertThat(grid.operated).containsExactly("trip@host-1", "trip@host-4");
    }

    @Test
    void aSalvageLocksEverything() {
        Backup.salvage(grid.cluster);
        settle();
        tripAgain();
        assertThat(grid.attempts).isEmpty();
        assertThat(locked()).hasSize(6).allMatch(target -> target.device().isEmpty());
    }

    @Test
    void aHostThatIsAddedOnceARestoreIsClosedIsNotLocked() {
        restore(new Backup(grid.cluster));
        unlock(Target.ALL, true);
        grid.cluster.startAdded(addHost("host-9"));
        tripAt("host-9");
        assertThat(grid.operated).containsExactly("trip@host-9");
    }

    private Network.Tap withoutRoster() {
        return (_, _, frame, _) ->
                !(frame instanceof RosterFrame.Relay relay && relay.request() instanceof SupervisorRequest.CheckLocks);
    }

    @Test
    void aHostSendsNothingBeforeTheRosterHasItsReportAndNeedsNoRosterAfterwards() {
        Backup backup = loseATrip();
        Network.Tap silence = withoutRoster();
        grid.cluster.network().tap(silence);
        restore(backup);
        tripAgain();
        order(RestoredCommandsTest::stepTap);
        assertThat(grid.operated).hasSize(1);
        grid.cluster.network().untap(silence);
        grid.runSeconds(20);
        assertThat(grid.operated).containsExactly("trip@host-1", "raise@host-1");

        grid.cluster.network().tap(silence);
        restartHost(() -> {});
        grid.await(grid.client.move(CREW, "host-1"));
        order(RestoredCommandsTest::stepTap);
        assertThat(grid.operated).hasSize(3);
    }

    @Test
    void aCommandThatWasCountedAsWithheldStaysSoThoughItsHostHeardOnlyAfterTheUnlocking() {
        restore(loseATrip());
        Network.Tap deaf = (_, to, frame, _) -> !(to.name().equals("host-1") && frame instanceof CallFrame.Return);
        grid.cluster.network().tap(deaf);
        tripAgain();
        unlock(BREAKER, false);
        grid.cluster.network().untap(deaf);
        grid.runSeconds(30);
        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Status.UNKNOWN);
    }

    @Test
    void withoutARestoreAHostThatLiesLocksOnlyItself() {
        CommandNote note = new CommandNote(0, GATEWAY, true, "breaker-7", CREW, "id", "trip", 0);
        for (Target claimed : List.of(BREAKER, Target.shared(GATEWAY))) {
            Losses losses = new Losses(new Moment(7, 0), List.of(Lock.of(claimed, true, 1, List.of(note))));
            grid.cluster
                    .network()
                    .forge((from, frame) -> from.name().equals("host-2")
                                    && frame instanceof CallFrame.Call call
                                    && call.request() instanceof SupervisorRequest.CheckLocks
                            ? new CallFrame.Call(
                                    call.id(),
                                    new SupervisorRequest.CheckLocks(
                                            losses, false, List.of(GATEWAY), List.of(), 0, false, null),
                                    null)
                            : frame);
            grid.kill("host-2");
            grid.restart("host-2");
            grid.runSeconds(5);
        }
        tripAgain();
        assertThat(locked()).containsExactly(Target.wholeHost("host-2"));
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void aSenderThatRanThroughARestoreIsFencedUntilItIsClosed() {
        Sender sender = new ReceiptSender(grid.client.sender("ops/old"));
        int nothing = grid.script(_ -> {});
        Backup backup = new Backup(grid.cluster);
        grid.await(sender.send(CREW, nothing));
        restore(backup);
        assertThat(grid.await(sender.send(CREW, nothing)).problem()).isEqualTo(Problem.FENCED);
        grid.await(sender.close());
        assertThat(grid.await(sender.send(CREW, nothing)).status()).isEqualTo(Receipt.Status.SAVED);
    }

    @Test
    void commandsShareSyncsAndTheRecordIsBounded() {
        long before = disk().writes();
        disk().syncWithin(20 * World.MILLI);
        for (int round = 0; round < 200; round++) {
            grid.run(turn -> {
                for (int device = 0; device < 50; device++) {
                    turn.effect(Effect.of(GATEWAY, "coil-" + device, "set"));
                }
            });
            grid.runSeconds(0.1);
        }
        assertThat(grid.operated).hasSize(10_000);
        assertThat(disk().writes() - before).isLessThan(1_000);
        assertThat(disk().lines()).isLessThan(6_000);
    }
}
