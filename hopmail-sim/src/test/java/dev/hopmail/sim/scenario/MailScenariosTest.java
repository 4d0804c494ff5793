package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Failures that other systems have had with duplicates and timers. The numbers are those of docs/internals/testing.md. */
class MailScenariosTest {
    private final Rig rig = Rig.brisk();

    @Test
    void s09ARetryIsNotCalledADuplicateWhileTheOriginalIsNotDurable() {
        rig.create("a", "host-1");
        Lane lane = rig.await(rig.client.openLane("ops/n", "a"));
        int depot = rig.depotOf("host-1");
        rig.onDisksOf(depot, disk -> disk.fail("input/output error"));
        CompletableFuture<Receipt> first =
                rig.client.post(lane, 1, Payload.of("trip"), null).exceptionally(Receipt::of);
        rig.runSeconds(0.1);
        CompletableFuture<Receipt> retry =
                rig.client.post(lane, 1, Payload.of("trip"), null).exceptionally(Receipt::of);
        rig.runSeconds(2);
        assertThat(first).isNotDone();
        assertThat(retry).isNotDone();

        rig.onDisksOf(depot, disk -> disk.fail(""));
        assertThat(rig.await(retry)).matches(Receipt::acknowledged);
        assertThat(rig.awaitDiary("a", 1)).containsExactly("trip");
    }

    @Test
    void s10ARetryAfterTwoHopsGetsTheFirstReplyAndRunsNothing() {
        rig.create("a", "host-1");
        rig.on("trip", (turn, _) -> turn.reply("tripped on " + turn.host()));
        Lane lane = rig.await(rig.client.openLane("ops/n", "a"));
        rig.await(rig.client.post(lane, 1, Payload.of("trip"), null));
        rig.awaitDiary("a", 1);
        rig.move("a", "host-3");
        rig.move("a", "host-5");

        assertThat(rig.await(rig.client.post(lane, 1, Payload.of("trip"), null).exceptionally(Receipt::of))
                        .status())
                .isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(rig.await(rig.client.awaitReply(lane, 1))).contains(Payload.of("tripped on host-1"));
        assertThat(rig.await(rig.client.post(lane, 1, Payload.of("other"), null).exceptionally(Receipt::of))
                        .problem())
                .isEqualTo(Problem.NUMBER_REUSED);
        assertThat(rig.awaitDiary("a", 1)).containsExactly("trip");
    }

    @Test
    void aLaneForgetsItsOldestRepliesPastEightMebibytes() {
        rig.create("a", "host-1");
        Payload reply = Payload.of("x".repeat(3 << 20));
        rig.on("report", (turn, _) -> turn.reply(reply));
        Lane lane = rig.await(rig.client.openLane("ops/n", "a"));
        for (int number = 1; number <= 3; number++) {
            rig.await(rig.client.post(lane, number, Payload.of("report"), null));
        }
        rig.awaitDiary("a", 3);

        assertThat(rig.await(rig.client.awaitReply(lane, 2))).contains(reply);
        Throwable refusal = rig.await(rig.client.awaitReply(lane, 1).handle((_, failure) -> failure.getCause()));
        assertThat(refusal).hasFieldOrPropertyWithValue("problem", Problem.TOO_OLD);
        assertThat(rig.await(rig.client
                                .post(lane, 1, Payload.of("report"), null)
                                .exceptionally(Receipt::of))
                        .status())
                .isEqualTo(Receipt.Status.DUPLICATE);
    }

    @Test
    void theAuditTrailKeepsADepotsLatestTwoThousandActions() {
        rig.create("early", "host-1");
        rig.create("late", "host-1");
        rig.await(rig.client.pause("early"));
        for (int i = 0; i < 1_000; i++) {
            rig.await(rig.client.pause("late"));
            rig.await(rig.client.resume("late"));
        }
        assertThat(rig.await(rig.client.audit()))
                .extracting(AuditEntry::subject)
                .filteredOn(List.of("early", "late")::contains)
                .hasSize(2_000)
                .containsOnly("late");
    }

