package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Spool;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterState;
import dev.hopmail.sim.cluster.SimSpoolDisk;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device at host-1 reports numbered events to an agent on host-2. {@code -Dspool.seeds=N} runs more seeds. */
final class SpoolTest {
    private static final String HOST = "host-1";

    private final Rig rig = new Rig(2, 2, Tuning.DEFAULT);
    private final SimSpoolDisk disk = rig.cluster.host(HOST).spool();
    /** Those that the device may forget. */
    private final List<String> synced = new ArrayList<>();

    private final List<String> refused = new ArrayList<>();
    private int events;

    SpoolTest() {
        rig.create("a", "host-2");
        new RosterDesk(rig).ask(new RosterRequest.AssignDevices(HOST, List.of("rtu"), false));
    }

    private Spool spool() {
        return Objects.requireNonNull(rig.inlets.get(HOST)).spool("rtu");
    }

    private static String event(int number) {
        return "e%06d".formatted(number);
    }

    private static List<String> events(int from, int to) {
        return IntStream.range(from, to).mapToObj(SpoolTest::event).toList();
    }

    private void offer(int number) {
        var _ = spool().appendOnce("a", Instant.ofEpochSecond(number), event(number))
                .whenComplete((_, failure) -> (failure == null ? synced : refused).add(event(number)));
    }

    private void report(int count) {
        IntStream.range(0, count).forEach(_ -> offer(events++));
    }

    private void reportAndSync(int count) {
        int due = synced.size() + refused.size() + count;
        report(count);
        rig.until(() -> synced.size() + refused.size() == due);
    }

    private void restart(Runnable meanwhile) {
        restart(true, meanwhile);
    }

    private void restart(boolean reboots, Runnable meanwhile) {
        if (reboots) {
            rig.machine(HOST).cutPower();
        } else {
            rig.machine(HOST).kill();
        }
        meanwhile.run();
        rig.inlets.remove(HOST);
        rig.cluster.restart(rig.machine(HOST));
        rig.until(() -> rig.inlets.containsKey(HOST));
    }

    /** Without the notices of reboots, so that those excuse no loss which the disk shows. */
    private List<String> delivered() {
        return everything().stream().filter(line -> !line.equals(Rig.REBOOT)).toList();
    }

    private List<String> everything() {
        rig.runSeconds(5);
        rig.until(() -> disk.segments().isEmpty());
        return rig.diary("a");
    }

    private Runnable cut() {
        return rig.isolate(rig.machine(HOST));
    }

    @Test
    void eventsOutlastACutAndRestartsWithoutTheCluster() {
        reportAndSync(10);
        Runnable mend = cut();
        reportAndSync(1_000);
        restart(() -> {});
        reportAndSync(1_000);
        rig.runSeconds(300);
        restart(() -> {});
        mend.run();

        assertThat(delivered()).isEqualTo(events(0, 2_010));
        assertThat(SourceTest.alertsOfLeaders(rig)).isEmpty();
    }

    @Test
    void aDevicesRepeatsAreLeftOutThoughTheirSegmentHasGone() {
        reportAndSync(300);
        assertThat(delivered()).hasSize(300);
        restart(() -> {});
        IntStream.range(100, 301).forEach(this::offer);

        assertThat(delivered()).isEqualTo(events(0, 301));
    }

    @Test
    void aFullSpoolTellsTheAgentHowManyItMissed() {
        disk.limit(40_000);
        Runnable mend = cut();
        reportAndSync(2_000);
        int kept = synced.size();
        mend.run();
        // The notice waits for room.
        delivered();

        assertThat(kept).isBetween(200, 400);
        assertThat(delivered())
                .startsWith(events(0, kept).toArray(String[]::new))
                .endsWith("gap " + (2_000 - kept))
                .hasSize(kept + 1);
        assertThat(SourceTest.alertsOfLeaders(rig)).contains("source-gap a");
    }

    @Test
    void aFullDiskRaisesAnAlertAndARestartDoesNotHideItsLoss() {
        reportAndSync(1);
        disk.full(true);
        var _ = spool().append("a", null, "x".repeat(10_000));
        rig.runSeconds(12);
        assertThat(rig.alerts()).containsExactly("spool-loses host-1");
        restart(() -> disk.full(false));

        assertThat(delivered()).containsExactly(event(0), "gap 0");
        assertThat(SourceTest.alertsOfLeaders(rig)).contains("source-gap a");
    }

