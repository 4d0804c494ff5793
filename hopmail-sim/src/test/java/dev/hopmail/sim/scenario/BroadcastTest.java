package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.WaitsEndTest.padded;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Broadcast;
import dev.hopmail.client.Problem;
import dev.hopmail.core.broadcast.Coordinator;
import dev.hopmail.core.broadcast.Courier;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races that {@code BroadcastSimulation} meets seldom or never. */
class BroadcastTest {
    private static final AgentFilter FEEDER = AgentFilter.tagged("feeder", "12");

    private final Rig rig = Rig.forBacklogs();

    private void createTagged(List<String> names, String host) {
        rig.on("join", (turn, _) -> turn.tag("feeder", "12"));
        create(names, host, "join");
    }

    private void create(List<String> names, String host, String first) {
        names.stream()
                .map(name -> rig.client.create(name, Rig.TYPE, host, first))
                .toList()
                .forEach(rig::await);
        rig.runSeconds(2);
    }

    private List<String> couriers() {
        return rig.await(rig.client.agents(new ServerRequest.ListAgents("", 100, "", Courier.TYPE, "", null))).stream()
                .map(AgentInfo::name)
                .toList();
    }

    private Broadcast awaitDone() {
        rig.until(() -> rig.await(rig.client.broadcastStatus("storm")).done());
        return rig.await(rig.client.broadcastStatus("storm"));
    }

    private static boolean commits(Frame frame) {
        return frame instanceof CallFrame.Call call
                && call.request() instanceof AgentRequest.Create create
                && create.type().equals(Coordinator.TYPE);
    }

    private void dieBeforeTheCommit() {
        Runnable mend = rig.drop(BroadcastTest::commits);
        SimMachine machine = rig.cluster.addClientMachine();
        var _ = rig.cluster.connect(machine, Duration.ofSeconds(30)).broadcast("storm", FEEDER, "brace");
        rig.runSeconds(1);
        machine.kill();
        rig.runSeconds(1);
        mend.run();
    }

    @Test
    void aDeadCallersCourierSendsNothingAndRaisesAnAlertUntilTheRepeat() {
        createTagged(List.of("a"), "host-1");
        dieBeforeTheCommit();
        String spare = couriers().getFirst();
        rig.await(rig.sender.send(spare, new Courier.Verdict(true)));
        rig.runSeconds(70);

        assertThat(rig.alerts()).containsExactly("unknown-receiver " + spare);
        assertThat(rig.diary("a")).containsExactly("join");
        assertThatThrownBy(() -> rig.await(rig.client.broadcastStatus("storm"))).hasMessageContaining("no broadcast");

        rig.await(rig.client.broadcast("storm", FEEDER, "brace"));
        rig.until(() -> couriers().isEmpty());

        assertThat(rig.diary("a")).containsExactly("join", "brace");
        assertThat(rig.alerts()).isEmpty();
    }

    /** Their depot's answers are forged, since filling so many mailboxes would take minutes. */
    @Test
    void fullMailboxesHoldUpNoOtherReceiver() {
        createTagged(Rig.numbered("full-", 40), "host-1");
        createTagged(Rig.numbered("full-too-", 40), "host-3");
        createTagged(List.of("last"), "host-5");
        Runnable drain = rig.drop(frame -> frame instanceof Envelope envelope
                && envelope.to().startsWith("full-")
                && envelope.body() instanceof Body.RoomRequest);
        rig.network.forge((_, frame) -> frame instanceof Envelope envelope
                        && envelope.to().startsWith("full-")
                        && envelope.body() instanceof Body.Mail mail
                ? mail.answer(envelope.to(), Place.UNKNOWN, Body.Verdict.FULL)
                : frame);
        rig.await(rig.client.broadcast("storm", FEEDER, padded("brace", 15_000)));
        rig.runSeconds(5);

        assertThat(rig.diary("last")).containsExactly("join", "brace");
        assertThat(rig.await(rig.client.broadcastStatus("storm")).done()).isFalse();
        rig.network.forge((_, frame) -> frame);
        drain.run();
        awaitDone();
    }