    @Test
    void aTurnOnAPreviewDoesNotCountForAnotherMessageUnderItsNumber() {
        rig.create("a", "host-1");
        Lane lane = rig.await(rig.client.openLane("ops/n", "a"));
        String tooLargeToPreview = "x".repeat(100_000);
        rig.onDisksOf(rig.depotOf("host-1"), disk -> disk.syncDelay(200 * World.MILLI, 200 * World.MILLI));
        CompletableFuture<Receipt> first =
                rig.client.post(lane, 1, Payload.of(tooLargeToPreview), null).exceptionally(Receipt::of);
        rig.runSeconds(0.05);
        CompletableFuture<Receipt> second =
                rig.client.post(lane, 1, Payload.of("trip"), null).exceptionally(Receipt::of);

        assertThat(rig.await(first)).matches(Receipt::acknowledged);
        assertThat(rig.await(second).problem()).isEqualTo(Problem.NUMBER_REUSED);
        assertThat(rig.count(Counter.MESSAGES_PREVIEWED)).isOne();
        assertThat(rig.awaitDiary("a", 1)).containsExactly(tooLargeToPreview);
    }

    @Test
    void whatWentToADeadLeaderReachesItsSuccessorWithoutItsSendersHelp() {
        String host = hostLedApartFromTheHome();
        rig.create("a", host);
        rig.runSeconds(2);
        Runnable mend = rig.drop(frame -> frame instanceof GroupFrame.Leading);
        rig.leaderOf(rig.depotOf(host)).machine().kill();
        rig.runSeconds(0.5);

        // A client with no hint asks by way of the home, and only once.
        AtomicInteger asks = new AtomicInteger();
        rig.drop(frame -> frame instanceof CallFrame.Call call
                && call.request() instanceof AgentRequest.ToAgent
                && asks.incrementAndGet() > 1);
        CompletableFuture<Lane> opened = rig.newClient().openLane("ops/n", "a");
        rig.until(() -> asks.get() > 0);
        rig.runSeconds(0.1);
        assertThat(opened).isNotDone();
        mend.run();

        assertThat(rig.await(opened).sender()).isEqualTo("ops/n");
    }

    @Test
    void anAnswerThatWaitedForANewLeaderShowsTheStateThatWasRead() {
        rig.create("a", hostLedApartFromTheHome());
        rig.send("a", "first");
        rig.awaitDiary("a", 1);
        Runnable mend = rig.drop(frame -> frame instanceof GroupFrame.Leading);
        rig.leaderOf(rig.home()).machine().kill();
        rig.runSeconds(0.5);

        // One look gets through the new home, whose answer the depot sends to the old one.
        AtomicInteger looks = new AtomicInteger();
        rig.drop(frame -> frame instanceof Envelope envelope
                && envelope.body() instanceof Body.Query query
                && query.op() instanceof AgentRequest.Look
                && looks.incrementAndGet() > 1);
        CompletableFuture<AgentState> peeked = rig.newClient().peek("a");
        rig.until(() -> looks.get() > 0);
        rig.runSeconds(0.05);
        rig.send("a", "second");
        rig.runSeconds(0.05);
        assertThat(peeked).isNotDone();
        mend.run();

        assertThat(rig.await(peeked).get(Rig.COUNT)).contains(1);
    }

