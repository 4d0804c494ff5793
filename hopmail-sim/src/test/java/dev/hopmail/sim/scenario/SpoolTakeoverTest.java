package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Spool;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimSpoolDisk;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device goes on with a process or a spool that does not know what the last one took. The agent is on host-2. */
final class SpoolTakeoverTest {
    private static final String FIRST = "host-1";
    private static final String SECOND = "host-3";
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final Rig rig = new Rig(3, 2, Tuning.DEFAULT);

    SpoolTakeoverTest() {
        rig.create("a", "host-2");
        assign(FIRST);
    }

    private void order(RosterRequest request) {
        new RosterDesk(rig).ask(request);
        rig.runSeconds(2);
    }

    private void assign(String host) {
        order(new RosterRequest.AssignDevices(host, List.of("rtu"), true));
    }

    private Spool.Connection connect(String host) {
        return Objects.requireNonNull(rig.inlets.get(host)).spool("rtu").connection(10);
    }

    private Instant stationTime(int secondsAhead) {
        return Instant.EPOCH
                .plus(rig.machine("host-2").micros(), ChronoUnit.MICROS)
                .plusSeconds(secondsAhead);
    }

    private void send(Spool.Connection connection, String event, @Nullable Instant time) {
        rig.await(connection.appendChange("a", time, at -> at == null ? event : event + "@"));
        rig.runSeconds(3);
    }

    private void idle(Spool.Connection connection, int seconds) {
        for (int passed = 0; passed < seconds; passed += 20) {
            rig.runSeconds(20);
            connection.stillUp();
        }
        rig.runSeconds(1);
    }

    private void restart(String host, Runnable meanwhile) {
        rig.machine(host).kill();
        meanwhile.run();
        rig.inlets.remove(host);
        rig.cluster.restart(rig.machine(host));
        rig.until(() -> rig.inlets.containsKey(host));
    }

    /** Gives the host that has the device afterwards. */
    private String takeOver(String by) {
        switch (by) {
            case "process" -> restart(FIRST, () -> {});
            case "disk" -> restart(FIRST, rig.cluster.host(FIRST)::loseDisk);
            default -> assign(SECOND);
        }
        rig.runSeconds(30);
        return by.equals("spare") ? SECOND : FIRST;
    }

    /** With one word for each run of gaps. */
    private String heard() {
        rig.runSeconds(15);
        return String.join(" ", rig.diary("a"))
                .replace(Rig.REBOOT, "gap")
                .replaceAll("gap \\d+", "gap")
                .replaceAll("(gap )+gap", "gap");
    }