    @Test
    void aRecallOfItsQuestionLeavesASlowCallersCourierReady() {
        createTagged(List.of("a"), "host-1");
        Runnable commit = rig.drop(BroadcastTest::commits);
        var made = rig.cluster
                .connect(rig.cluster.addClientMachine(), Duration.ofMinutes(2))
                .broadcast("storm", FEEDER, "brace");
        rig.runSeconds(70);
        rig.await(rig.client.recall(couriers().getFirst(), null, false));
        rig.runSeconds(5);
        commit.run();
        rig.await(made);

        assertThat(awaitDone().sent()).isEqualTo(1);
        rig.until(() -> rig.diary("a").contains("brace"));
    }

    @Test
    void aDeadCallersCourierEndsOnceItIsRetiredAndItsQuestionRecalled() {
        createTagged(List.of("a"), "host-1");
        dieBeforeTheCommit();
        rig.runSeconds(70);
        rig.await(rig.client.retire(couriers().getFirst()));
        rig.await(rig.client.recall(couriers().getFirst(), null, false));
        rig.until(() -> couriers().isEmpty());

        assertThat(rig.diary("a")).containsExactly("join");
    }

    @Test
    void oneThatIsStoppedBeforeItHasSentAnythingReachesNobody() {
        createTagged(List.of("a"), "host-1");
        Runnable wake = rig.network.hold(HostFrame.Turned.class::isInstance);
        var _ = rig.newClient().broadcast("storm", FEEDER, "brace");
        rig.runSeconds(0.5);
        rig.await(rig.client.retire("broadcast/storm"));
        wake.run();
        rig.until(() -> couriers().isEmpty());

        assertThat(rig.diary("a")).containsExactly("join");
    }