    private String hostLedApartFromTheHome() {
        return Stream.of("host-1", "host-3", "host-5")
                .filter(host -> !rig.leaderOf(rig.depotOf(host)).equals(rig.leaderOf(rig.home())))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void s11OneTimeAgentsLeaveNoLanesBehind() {
        rig.create("a", "host-1");
        rig.on("once", (turn, _) -> {
            turn.send("a", "hello");
            turn.retire();
        });
        int mostLanes = 0;
        for (int wave = 0; wave < 20; wave++) {
            Rig.numbered("stranger-" + wave + "-", 250).stream()
                    .map(name -> rig.client.create(name, Rig.TYPE, null, "once"))
                    .toList()
                    .forEach(rig::await);
            rig.move("a", wave % 2 == 0 ? "host-3" : "host-1");
            rig.runSeconds(0.5);
            mostLanes = Math.max(mostLanes, rig.inspect("a").lanes());
        }
        assertThat(rig.awaitDiary("a", 5_000)).hasSize(5_000);
        assertThat(mostLanes).isLessThan(2_000);
        rig.until(() -> rig.inspect("a").lanes() == 0 && rig.copies() == 1);
    }

    @Test
    void s11OutsideSendersPastTheCapAreRefusedUntilOneCloses() {
        rig.create("a", "host-1");
        List<Lane> lanes = Rig.numbered("ops/", Limits.OUTSIDE_LANES).stream()
                .map(name -> rig.client.openLane(name, "a"))
                .toList()
                .stream()
                .map(rig::await)
                .toList();
        assertThatThrownBy(() -> rig.await(rig.client.openLane("ops/more", "a")))
                .isInstanceOf(HopmailException.class)
                .hasMessageContaining(String.valueOf(Limits.OUTSIDE_LANES));

        rig.await(rig.client.closeLane(lanes.getFirst()));
        assertThat(rig.await(rig.client.openLane("ops/more", "a")).last()).isZero();
    }

    @Test
    void s12ASenderThatNeverHeardItsAnswerIsRememberedPastEveryTimeout() {
        rig.create("s", "host-1");
        rig.create("a", "host-3");
        rig.on("go", (turn, _) -> turn.send("a", "trip"));
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Response.class));
        rig.send("s", "go");
        rig.runSeconds(5);
        rig.move("a", "host-5");
        rig.runSeconds(25);
        assertThat(rig.inspect("s").outbox()).isEqualTo(1);

