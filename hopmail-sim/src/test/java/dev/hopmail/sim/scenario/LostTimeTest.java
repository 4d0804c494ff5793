package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.ClockNotes;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that may have been resumed from a snapshot of its memory counts as rebooted. */
class LostTimeTest {
    private final Rig rig = new Rig(2, 1, Tuning.DEFAULT);
    private final int depot = rig.depotOf("host-1");
    private final List<SimServer> members = rig.cluster.topology().members(depot).stream()
            .map(name -> rig.cluster.servers().stream()
                    .filter(server -> server.machine().name().equals(name))
                    .findAny()
                    .orElseThrow())
            .toList();

    @BeforeEach
    void saveFirstMail() {
        rig.create("a", "host-1");
        rig.send("a", "first");
        rig.awaitDiary("a", 1);
        rig.runSeconds(6);
    }

    private static SimProcess process(SimServer server) {
        return Objects.requireNonNull(server.machine().process());
    }

    private LogStatus status(SimServer server) {
        return server.members().get(depot).member().logStatus();
    }

    private void restart(SimServer server) {
        server.machine().kill();
        rig.cluster.restart(server.machine());
    }

    private void stop(SimServer server, double seconds, boolean clockRuns) {
        if (clockRuns) {
            process(server).pause((long) (seconds * World.SECOND));
        } else {
            process(server).suspend((long) (seconds * World.SECOND));
        }
    }

    private void expectService(String... diary) {
        rig.runSeconds(10);
        rig.await(rig.newClient().sender("ops/last").send("a", diary[diary.length - 1]));
        assertThat(rig.awaitDiary("a", diary.length)).containsExactly(diary);
        assertThat(members)
                .allMatch(server -> !server.machine().up() || status(server).verified());
    }

    /** Leaves the only member with the acknowledged mail down, and the other two about to start. */
    private void resume(SimServer resumed, SimServer laggard, SimServer witness) {
        resume(resumed, laggard, witness, 0, 12);
    }

    private void resume(SimServer resumed, SimServer laggard, SimServer witness, int secondsAway, double secondsLost) {
        laggard.machine().kill();
        rig.runSeconds(secondsAway);
        resumed.machine().kill();
        Folder snapshot = resumed.folder().copyWithMemory();
        long clock = resumed.machine().nanos();
        rig.cluster.restart(resumed.machine());
        rig.send("a", "acknowledged");
        rig.awaitDiary("a", 2);
        rig.runSeconds(secondsLost - (double) (resumed.machine().nanos() - clock) / World.SECOND);

        rig.cluster.hosts().forEach(host -> host.machine().kill());
        witness.machine().kill();
        resumed.machine().kill();
        resumed.swapData(snapshot);
        resumed.machine().resumeClockAt(clock);
    }

    private void expectToWaitFor(SimServer witness) {
        members.stream()
                .filter(server -> !server.equals(witness))
                .forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(20);
        assertThat(rig.cluster.leader(depot)).isEmpty();
        assertThat(status(other(witness)).waitingFor())
                .contains("no answer from " + witness.machine().name());

        rig.cluster.machines().forEach(rig.cluster::restart);
        expectService("first", "acknowledged", "last");
    }

    private SimServer other(SimServer witness) {
        return members.stream()
                .filter(server -> !server.equals(witness))
                .findFirst()
                .orElseThrow();
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 2", "1, 0, 2", "1, 2, 0"})
    void aResumedServerAndALaggardWaitForTheMemberThatHasTheMail(int resumed, int laggard, int witness) {
        resume(members.get(resumed), members.get(laggard), members.get(witness));
        expectToWaitFor(members.get(witness));
    }

    @ParameterizedTest
    @CsvSource({"0, 1.2", "20, 1.2", "1100, 1.2"})
    void soTheyDoAfterASecondAndHoweverLongTheLaggardWasAway(int secondsAway, double secondsLost) {
        resume(members.get(1), members.get(2), members.get(0), secondsAway, secondsLost);

        expectToWaitFor(members.get(0));
    }

    @Test
    void aMemberThatWasAwayForLongUnsettlesNoOther() {
        members.get(2).machine().kill();
        rig.runSeconds(1100);
        List<Long> boots =
                members.stream().limit(2).map(server -> status(server).boot()).toList();

        rig.cluster.restart(members.get(2).machine());

        expectService("first", "last");
        assertThat(members.stream().limit(2).map(server -> status(server).boot()))
                .isEqualTo(boots);
    }

    @Test
    void starvedServersBesideADarkOneLoseNoTime() {
        members.get(2).machine().kill();
        List<SimServer> starved = members.subList(0, 2);
        List<Long> boots = starved.stream().map(server -> status(server).boot()).toList();

        for (int round = 0; round < 100; round++) {
            long nanos = rig.world.dice().anyScale(100 * World.MILLI, 9 * World.SECOND);
            process(rig.world.dice().pick(starved)).pause(nanos);
            rig.world.runFor(nanos + rig.world.dice().anyScale(World.MILLI, World.SECOND));
        }

        assertThat(starved.stream().map(server -> status(server).boot())).isEqualTo(boots);
        expectService("first", "last");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itIsEnoughThatEitherOfThemHasNotedTheOthersClock(int forgetful) {
        resume(members.get(1), members.get(2), members.get(0));
        MemoryStorage disk = members.get(forgetful).folder().disks().get(depot);
        disk.leaveClockNotes(
                new ClockNotes(Objects.requireNonNull(disk.clockNotes()).clock(), List.of()));
        expectToWaitFor(members.get(0));
    }

    @ParameterizedTest
    @CsvSource({"2, false", "12, false", "65, true"})
    void aRunningServerThatWakesIsUnverifiedEvenAfterARestartOfItsProcess(int seconds, boolean clockRuns) {
        members.get(2).machine().kill();
        stop(members.get(0), seconds, clockRuns);
        rig.runSeconds(seconds + 10);
        assertThat(rig.cluster.leader(depot)).isEmpty();
        restart(members.get(0));
        rig.runSeconds(10);
        assertThat(status(members.get(0)).verified()).isFalse();

        rig.cluster.restart(members.get(2).machine());
        expectService("first", "last");
    }

    @ParameterizedTest
    @CsvSource({"0.8, false", "55, true"})
    void aShorterPauseStallsNothingThoughAnotherMemberIsDown(double seconds, boolean clockRuns) {
        members.get(2).machine().kill();
        stop(members.get(0), seconds, clockRuns);
        rig.runSeconds(seconds);
        expectService("first", "last");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void anyNumberOfMembersRecoverFromALongPauseByThemselves(int paused, boolean clockRuns) {
        members.stream().limit(paused).forEach(server -> stop(server, 90, clockRuns));
        rig.runSeconds(90);
        expectService("first", "last");
    }

    @Test
    void suspensionsThatOverlapDoNotPutASimulatedClockBack() {
        stop(members.get(0), 12, false);
        long reading = members.get(0).machine().nanos();
        rig.runSeconds(2);
        stop(members.get(0), 12, false);

        assertThat(members.get(0).machine().nanos()).isEqualTo(reading);
    }

    @Test
    void clocksThatRunAtDifferentRatesLoseNoTime() {
        members.get(0).machine().drift(-50);
        members.get(1).machine().drift(50);
        members.forEach(this::restart);
        rig.runSeconds(5);
        List<Long> boots = members.stream().map(server -> status(server).boot()).toList();
        rig.runSeconds(300);

        assertThat(members.stream().map(server -> status(server).boot())).isEqualTo(boots);
    }
}