    @Test
    void aRepeatedStopFindsACourierThatHasOutlivedItsCoordinator() {
        createTagged(List.of("a"), "host-1");
        Runnable commit = rig.drop(BroadcastTest::commits);
        var made = rig.newClient().broadcast("storm", FEEDER, "brace");
        rig.runSeconds(0.5);
        String courier = couriers().getFirst();
        rig.await(rig.client.pause(courier));
        commit.run();
        rig.await(made);
        Runnable list = rig.drop(
                frame -> frame instanceof CallFrame.Call call && call.request() instanceof ServerRequest.ListResidents);
        assertThatThrownBy(() -> rig.await(rig.client.retire("broadcast/storm")))
                .hasMessageContaining("may go on");
        list.run();
        assertThatThrownBy(() -> rig.await(rig.client.retire("broadcast/storm")))
                .hasMessageContaining("has retired");
        rig.await(rig.client.resume(courier));
        rig.until(() -> couriers().isEmpty());

        assertThat(rig.diary("a")).containsExactly("join");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recalledMailIsNotCountedAsReached(boolean discard) {
        List<String> names = List.of("a", "b", "c");
        names.forEach(name -> createTagged(List.of(name), "host-" + (1 + 2 * names.indexOf(name))));
        // The courier's report waits too, so the recall covers it.
        Runnable mend = rig.drop(frame ->
                Rig.carries(frame, Body.Mail.class) && !((Envelope) frame).to().startsWith("broadcast/storm/"));
        rig.await(rig.client.broadcast("storm", FEEDER, "brace"));
        rig.runSeconds(1);
        rig.await(rig.client.recall(couriers().getFirst(), null, discard));
        mend.run();
        Broadcast done = awaitDone();

        assertThat(names).filteredOn(name -> rig.handled(name) == 2).hasSize(1);
        assertThat(done).isEqualTo(new Broadcast("storm", 3, 3, 2, true, List.of()));
    }

    @Test
    void aMistypedHostOrTypeIsRefusedAndLeavesTheIdFree() {
        createTagged(List.of("a"), "host-1");

        assertThatThrownBy(() -> rig.await(rig.client.broadcast("storm", FEEDER.onHost("hots-1"), "brace")))
                .hasMessageContaining("no host is named hots-1");
        assertThatThrownBy(() -> rig.await(rig.client.broadcast("storm", FEEDER.ofType("Dairist"), "brace")))
                .hasMessageContaining("no agent type is named Dairist");
        AgentFilter nobody = FEEDER.ofType(Rig.TYPE).onHost("host-2");
        assertThat(rig.await(rig.client.broadcast("calm", nobody, "rest")).receivers())
                .isZero();
        assertThat(rig.await(rig.client.broadcast("storm", FEEDER.onHost("host-1"), "brace"))
                        .receivers())
                .isOne();
    }

    @Test
    void oneThatIsSavedIsNotRefusedWhenItsProgressCannotBeRead() {
        createTagged(List.of("a"), "host-1");
        Runnable wake = rig.network.hold(HostFrame.Turned.class::isInstance);
        var made = rig.newClient().broadcast("storm", FEEDER, "brace");
        rig.runSeconds(0.5);
        rig.await(rig.client.pause("broadcast/storm"));
        wake.run();

        Throwable failure = rig.await(made.handle((_, thrown) -> thrown));
        assertThat(failure).rootCause().hasFieldOrPropertyWithValue("problem", Problem.TIMEOUT);
        rig.await(rig.client.resume("broadcast/storm"));
        assertThat(rig.awaitDiary("a", 2)).containsExactly("join", "brace");
    }

    @Test
    void severalCouriersShareNamesOfTheGreatestLength() {
        List<String> names = Rig.numbered("電".repeat(196), 2_700);
        createTagged(names, "host-1");

        assertThat(rig.await(rig.client.broadcast("storm", FEEDER, "brace")).receivers())
                .isEqualTo(names.size());
        assertThat(awaitDone()).isEqualTo(new Broadcast("storm", names.size(), names.size(), 0, true, List.of()));
        assertThat(rig.await(rig.client.peek("broadcast/storm"))
                        .get(Coordinator.PLAN)
                        .orElseThrow()
                        .couriers())
                .hasSize(2);
        assertThat(names.stream().map(rig.client::read).toList())
                .allMatch(state -> rig.await(state).get(Rig.COUNT).orElseThrow() == 2);
    }

    @Test
    void aCourierWhoseMailWaitsSoonStopsAddingToIt() {
        List<String> names = Rig.numbered("m", 6_000);
        createTagged(names.subList(0, 2_000), "host-1");
        createTagged(names.subList(2_000, 4_000), "host-3");
        createTagged(names.subList(4_000, 6_000), "host-5");
        Runnable mend = rig.drop(frame ->
                Rig.carries(frame, Body.Mail.class) && ((Envelope) frame).to().startsWith("m"));
        rig.await(rig.client.broadcast("storm", FEEDER, "brace"));
        rig.runSeconds(3);

        assertThat(rig.alerts()).anyMatch(alert -> alert.startsWith("senders-held"));
        assertThat(rig.await(rig.client.broadcastStatus("storm")).sent()).isLessThan(names.size());
        mend.run();
        assertThat(awaitDone().sent()).isEqualTo(names.size());
        assertThat(names.stream().map(rig.client::read).toList())
                .allMatch(state -> rig.await(state).get(Rig.COUNT).orElseThrow() == 2);
    }

    private static boolean readsOn(Frame frame) {
        return frame instanceof CallFrame.Call call
                && call.request() instanceof ServerRequest.ListResidents list
                && !list.query().after().isEmpty();
    }

    @Test
    void aLargeDepotIsReadInSlicesAndAnAgentThatLeavesBetweenThemIsFound() {
        create(Rig.numbered("m", 5_000), "host-1", "hello");
        createTagged(List.of("a", "y", "z"), "host-1");
        rig.on("go", (turn, _) -> turn.hop("host-5"));
        AtomicInteger cutShort = new AtomicInteger();
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof CallFrame.Return answer
                    && answer.answer() instanceof ServerAnswer.Agents page
                    && page.stoppedAt() != null) {
                cutShort.incrementAndGet();
            }
            return true;
        });
        Runnable mend = rig.drop(BroadcastTest::readsOn);
        var found = rig.newClient().find(FEEDER);
        rig.runSeconds(0.5);
        rig.send("z", "go");
        rig.runSeconds(0.5);
        mend.run();

        assertThat(rig.await(found)).containsExactly("a", "y", "z");
        assertThat(cutShort).hasValue(1);
    }

    @Test
    void anAgentThatTwoDepotsShowGetsOneMessage() {
        createTagged(List.of("a"), "host-1");
        Runnable mend = rig.drop(frame -> frame instanceof CallFrame.Return answer
                && answer.answer() instanceof ServerAnswer.Agents page
                && page.names().isEmpty());
        var made = rig.newClient().broadcast("storm", FEEDER, "brace");
        rig.runSeconds(0.5);
        rig.move("a", "host-5");
        mend.run();

        assertThat(rig.await(made).receivers()).isOne();
        assertThat(rig.awaitDiary("a", 2)).containsExactly("join", "brace");
    }

    @Test
    void itIsNotDoneWhileALetterIsOnItsWayAndOneThatComesBackIsCounted() {
        List<String> names = List.of("a", "b", "c");
        names.forEach(name -> createTagged(List.of(name), "host-" + (1 + 2 * names.indexOf(name))));
        Runnable mend =
                rig.drop(frame -> Rig.carries(frame, Body.Mail.class) && names.contains(((Envelope) frame).to()));
        rig.await(rig.client.broadcast("storm", FEEDER, "brace"));
        rig.runSeconds(1);

        assertThat(rig.await(rig.client.broadcastStatus("storm")))
                .isEqualTo(new Broadcast("storm", 3, 3, 0, false, couriers()));
        String unreached = names.stream()
                .filter(name -> rig.handled(name) == 1)
                .findFirst()
                .orElseThrow();
        rig.await(rig.client.retire(unreached));
        mend.run();

        assertThat(awaitDone()).isEqualTo(new Broadcast("storm", 3, 3, 1, true, List.of()));
    }

    @Test
    void anAgentInAParcelIsInTheRegionWhereItLands() {
        createTagged(List.of("a", "b"), "host-1");
        String there = rig.cluster.founding().host("host-5").region();
        rig.on("go", (turn, _) -> turn.hop("host-5"));
        rig.world.after(World.SECOND, rig.drop(frame -> frame instanceof ParcelFrame.Piece));
        rig.send("b", "go");
        rig.runSeconds(0.2);

        assertThat(rig.await(rig.client.find(FEEDER.inRegion(there)))).containsExactly("b");
        assertThatThrownBy(() -> rig.await(rig.client.broadcast("storm", FEEDER.inRegion("nroth"), "brace")))
                .hasMessageContainingAll("nroth", there);
    }

    /** Done means saved. So a count of those that have handled it can fall short for a while, but not for good. */
    @Test
    void whatIsUnhandledWhenItIsDoneOutlastsAPowerCut() {
        List<String> names = Rig.numbered("m", 600);
        createTagged(names.subList(0, 300), "host-1");
        createTagged(names.subList(300, 600), "host-3");
        List<String> late = names.subList(259, 341);
        late.forEach(name -> rig.await(rig.client.pause(name)));

        rig.await(rig.client.broadcast("storm", FEEDER, "brace"));
        assertThat(awaitDone()).isEqualTo(new Broadcast("storm", 600, 600, 0, true, List.of()));
        rig.cluster.servers().forEach(server -> server.machine().cutPower());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(5);
        assertThat(late).allMatch(name -> rig.handled(name) == 1);

        late.forEach(name -> rig.await(rig.client.resume(name)));
        assertThat(names.stream().map(rig.client::read).toList())
                .allMatch(state -> rig.await(state).get(Rig.COUNT).orElseThrow() == 2);
    }
}