        mend.run();
        rig.until(() -> rig.inspect("s").outbox() == 0);
        assertThat(rig.diary("a")).containsExactly("trip");
    }

    @Test
    void s12ANumberThatHasLeftTheWindowIsCalledTooOld() {
        rig.create("a", "host-1");
        Lane lane = rig.await(rig.client.openLane("ops/n", "a"));
        int count = 2 * Limits.LANE_WINDOW;
        for (int number = 1; number <= count; number++) {
            rig.await(rig.client.post(lane, number, Payload.of("m" + number), null));
        }
        assertThat(rig.await(rig.client.post(lane, 1, Payload.of("m1"), null).exceptionally(Receipt::of))
                        .problem())
                .isEqualTo(Problem.TOO_OLD);
        assertThat(rig.awaitDiary("a", count)).hasSize(count);
    }

    @Test
    void aLargeMessageIsNotRepeatedWhileItCouldStillBeCrossingASlowLink() {
        rig.create("a", "host-1");
        rig.await(rig.client.pause("a"));
        Lane lane = rig.await(rig.client.openLane("ops/n", "a"));
        AtomicInteger copies = new AtomicInteger();
        // Losing them stands in for a link that takes its time.
        Runnable mend = rig.drop(frame -> frame instanceof CallFrame.Call call
                && call.request() instanceof AgentRequest.ToAgent request
                && request.op() instanceof AgentRequest.Post
                && copies.incrementAndGet() > 0);

        var receipt = rig.client
                .post(lane, 1, Payload.of(new byte[Limits.MESSAGE_BYTES]), null)
                .exceptionally(Receipt::of);
        rig.runSeconds(4);

        assertThat(copies).hasValue(1);
        mend.run();
        assertThat(rig.await(receipt).status()).isEqualTo(Receipt.Status.SAVED);
    }

    @Test
    void aLateRepeatOfAnOpeningFencesNoLaterOne() {
        rig.create("a", "host-1");
        List<Request> openings = recordOpenings();
        rig.await(rig.client.openLane("ops/n", "a"));
        rig.await(rig.client.openLane("ops/n", "a"));
        Lane lane = rig.await(rig.client.openLane("ops/n", "a"));

        repeat(openings);

        assertThat(rig.await(rig.client.post(lane, 1, Payload.of("trip"), null).exceptionally(Receipt::of))
                        .status())
                .isEqualTo(Receipt.Status.SAVED);
    }

    @Test
    void aLateRepeatOfItsFirstOpeningDoesNotFenceASenderThatHasReopened() {
        rig.create("a", "host-1");
        List<Request> openings = recordOpenings();
        rig.send("a", "first");
        Runnable mend = rig.drop(frame -> frame instanceof CallFrame.Call);
        assertThat(rig.await(rig.sender.send("a", "lost")).status()).isEqualTo(Receipt.Status.UNKNOWN);
        mend.run();
        rig.send("a", "second");

        repeat(openings);

        rig.send("a", "third");
        assertThat(rig.awaitDiary("a", 3)).containsExactly("first", "second", "third");
    }

    private List<Request> recordOpenings() {
        List<Request> openings = new ArrayList<>();
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof CallFrame.Call call
                    && call.request() instanceof AgentRequest.ToAgent request
                    && request.op() instanceof AgentRequest.Open) {
                openings.add(request);
            }
            return true;
        });
        return openings;
    }

    private void repeat(List<Request> requests) {
        assertThat(requests).hasSizeGreaterThan(1);
        for (Request request : List.copyOf(requests)) {
            rig.await(rig.client.call(rig.home(), request).handle((_, _) -> true));
        }
    }

    @Test
    void aDeposedLeaderGivesNeitherAnOldStateNorAnUnknownName() {
        rig.create("a", "host-1");
        ClientNode reader = rig.newClient();
        SimMachine readersMachine = rig.cluster.clientMachines().getLast();
        rig.await(reader.peek("a"));
        assertThat(fromDeposedLeader(
                                rig.depotOf("host-1"),
                                readersMachine,
                                () -> rig.await(rig.sender.ask("a", "new")),
                                () -> reader.peek("a"))
                        .get(Rig.COUNT))
                .contains(1);

        assertThatThrownBy(() -> rig.await(reader.locate("b"))).hasMessageContaining("no agent is named b");
        assertThat(fromDeposedLeader(
                                rig.home(),
                                readersMachine,
                                () -> rig.await(rig.client.create("b", Rig.TYPE, "host-3", null)),
                                () -> reader.locate("b"))
                        .host())
                .isEqualTo("host-3");
    }

    /** The group's leader sleeps through a change, and wakes where only the reader can reach it. */
    private <T> T fromDeposedLeader(
            int group, SimMachine reader, Runnable change, Supplier<CompletableFuture<T>> read) {
        SimMachine leader = rig.leaderOf(group).machine();
        List<SimMachine> others = new ArrayList<>(rig.cluster.machines());
        others.removeAll(List.of(leader, reader));
        Runnable mend = rig.network.partition(List.of(leader, reader), others, true);
        long wakes = rig.world.now() + 10 * World.SECOND;
        leader.process().pause(10 * World.SECOND);
        change.run();
        rig.world.runFor(wakes - rig.world.now());
        CompletableFuture<T> answer = read.get();
        rig.runSeconds(3);
        mend.run();
        rig.runSeconds(10);
        return rig.await(answer);
    }

    @Test
    void mailThatWaitsForANameDoesNotHoldBackItsCreation() {
        rig.create("s", "host-1");
        List<String> mail = Rig.numbered("m", 600);
        rig.on("write", (turn, _) -> mail.forEach(text -> turn.send("late", text)));
        rig.on("create", (turn, _) -> turn.create("late", Rig.TYPE, "host-3", "born"));
        rig.send("s", "write");
        rig.until(() -> rig.alerts().contains("unknown-receiver s"));
        rig.send("s", "create");

        rig.until(() -> rig.inspect("s").outbox() == 0);
        List<String> diary = rig.awaitDiary("late", 601);
        assertThat(diary.subList(0, 600)).isEqualTo(mail);
        assertThat(diary).hasSize(601).endsWith("born");
    }

    /** The refusal may be on its way to the sender, who will take it to mean that the message never arrives. */
    @Test
    void aCreationThatWasRefusedStaysRefusedWhenItsCauseHasGone() {
        rig.create("s", "host-1");
        rig.on("create", (turn, _) -> turn.create("late", Rig.TYPE, "host-7", "born"));
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Response.class));
        rig.send("s", "create");
        rig.runSeconds(1);
        ClusterMap.Host added = new ClusterMap.Host("host-7", "region-0", "host-7", 0, false);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(added), false)));
        rig.runSeconds(5);
        mend.run();

        rig.until(() -> rig.inspect("s").outbox() == 0);
        assertThat(rig.copies()).isEqualTo(1);
        rig.send("s", "create");
        rig.until(() -> rig.copies() == 2);
        assertThat(rig.awaitDiary("late", 1)).containsExactly("born");
    }

    @Test
    void s14ATimerThatFallsDueOnADeadHostFiresLateAndOnce() {
        rig.create("a", "host-1");
        rig.on("go", (turn, _) -> {
            turn.setTimer("check", Duration.ofSeconds(10));
            turn.hop("host-3");
        });
        rig.send("a", "go");
        rig.runSeconds(9.5);
        assertThat(rig.diary("a")).containsExactly("go");
        rig.machine("host-3").cutPower();

        assertThat(rig.awaitDiary("a", 2)).containsExactly("go", "timer check");
        rig.cluster.restart(rig.machine("host-3"));
        assertThat(rig.awaitDiary("a", 2)).hasSize(2);
    }

    @Test
    void s15ACancelledTimerStaysCancelled() {
        rig.create("a", "host-1");
        rig.on("set", (turn, _) -> {
            turn.setTimer("check", Duration.ofSeconds(5));
            turn.hop("host-3");
        });
        rig.on("cancel", (turn, _) -> turn.cancelTimer("check"));
        rig.send("a", "set");
        rig.send("a", "cancel");
        rig.await(rig.client.read("a"));
        for (String host : List.of("host-1", "host-3")) {
            rig.machine(host).kill();
            rig.cluster.restart(rig.machine(host));
        }
        rig.move("a", "host-1");
        rig.runSeconds(15);
        assertThat(rig.diary("a")).containsExactly("set", "cancel");
    }

    @Test
    void s24ClocksThatJumpAndAFrozenHostRepeatNothing() {
        rig.create("s", "host-5");
        rig.create("a", "host-1");
        rig.on("go", (turn, _) -> turn.send("a", "mail"));
        rig.on("set", (turn, _) -> turn.setTimer("check", Duration.ofMinutes(30)));
        rig.send("a", "set");
        rig.awaitDiary("a", 1);
        for (long hours : new long[] {1, -1, 1}) {
            rig.machine("host-1").skewClock(hours * 3_600_000_000L);
            rig.leaderOf(rig.depotOf("host-5")).machine().skewClock(-hours * 3_600_000_000L);
            rig.send("s", "go");
            rig.runSeconds(3);
        }
        assertThat(rig.alerts()).contains("clock-skew host-1");
        assertThat(rig.diary("a")).doesNotContain("timer check");
        for (long hours : new long[] {1, -1, 1}) {
            rig.cluster.machines().forEach(machine -> machine.skewClock(hours * 3_600_000_000L));
            rig.runSeconds(3);
        }

        rig.move("a", "host-3");
        rig.machine("host-3").process().pause(10 * World.SECOND);
        rig.send("s", "go");
        rig.runSeconds(12);
        assertThat(rig.diary("a")).containsExactlyInAnyOrder("set", "timer check", "mail", "mail", "mail", "mail");
        assertThat(rig.copies()).as("one each of s and a").isEqualTo(2);
    }
}