    @ParameterizedTest
    @CsvSource({
        "spare, true, 0",
        "disk, true, 0",
        "process, true, 0",
        "spare, false, 20",
        "disk, false, 20",
        "process, false, 20",
        "spare, false, -3600"
    })
    void aChangesSecondReportIsAGapWhoeverTakesIt(String by, boolean timedFirst, int secondsAhead) {
        Spool.Connection first = connect(FIRST);
        Instant changed = stationTime(secondsAhead);
        send(first, "on", timedFirst ? changed : null);
        idle(first, 40);
        Spool.Connection next = connect(takeOver(by));
        idle(next, 20);
        send(next, "on", timedFirst ? null : changed);
        send(next, "end", stationTime(secondsAhead));

        assertThat(heard()).isEqualTo((timedFirst ? "on@" : "on") + " gap end@");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatWithoutATimeIsAGapAfterItsSpoolWasDeletedOrPutBack(boolean putBack) {
        Spool.Connection first = connect(FIRST);
        send(first, "x", stationTime(0));
        SimSpoolDisk disk = rig.cluster.host(FIRST).spool();
        Runnable loss = putBack ? disk.image() : disk::wipe;
        send(first, "on", null);
        restart(FIRST, loss);
        Spool.Connection next = connect(FIRST);
        send(next, "on", null);
        send(next, "off", null);

        assertThat(heard()).isEqualTo("x@ on gap off");
    }

    @Test
    void aChangeInTheOtherFormIsNewOnceItsConnectionHasLasted() {
        send(connect(FIRST), "on", null);
        Spool.Connection next = connect(takeOver("process"));
        idle(next, 320);
        send(next, "on", stationTime(0));

        assertThat(heard()).isEqualTo("on on@");
    }

    @ParameterizedTest
    @CsvSource({"disk, true, 0", "spare, true, 0", "disk, true, 20", "disk, false, 0"})
    void anEventThatADiskRefusedNeverComesAfterALaterOne(String by, boolean timed, int secondsAhead) {
        Spool.Connection first = connect(FIRST);
        send(first, "x", stationTime(secondsAhead));
        Instant refused = timed ? stationTime(secondsAhead) : null;
        rig.cluster.host(FIRST).spool().full(true);
        assertThatThrownBy(() -> send(first, "refused", refused)).hasMessageContaining("the event is lost");
        rig.cluster.host(FIRST).spool().full(false);
        rig.runSeconds(1);
        send(first, "y", stationTime(secondsAhead));
        Spool.Connection next = connect(takeOver(by));
        send(next, "refused", refused);
        send(next, "z", stationTime(secondsAhead));

        assertThat(heard()).isEqualTo("x@ gap y@ gap z@");
    }

    @Test
    void aDoubtCostsNoOtherEventAtLaterReboots() {
        send(connect(FIRST), "trip", null);
        for (String event : List.of("trip", "door", "fire")) {
            idle(connect(FIRST), 60);
            restart(FIRST, rig.machine(FIRST)::cutPower);
            Spool.Connection next = connect(FIRST);
            send(next, event, null);
            idle(next, 20);
            send(next, "later-" + event, null);
        }

        assertThat(heard()).isEqualTo("trip gap later-trip gap door later-door gap fire later-fire");
    }

    @Test
    void aRefusalIsForgottenOnceItsDeviceHasHeardOfIt() {
        Spool.Connection first = connect(FIRST);
        send(first, "x", null);
        rig.cluster.host(FIRST).spool().full(true);
        assertThatThrownBy(() -> send(first, "refused", null)).hasMessageContaining("the event is lost");
        rig.cluster.host(FIRST).spool().full(false);
        send(first, "y", null);
        idle(first, 320);
        send(first, "z", null);
        restart(FIRST, rig.machine(FIRST)::cutPower);
        send(connect(FIRST), "door", null);

        assertThat(heard()).isEqualTo("x gap y z gap door");
    }

    @Test
    void aSpareWithholdsOnlyWhatMayBeARepeat() {
        send(connect(FIRST), "on", null);
        Spool.Connection spare = connect(takeOver("spare"));
        send(spare, "on", null);
        send(spare, "door", null);
        rig.runSeconds(10);
        spare.pastRepeats();
        send(spare, "on", null);

        assertThat(heard()).isEqualTo("on gap door on");
    }

    @Test
    void aGrantThatIsTakenBackHidesNothing() {
        CreationGrant grant = CreationGrant.ofSource(SECOND, "device:rtu");
        order(new RosterRequest.Allow(grant, true));
        Spool.Connection standby = connect(SECOND);
        send(standby, "x", stationTime(0));
        var _ = rig.isolate(rig.machine(SECOND));
        send(standby, "held", stationTime(0));
        order(new RosterRequest.Allow(grant, false));
        Spool.Connection usual = connect(FIRST);
        send(usual, "y", stationTime(0));
        send(usual, "z", stationTime(0));
        send(connect(FIRST), "end", stationTime(0));

        assertThat(heard()).endsWith("z@ end@").contains("x@ gap y@");
    }

    @Test
    void norDoesOneThatCameAndWentBetweenTwoEvents() {
        Spool.Connection usual = connect(FIRST);
        send(usual, "x", stationTime(0));
        CreationGrant grant = CreationGrant.ofSource(SECOND, "device:rtu");
        order(new RosterRequest.Allow(grant, true));
        var _ = rig.isolate(rig.machine(SECOND));
        send(connect(SECOND), "held", stationTime(0));
        order(new RosterRequest.Allow(grant, false));
        send(usual, "y", stationTime(0));
        send(usual, "z", stationTime(0));

        assertThat(heard()).isEqualTo("x@ gap y@ z@");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbysWithheldCopyStopsItsHostsOnlyAfterALaterEvent(boolean overtaken) {
        order(new RosterRequest.Allow(CreationGrant.ofSource(SECOND, "device:rtu"), true));
        send(connect(FIRST), "x", null);
        Spool.Connection standby = connect(SECOND);
        send(standby, "on", null);
        if (overtaken) {
            send(standby, "later", stationTime(0));
        }
        send(connect(FIRST), "on", null);

        assertThat(heard()).isEqualTo(overtaken ? "x gap later@ gap" : "x gap on");
    }

    @Test
    void anOlderEventThatNoDiskRefusedStillComesAfterAReboot() {
        Spool.Connection first = connect(FIRST);
        send(first, "x", stationTime(0));
        Instant early = stationTime(0);
        send(first, "urgent", stationTime(1));
        restart(FIRST, rig.machine(FIRST)::cutPower);
        send(connect(FIRST), "routine", early);

        assertThat(heard()).contains("routine@");
    }

    /** The host starts during a cut with that error, and its clock is set before the line is mended. */
    private Runnable cutWithClock(String host, long errorMicros) {
        Runnable mend = rig.isolate(rig.machine(host));
        restart(host, () -> rig.machine(host).skewClock(errorMicros));
        return () -> {
            rig.machine(host).skewClock(0);
            mend.run();
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFastClockPutsNoOldEventAfterAnotherHosts(boolean restarts) {
        send(connect(FIRST), "x", null);
        Runnable mend = cutWithClock(FIRST, HOUR_MICROS);
        send(connect(FIRST), "old", null);
        rig.runSeconds(30);
        assign(SECOND);
        send(connect(SECOND), "y", stationTime(0));
        assign(FIRST);
        if (restarts) {
            restart(FIRST, () -> {});
        }
        mend.run();
        rig.runSeconds(30);
        Spool.Connection last = connect(FIRST);
        send(last, "z", null);

        assertThat(heard()).isEqualTo("x gap y@ gap z");
    }

    @Test
    void norAfterAStandbys() {
        order(new RosterRequest.Allow(CreationGrant.ofSource(SECOND, "device:rtu"), true));
        send(connect(FIRST), "x", null);
        Runnable mend = cutWithClock(FIRST, HOUR_MICROS);
        send(connect(FIRST), "old", null);
        send(connect(SECOND), "y", stationTime(0));
        restart(FIRST, () -> {});
        mend.run();

        assertThat(heard()).isEqualTo("x gap y@ gap");
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MICROS, 0, HOUR_MICROS})
    void aSpareThatStartedDuringACutKeepsWhatItTook(long errorMicros) {
        send(connect(FIRST), "x", stationTime(0));
        Runnable mend = cutWithClock(SECOND, errorMicros);
        send(connect(SECOND), "y", null);
        assign(SECOND);
        mend.run();
        rig.runSeconds(30);

        assertThat(heard()).isEqualTo("x@ gap y");
    }

    @Test
    void soDoesOneWhoseClockWentWrongInALongCut() {
        send(connect(FIRST), "x", stationTime(0));
        Runnable mend = rig.isolate(rig.machine(SECOND));
        rig.runSeconds(700);
        rig.machine(SECOND).skewClock(-HOUR_MICROS);
        send(connect(SECOND), "y", null);
        assign(SECOND);
        mend.run();
        rig.runSeconds(30);

        assertThat(heard()).isEqualTo("x@ gap y");
    }

    @Test
    void aHostTellsOfWhatAStandbyThatHasNeverReportedMayHold() {
        order(new RosterRequest.Allow(CreationGrant.ofSource(SECOND, "device:rtu"), true));
        send(connect(FIRST), "x", stationTime(0));
        var _ = rig.isolate(rig.machine(SECOND));
        send(connect(SECOND), "held", stationTime(0));
        send(connect(FIRST), "y", stationTime(0));

        assertThat(heard()).isEqualTo("x@ gap y@");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyThatGoesOnTellsOfWhatADeadHostMayHold(boolean fedLast) {
        order(new RosterRequest.Allow(CreationGrant.ofSource(SECOND, "device:rtu"), true));
        send(connect(fedLast ? FIRST : SECOND), "x", stationTime(0));
        send(connect(fedLast ? SECOND : FIRST), "y", stationTime(0));
        var _ = rig.isolate(rig.machine(FIRST));
        send(connect(FIRST), "held", stationTime(0));
        rig.machine(FIRST).kill();
        Spool.Connection standby = connect(SECOND);
        send(standby, "z", stationTime(0));
        send(standby, "end", stationTime(0));

        assertThat(heard()).endsWith("y@ gap z@ end@");
    }
}