    @Test
    void aLostSpoolIsToldOfBeforeTheNextEvent() {
        reportAndSync(1);
        delivered();
        Runnable mend = cut();
        reportAndSync(1);
        restart(rig.cluster.host(HOST)::loseDisk);
        reportAndSync(1);
        mend.run();

        assertThat(delivered()).containsExactly(event(0), "gap 0", event(2));
        assertThat(SourceTest.alertsOfLeaders(rig)).contains("source-gap a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"oldest", "newest", "all"})
    void segmentsThatWereDeletedByHandAreAGap(String which) {
        reportAndSync(1);
        delivered();
        Runnable mend = cut();
        reportAndSync(1_000);
        List<String> segments = disk.segments();
        restart(() -> (switch (which) {
                    case "oldest" -> List.of(segments.getFirst());
                    case "newest" -> List.of(segments.getLast());
                    default -> segments;
                })
                .forEach(disk::delete));
        mend.run();

        assertThat(delivered()).hasSizeLessThan(1_000).doesNotHaveDuplicates().endsWith("gap 0");
    }

    @Test
    void aSegmentThatIsDeletedWhileItIsOpenLosesNoLaterEvent() {
        reportAndSync(3);
        rig.awaitDiary("a", 3);
        disk.segments().forEach(disk::delete);
        reportAndSync(2);

        assertThat(delivered()).containsExactly(event(0), event(1), event(2), event(3), event(4), "gap 0");
    }

    @Test
    void aReadOnlyDiskIsAGapThoughNoNoticeCanBeWritten() {
        reportAndSync(1);
        disk.readOnly(true);
        reportAndSync(2);
        rig.runSeconds(15);
        assertThat(rig.diary("a")).containsExactly(event(0), "gap 0");
        assertThat(rig.alerts()).contains("spool-loses host-1");
        restart(() -> disk.readOnly(false));
        reportAndSync(1);

        assertThat(delivered()).containsExactly(event(0), "gap 0", event(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImageOfTheWholeDiskIsAGap(boolean reboots) {
        reportAndSync(1);
        delivered();
        Runnable mend = cut();
        reportAndSync(1);
        Runnable putBack = disk.image();
        reportAndSync(1);
        restart(reboots, putBack);
        mend.run();

        assertThat(everything()).containsExactly(event(0), event(1), reboots ? Rig.REBOOT : "gap 0");
    }

    @Test
    void soIsAnImageFromBeforeTheFirstEvent() {
        Runnable putBack = disk.image();
        Runnable mend = cut();
        reportAndSync(1);
        restart(false, putBack);
        mend.run();

        assertThat(everything()).containsExactly("gap 0");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aRestartDoesNotHideWhatAReadOnlyDiskLostDuringACut(boolean reboots, boolean staysReadOnly) {
        reportAndSync(1);
        delivered();
        Runnable mend = cut();
        disk.readOnly(true);
        reportAndSync(2);
        restart(reboots, () -> disk.readOnly(staysReadOnly));
        mend.run();
        rig.runSeconds(30);

        assertThat(everything()).containsExactly(event(0), reboots ? Rig.REBOOT : "gap 0");
    }

    @Test
    void onlyARebootIsToldOfAndItRaisesNoAlert() {
        Runnable mend = cut();
        reportAndSync(1);
        restart(false, () -> {});
        mend.run();
        assertThat(everything()).containsExactly(event(0));
        restart(false, () -> {});
        reportAndSync(1);
        restart(true, () -> {});
        assertThat(everything()).containsExactly(event(0), event(1), Rig.REBOOT);
        restart(false, () -> {});

        assertThat(everything()).containsExactly(event(0), event(1), Rig.REBOOT);
        assertThat(SourceTest.alertsOfLeaders(rig)).isEmpty();
    }

    @Test
    void aRebootsNoticeDoesNotWaitForADeviceThatHasGoneToAnotherHost() {
        reportAndSync(1);
        delivered();
        new RosterDesk(rig).ask(new RosterRequest.AssignDevices("host-2", List.of("rtu"), true));
        restart(() -> {});

        assertThat(everything()).containsExactly(event(0));
        assertThat(SourceTest.alertsOfLeaders(rig)).isEmpty();
    }

    @Test
    void aRestoreThatLosesForwardedEventsIsAGap() {
        reportAndSync(1);
        delivered();
        Backup backup = new Backup(rig.cluster);
        reportAndSync(1);
        delivered();
        rig.inlets.remove(HOST);
        backup.restore();
        rig.until(() -> rig.inlets.containsKey(HOST));
        rig.runSeconds(10);
        reportAndSync(1);

        assertThat(delivered()).containsExactly(event(0), "gap 0", event(2));
    }

    private void restore(Backup backup) {
        rig.inlets.remove(HOST);
        backup.restore();
        rig.until(() -> rig.inlets.containsKey(HOST));
    }

    @Test
    void aRestoresGapForADeviceThatHasGoneKeepsNoHostAndRaisesNoAlert() {
        RosterDesk roster = new RosterDesk(rig);
        reportAndSync(1);
        delivered();
        roster.ask(new RosterRequest.AssignDevices("host-2", List.of("rtu"), true));
        restore(new Backup(rig.cluster));
        rig.runSeconds(100);

        assertThat(SourceTest.alertsOfLeaders(rig)).noneMatch(alert -> alert.startsWith("source-waits"));
        roster.ask(new RosterRequest.Drain(List.of(HOST), true));
        roster.ask(new RosterRequest.RemoveHosts(List.of(HOST)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"is silent", "reports", "restarts"})
    void itStillComesOnceTheDeviceIsAssignedAgain(String host) {
        RosterDesk roster = new RosterDesk(rig);
        roster.ask(new RosterRequest.UnassignDevices(List.of("rtu")));
        Backup backup = new Backup(rig.cluster);
        roster.ask(new RosterRequest.AssignDevices(HOST, List.of("rtu"), true));
        reportAndSync(1);
        delivered();
        restore(backup);
        rig.runSeconds(45);
        if (host.equals("restarts")) {
            restart(false, () -> {});
        }
        roster.ask(new RosterRequest.AssignDevices(HOST, List.of("rtu"), true));
        if (host.equals("reports")) {
            reportAndSync(1);
            assertThat(delivered()).containsExactly("gap 0", event(1));
        } else {
            rig.runSeconds(60);
            assertThat(delivered()).containsOnly("gap 0");
        }
    }

    /** A station with the usual window of IEC 104 repeats up to 12 frames of 22 events. */
    @Test
    void aWholeWindowOfRepeatsIsLeftOut() {
        reportAndSync(1_024);
        restart(() -> {});
        IntStream.range(0, 1_024).forEach(this::offer);

        assertThat(delivered()).isEqualTo(events(0, 1_024));
    }

    @Test
    void aDeviceThatItsConnectorCannotReachHasAnAlert() {
        rig.cluster.host(HOST).meter();
        Objects.requireNonNull(rig.inlets.get(HOST)).reachable("rtu", false);
        rig.runSeconds(12);
        assertThat(rig.alerts()).containsExactly("device-unreachable host-1");

        Objects.requireNonNull(rig.inlets.get(HOST)).reachable("rtu", true);
        rig.runSeconds(12);
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void anOldCopyRepeatsNothingAndUsesNoNumberAgain() {
        reportAndSync(2);
        Runnable putBack = disk.copy();
        reportAndSync(2);
        delivered();
        restart(putBack);
        reportAndSync(1);

        assertThat(delivered()).containsExactly(event(0), event(1), event(2), event(3), "gap 0", event(4));
    }

    @Test
    void anAgentThatDoesNotExistHoldsUpNoOtherAndMayBeCreated() {
        new RosterDesk(rig).ask(new RosterRequest.Allow(new CreationGrant(HOST, Rig.TYPE, "new"), true));
        IntStream.range(0, 2_000)
                .mapToObj(i -> spool().append("absent", null, event(i)))
                .toList()
                .forEach(rig::await);
        rig.await(spool().creating(Rig.TYPE).append("new", null, "first"));
        reportAndSync(3);

        assertThat(rig.awaitDiary("a", 3)).isEqualTo(events(0, 3));
        assertThat(rig.diary("new")).containsExactly("first");
        rig.create("absent", "host-2");
        assertThat(rig.awaitDiary("absent", 2_000)).isEqualTo(events(0, 2_000));
    }

    @Test
    void aRetiredAgentsEventsBecomeDeadLetters() {
        rig.on("retire", (turn, _) -> turn.retire());
        rig.send("a", "retire");
        rig.runSeconds(1);
        reportAndSync(2);
        rig.until(() -> disk.segments().isEmpty());

        assertThat(disk.deadLetters())
                .extracting(dead -> dead.payload().as(String.class))
                .isEqualTo(events(0, 2));
    }

    @Test
    void aBacklogLeavesAThinLineToCommands() {
        rig.breakerShared = false;
        rig.on("trip", (turn, _) -> turn.effect(Effect.at(HOST, "breaker", "b", "open")));
        rig.create("local", HOST);
        rig.network.bandwidth(List.of(rig.machine(HOST)), 64_000);
        reportAndSync(5_000);
        rig.runSeconds(3);
        rig.send("local", "trip");
        rig.runSeconds(1.5);

        assertThat(rig.breakerActions).hasSize(1);
        assertThat(rig.handled("a")).isLessThan(5_000);
        assertThat(delivered()).hasSize(5_000);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
    }

    @Test
    void whatCouldNeverBeDeliveredIsRefusedAtOnce() {
        reportAndSync(1);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> spool().append("a", null, new byte[70_000]))
                .withMessageContaining("65536");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> spool().append("a", Instant.ofEpochSecond(-1), "e"))
                .withMessageContaining("1970");
        assertThatIllegalArgumentException().isThrownBy(() -> spool().append("", null, "e"));
    }

    /** Hands in those events on a new connection. Each is a name and the second of its time, as in {@code on@5}, or has no time. */
    private Spool.Connection connectAndSend(String... lines) {
        return send(spool().connection(0), lines);
    }

    private Spool.Connection send(Spool.Connection connection, String... lines) {
        Stream.of(lines)
                .map(line -> connection.append(
                        "a",
                        line.contains("@") ? Instant.ofEpochSecond(Long.parseLong(line.split("@", -1)[1])) : null,
                        line))
                .toList()
                .forEach(rig::await);
        return connection;
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "x@1 on@2 off@2 on@2 | x@1 on@2 off@2 on@2 y@3 | x@1 on@2 off@2 on@2 y@3",
                "good@1 bad@1 x@2    | y@3 good@1              | good@1 bad@1 x@2 y@3 good@1",
                "good@1 bad@1 x@2    | good@1                  | good@1 bad@1 x@2 gap",
                "good@1 bad@1 x@2    | good@1 y@3              | good@1 bad@1 x@2 gap y@3",
                "on@2 off@2          | on@2 off@2 y@3          | on@2 off@2 gap y@3",
                "x@1 y@3             | x@1 lost@2 y@3          | x@1 y@3 gap lost@2 gap",
                "x@1 on              | x@1 on off on           | x@1 on gap off on"
            })
    void aRepeatIsKnownByItsPlaceAndADoubtIsAGap(String first, String second, String due) {
        connectAndSend(first.split(" ", -1));
        restart(false, () -> {});
        connectAndSend(second.split(" ", -1));

        assertThat(String.join(" ", delivered()).replace("gap 0", "gap")).isEqualTo(due);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a@1 b@2 c@3 | alarm@4 b@2 c@3 z@5   | a@1 b@2 c@3 alarm@4 z@5",
                "a@1 b@2 c@3 | b@2 alarm@4 c@3 z@5   | a@1 b@2 c@3 gap alarm@4 z@5",
                "a@1 b@2 c@3 | alarm@4 b@2 z@5       | a@1 b@2 c@3 alarm@4 gap z@5",
                "a@1 b@2 c@3 | alarm@4 a@1 z@5       | a@1 b@2 c@3 alarm@4 a@1 z@5",
                "a@1 on      | alarm@4 urgent on z@5 | a@1 on alarm@4 urgent gap z@5"
            })
    void aRepeatIsKnownBehindAnUrgentEvent(String first, String second, String due) {
        connectAndSend(first.split(" ", -1));
        send(spool().connection(2), second.split(" ", -1));

        assertThat(String.join(" ", delivered()).replace("gap 0", "gap")).isEqualTo(due);
    }

    /** The second spool that feeds an agent begins with a gap, since it is new. */
    private Spool standby() {
        new RosterDesk(rig).ask(new RosterRequest.Allow(CreationGrant.ofSource("host-2", "device:rtu"), true));
        rig.runSeconds(1);
        return Objects.requireNonNull(rig.inlets.get("host-2")).spool("rtu");
    }

    @Test
    void aRepeatIsKnownBehindAnUrgentEventThatAnotherHostBrings() {
        Spool standby = standby();
        connectAndSend("a@1", "b@2");
        delivered();
        send(standby.connection(2), "alarm@3", "a@1", "b@2");

        assertThat(delivered()).containsExactly("a@1", "b@2", "gap 0", "gap 0", "alarm@3", "gap 0");
    }

    @Test
    void aLateCopyWithoutATimeIsAGap() {
        Spool.Connection standby = standby().connection(0);
        rig.runSeconds(20);
        connectAndSend("on");
        rig.runSeconds(200);
        send(standby, "on");

        assertThat(delivered()).containsExactly("on", "gap 0", "gap 0");
    }

    @Test
    void aCopyWithoutATimeThatIsMinutesLateIsAGap() {
        Spool.Connection standby = standby().connection(0);
        connectAndSend("on");
        rig.runSeconds(310);
        send(standby, "on");

        assertThat(delivered()).containsExactly("on", "gap 0", "gap 0");
    }

    @ParameterizedTest
    @CsvSource({"false, gap 0;on", "true, gap 0"})
    void aStandbyThatItsDeviceHasLeftIdleTakesOverUnlessItWasFrozenSince(boolean frozen, String due) {
        Spool.Connection standby = standby().connection(0);
        connectAndSend("on", "off");
        for (int beat = 0; beat < 16; beat++) {
            rig.runSeconds(20);
            if (!frozen || beat == 0 || beat == 15) {
                standby.stillUp();
            }
            rig.runSeconds(frozen ? 5 : 0);
        }
        send(standby, "on");

        assertThat(String.join(";", delivered())).isEqualTo("on;off;gap 0;" + due);
    }

    @Test
    void aRepeatWithoutATimeIsKnownThoughItsNewSpoolBeganDuringACut() {
        rig.runSeconds(1);
        connectAndSend("on");
        delivered();
        Runnable mend = cut();
        restart(rig.cluster.host(HOST)::loseDisk);
        Spool.Connection connection = connectAndSend("on");
        rig.runSeconds(20);
        send(connection, "off");
        mend.run();

        assertThat(everything()).containsExactly("on", "gap 0", "gap 0", "off");
    }

    @Test
    void aRepeatWithoutATimeIsKnownBehindALongInterrogation() {
        rig.runSeconds(1);
        connectAndSend("on");
        delivered();
        restart(rig.cluster.host(HOST)::loseDisk);
        Spool.Connection connection = spool().connection(10);
        rig.runSeconds(30);
        send(connection, "on");

        assertThat(everything()).containsExactly("on", "gap 0", "gap 0");
    }

    @ParameterizedTest
    @CsvSource({"false, false, on gap", "true, false, on@2 gap", "false, true, on on@2", "true, true, on@2 on"})
    void aChangesSecondReportAfterARestartIsAGapUntilItsDeviceHasBeenHeard(
            boolean timedFirst, boolean heard, String due) {
        for (int life = 0; life < 2; life++) {
            Spool.Connection connection = spool().connection(0);
            if (heard) {
                connection.stillUp();
                rig.runSeconds(310);
                connection.stillUp();
            }
            Instant time = timedFirst == (life == 0) ? Instant.ofEpochSecond(2) : null;
            rig.await(connection.appendChange("a", time, at -> at == null ? "on" : "on@" + at.getEpochSecond()));
            restart(false, () -> {});
        }

        assertThat(String.join(" ", delivered()).replace("gap 0", "gap")).isEqualTo(due);
    }

    @Test
    void aTimedCopyIsAGapAfterItsSpoolWasLost() {
        rig.runSeconds(1);
        Instant changed = Instant.EPOCH.plus(rig.machine(HOST).micros(), ChronoUnit.MICROS);
        connectAndSend("on");
        delivered();
        restart(rig.cluster.host(HOST)::loseDisk);
        rig.await(spool().connection(0).append("a", changed, "on, with its time"));

        assertThat(everything()).containsExactly("on", "gap 0", "gap 0");
    }

    @ParameterizedTest
    @CsvSource({"lost@2, false", "lost@2, true", "lost, true"})
    void anEventThatTheDiskRefusedNeverComesAfterALaterOne(String refused, boolean restarts) {
        Spool.Connection connection = connectAndSend("x@1");
        disk.full(true);
        assertThatThrownBy(() -> send(connection, refused)).hasMessageContaining("the event is lost");
        disk.full(false);
        send(connection, "y@3");
        if (restarts) {
            restart(false, () -> {});
        }
        connectAndSend(refused, "y@3", "z@4");

        assertThat(delivered().stream().filter(line -> !line.startsWith("gap"))).containsExactly("x@1", "y@3", "z@4");
    }

    @Test
    void butItComesIfNoneHasPassedIt() {
        Spool.Connection connection = connectAndSend("x@1");
        disk.full(true);
        assertThatThrownBy(() -> send(connection, "y@2", "z@3")).hasMessageContaining("the event is lost");
        rig.runSeconds(1);
        disk.full(false);
        connectAndSend("y@2", "z@3");

        assertThat(delivered().stream().filter(line -> !line.startsWith("gap"))).containsExactly("x@1", "y@2", "z@3");
    }

    @Test
    void aStateThatWaitedInASpoolDoesNotUndoAnotherHostsEvent() {
        Spool standby = standby();
        Runnable mend = cut();
        rig.await(spool().append("a", null, "closed"));
        rig.runSeconds(2);
        send(standby.connection(0), "trip@1");
        rig.runSeconds(2);
        mend.run();

        assertThat(delivered()).containsExactly("trip@1", "gap 0", "gap 0");
    }

    @Test
    void aGapThatTheAgentHasHadStandsForNoLaterEvent() {
        Spool standby = standby();
        connectAndSend("on");
        delivered();
        send(standby.connection(0), "x@1");
        delivered();
        Spool.Connection connection = send(standby.connection(0), "off");
        rig.awaitDiary("a", 4);
        send(connection, "on");

        assertThat(delivered()).containsExactly("on", "gap 0", "gap 0", "x@1", "gap 0", "gap 0");
    }

    @Test
    void eventsOfOneTimeMakeNoGapBesideAStandby() {
        Spool.Connection standby = send(standby().connection(0), "a@1");
        delivered();
        Spool.Connection first = connectAndSend("a@1", "b@2", "c@2");
        delivered();
        send(standby, "b@2", "c@2", "d@3");
        delivered();
        send(first, "d@3");

        assertThat(delivered()).containsExactly("a@1", "gap 0", "b@2", "c@2", "d@3");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void anEventThatAStandbyHasPassedIsAGap(boolean returns) {
        Spool.Connection standby = send(standby().connection(0), "a@1");
        delivered();
        Spool.Connection first = connectAndSend("b@2");
        delivered();
        Runnable mend = cut();
        send(first, "c@3");
        rig.runSeconds(2);
        send(standby, "d@4");
        rig.runSeconds(2);
        if (returns) {
            mend.run();
        } else {
            new RosterDesk(rig).ask(new RosterRequest.Revoke(RosterState.revocationOfHost(HOST)));
        }
        rig.runSeconds(30);

        assertThat(rig.diary("a")).containsExactly("a@1", "gap 0", "gap 0", "b@2", "gap 0", "d@4", "gap 0");
    }

    @Test
    void aStateThatAHostTookLateIsFollowedByAGap() {
        Spool standby = standby();
        connectAndSend("trip@1");
        delivered();
        rig.await(standby.append("a", null, "closed"));
        send(standby.connection(0), "trip@1");

        assertThat(delivered()).containsExactly("trip@1", "gap 0", "closed", "gap 0");
    }

    @Test
    void anEventWithoutATimeIsNewOnceItsDeviceHasHeardOfTheLast() {
        Spool.Connection connection = connectAndSend("on");
        connection.stillUp();
        connection.stillUp();
        rig.runSeconds(1);
        restart(false, () -> {});
        connectAndSend("on");

        assertThat(delivered()).containsExactly("on", "on");
    }

    @Test
    void aStandbysCopyOfAnEventWithoutATimeIsAGapUntilItsHostIsAlone() {
        Spool.Connection standby = standby().connection(0);
        Spool.Connection first = spool().connection(0);
        for (String line : List.of("on", "off")) {
            rig.await(first.append("a", null, line));
            rig.runSeconds(1);
            rig.await(standby.append("a", null, line));
            rig.runSeconds(20);
        }
        rig.await(standby.append("a", null, "on"));

        assertThat(delivered().stream().filter(line -> !line.startsWith("gap"))).containsExactly("on", "off", "on");
    }

    /** This rig's hosts never describe themselves to the roster. {@link FirstEventsTest} has those that do. */
    @KnownIssue
    void anAgentThatHasHadNoEventHearsOfADiskOfWhichTheRosterNeverHeard() {
        Runnable mend = cut();
        reportAndSync(1);
        restart(rig.cluster.host(HOST)::loseDisk);
        reportAndSync(1);
        mend.run();
        List<String> diary = everything();

        ExpectedFailure.rightBehaviour(() -> assertThat(diary).containsExactly("gap 0", event(1)));
    }

    @Test
    void aRepeatWithoutATimeIsKnownAfterItsSpoolWasLost() {
        rig.runSeconds(1);
        connectAndSend("on");
        delivered();
        restart(rig.cluster.host(HOST)::loseDisk);
        rig.runSeconds(1);
        connectAndSend("on");

        assertThat(everything()).containsExactly("on", "gap 0", "gap 0");
    }

    private void sendWindow(Spool spool, int from, int to) {
        Spool.Connection connection = spool.connection(3_000);
        IntStream.range(from, to)
                .mapToObj(n -> connection.append("a", Instant.ofEpochSecond(n + 1L), event(n)))
                .toList()
                .forEach(rig::await);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a new disk", "a new disk during a cut", "a spare, hours later"})
    void aLargeWindowOfRepeatsIsKnownAfterItsSpoolWasLost(String where) {
        rig.runSeconds(10);
        sendWindow(spool(), 0, 3_000);
        delivered();
        if (where.contains("spare")) {
            rig.machine(HOST).kill();
            rig.runSeconds(3_700);
            new RosterDesk(rig).ask(new RosterRequest.AssignDevices("host-2", List.of("rtu"), true));
            sendWindow(Objects.requireNonNull(rig.inlets.get("host-2")).spool("rtu"), 0, 3_001);
        } else {
            Runnable mend = where.contains("cut") ? cut() : () -> {};
            restart(rig.cluster.host(HOST)::loseDisk);
            rig.runSeconds(10);
            sendWindow(spool(), 0, 3_001);
            mend.run();
        }
        rig.runSeconds(30);

        assertThat(delivered().stream().filter(line -> line.startsWith("e"))).isEqualTo(events(0, 3_001));
    }

    @Test
    void aClockThatIsSetBackLosesNothingAfterANewConnection() {
        rig.runSeconds(10);
        sendWindow(spool(), 0, 1_000);
        connectAndSend("early@5");

        assertThat(delivered()).hasSize(1_001).endsWith("early@5");
    }

    @Test
    void aLargeWindowOfRepeatsIsLeftOutIfItsConnectorDeclaresIt() {
        for (int life = 0; life < 2; life++) {
            Spool.Connection connection = spool().connection(3_000);
            IntStream.range(0, 3_000)
                    .mapToObj(n -> connection.append("a", Instant.ofEpochSecond(n + 1L), event(n)))
                    .toList()
                    .forEach(rig::await);
            restart(false, () -> {});
        }

        assertThat(delivered()).isEqualTo(events(0, 3_000));
    }

    @Test
    void restartsOfItsProcessUseUpNoBoots() {
        Set<String> boots = new HashSet<>();
        for (int life = 0; life < 6; life++) {
            reportAndSync(1);
            if (life % 2 == 0) {
                delivered();
            }
            rig.awaitDiary("a", events);
            boots.add(rig.await(rig.client.sources("a")).getFirst().epoch());
            restart(false, () -> {});
        }

        assertThat(boots).hasSize(1);
        assertThat(everything()).isEqualTo(events(0, 6));
    }

    @Test
    void aGapPassesADiskThatCannotBeReadAndNothingIsLost() {
        reportAndSync(1);
        delivered();
        disk.readsFail(true);
        reportAndSync(1_000);
        rig.runSeconds(60);
        assertThat(rig.diary("a")).containsExactly(event(0), "gap 0");
        disk.readsFail(false);

        assertThat(delivered().stream().filter(line -> line.startsWith("e"))).isEqualTo(events(0, 1_001));
    }

    @Test
    void aSegmentThatCannotBeReadHoldsUpNoOther() {
        Runnable mend = cut();
        reportAndSync(1_000);
        disk.spoil(disk.segments().get(1));
        mend.run();

        assertThat(delivered()).hasSizeLessThan(1_000).contains(event(999)).endsWith("gap 0");
    }

    @Test
    void aFirstEventIsNotCalledLostUntilARebootWouldNotHideThat() {
        Runnable mend = cut();
        disk.full(true);
        Supplier<CompletableFuture<Void>> offer = () -> spool().append("a", null, "e");
        assertThatThrownBy(() -> rig.await(offer.get())).hasMessageContaining("nor its loss can be kept");
        mend.run();
        rig.awaitDiary("a", 1);

        assertThatThrownBy(() -> rig.await(offer.get())).hasMessageContaining("the event is lost");
        assertThat(rig.diary("a")).containsOnly("gap 0");
    }

    @Test
    void pastItsLimitOfQueuesItRefusesAnEventAndClaimsNoLoss() {
        Runnable mend = cut();
        IntStream.range(0, 4_096)
                .mapToObj(n -> spool().append("absent-" + n, null, "e"))
                .toList()
                .forEach(rig::await);
        assertThatIllegalStateException().isThrownBy(() -> rig.await(spool().append("a", null, "e")));
        mend.run();
        rig.runSeconds(12);

        assertThat(rig.alerts()).doesNotContain("spool-loses host-1");
    }

    @Test
    void agentsThatDoNotExistTakeTurnsWithOneThatDoes() {
        IntStream.range(0, 150).forEach(n -> rig.await(spool().append("absent-" + n, null, "x".repeat(60_000))));
        reportAndSync(500);

        assertThat(rig.awaitDiary("a", 500)).isEqualTo(events(0, 500));
    }

    @Test
    void aWideSpoolTakesEventsForEveryAgentAfterARestartDuringACut() {
        var _ = cut();
        for (int life = 0; life < 2; life++) {
            IntStream.range(0, 150).forEach(n -> rig.await(spool().append("b-" + n, null, "x".repeat(60_000))));
            restart(() -> {});
        }

        assertThat(disk.segments()).hasSizeGreaterThanOrEqualTo(300);
    }

    @Test
    void anEventThatAForgottenSourceRefusesIsAGap() {
        reportAndSync(1);
        rig.await(spool().append("a", null, "now"));
        delivered();
        rig.await(rig.client.forgetSources("a", "device:rtu/spool"));
        reportAndSync(1);

        assertThat(delivered()).containsExactly(event(0), "now", "gap 0");
        assertThat(disk.deadLetters()).hasSize(1);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("spool.seeds", 8));
    }

    /** The device repeats whatever was neither synced nor refused. Odd seeds also lose, damage and put back the disk. */
    @ParameterizedTest
    @MethodSource("seeds")
    void underFaultsNoEventActsTwiceAndNoneGoesMissingUnannounced(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        boolean harmsDisk = seed % 2 == 1;
        disk.syncWithin(20 * World.MILLI);
        disk.limit(60_000);
        reportAndSync(1);
        delivered();
        Runnable mend = () -> {};
        Runnable putBack = disk.copy();
        for (int step = 0; step < 40; step++) {
            int from = events;
            report(random.nextInt(100));
            rig.runSeconds(random.nextDouble(0.04));
            int fault = random.nextInt(harmsDisk ? 10 : 6);
            switch (fault) {
                case 0, 1 -> restart(() -> {});
                case 2 -> {
                    mend.run();
                    mend = random.nextBoolean() ? cut() : () -> {};
                }
                case 3 -> disk.full(random.nextInt(3) == 0);
                case 6 -> restart(disk::wipe);
                case 7 -> restart(putBack);
                case 8 -> putBack = disk.copy();
                case 9 -> disk.damage();
                default -> rig.runSeconds(random.nextDouble(12));
            }
            if (fault <= 1) {
                IntStream.range(from, events)
                        .filter(number -> !synced.contains(event(number)) && !refused.contains(event(number)))
                        .forEach(this::offer);
            }
            rig.runSeconds(0.5);
        }
        mend.run();
        disk.full(false);
        delivered();
        reportAndSync(1);

        List<String> diary = delivered();
        List<String> got = diary.stream().filter(line -> line.startsWith("e")).toList();
        assertThat(got).doesNotHaveDuplicates().endsWith(event(events - 1));
        if (!harmsDisk) {
            assertThat(got).isSorted().containsAll(synced);
            assertThat(disk.deadLetters()).isEmpty();
        }
        for (String missing : events(0, events)) {
            if (!got.contains(missing) && (synced.contains(missing) || refused.contains(missing))) {
                String before = got.stream()
                        .filter(line -> line.compareTo(missing) < 0)
                        .max(String::compareTo)
                        .orElseThrow();
                // An old copy can bring events late, after the notice of their loss.
                List<String> later = harmsDisk ? diary : diary.subList(diary.indexOf(before), diary.size());
                assertThat(later).as("word of %s", missing).anyMatch(line -> line.startsWith("gap"));
            }
        }
    }
}
