package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A receiver that is too slow slows its senders where their work enters. One that is absent slows nobody. */
class BackpressureTest {
    private static final int BURST = 150;
    private static final int CAP = Limits.MAILBOX_MESSAGES;

    private final Rig rig = Rig.forBacklogs();
    private final AtomicBoolean pumping = new AtomicBoolean(true);
    /** What the sink takes for a burst. */
    private long handlerMillis;

    @BeforeEach
    void createAgents() {
        List.of("host-3", "host-6").forEach(host -> rig.cluster.host(host).allowBlocking(true));
        rig.create("pump", "host-1");
        rig.create("sink", "host-3");
        rig.on("reading", (turn, _) -> {
            Rig.forgetLastLine(turn);
            if (handlerMillis > 0 && turn.get(Rig.COUNT, 0) % BURST == 0) {
                Fiber.sleep(handlerMillis * World.MILLI);
            }
        });
        rig.on("from outside", (turn, _) -> turn.set(Rig.COUNT, turn.get(Rig.COUNT, 0) - 1));
    }

    /** Twenty bursts a second. */
    private void pump(String receiver, String text) {
        Rig.Reaction tick = (turn, _) -> {
            for (int i = 0; i < BURST; i++) {
                turn.send(receiver, text);
            }
            if (pumping.get()) {
                turn.setTimer("tick", Duration.ofMillis(50));
            }
        };
        rig.on("start", tick);
        rig.on("timer tick", tick);
        rig.send("pump", "start");
    }

    private int ticksIn(int seconds) {
        int before = rig.handled("pump");
        rig.runSeconds(seconds);
        return rig.handled("pump") - before;
    }

    private void expectAllHandled() {
        pumping.set(false);
        handlerMillis = 0;
        rig.until(() -> rig.inspect("pump").timers() == 0);
        int sent = BURST * rig.handled("pump");
        rig.until(() -> rig.handled("sink") == sent);
        rig.until(() -> rig.alerts().isEmpty());
    }

    /** Gives what brings it back. */
    private Runnable sendTheSinkAway(boolean parked) {
        rig.on("stay", (turn, _) -> {
            turn.stay();
            turn.set(Rig.COUNT, 0);
        });
        rig.await(rig.sender.ask("sink", "stay"));
        if (parked) {
            rig.machine("host-3").kill();
            return () -> rig.cluster.restart(rig.machine("host-3"));
        }
        rig.await(rig.client.pause("sink"));
        return () -> rig.await(rig.client.resume("sink"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mailForAnAbsentAgentGathersInItsMailboxAndSlowsNobodyEvenWhileItDrains(boolean parked) {
        Runnable bringBack = sendTheSinkAway(parked);
        pump("sink", "reading");
        assertThat(ticksIn(20)).isGreaterThan(380);
        assertThat(rig.inspect("pump").outbox()).isLessThan(5 * BURST);
        rig.send("sink", "from outside");
        assertThat(rig.alerts()).contains("backlog sink");

        handlerMillis = 25;
        bringBack.run();
        assertThat(ticksIn(8)).isGreaterThan(150);
        assertThat(rig.inspect("sink").mailbox()).isGreaterThan(CAP);
        rig.send("sink", "from outside");
        assertThat(rig.count(Counter.MESSAGES_REFUSED)).isZero();
        expectAllHandled();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDepotThatIsAwayHoldsNoTimers(boolean wasFull) {
        handlerMillis = wasFull ? 1_000 : 0;
        pump("sink", "reading");
        rig.runSeconds(wasFull ? 10 : 1);
        rig.onDisksOf(rig.depotOf("host-3"), disk -> disk.fail("input/output error"));
        rig.runSeconds(12);
        assertThat(ticksIn(10)).isGreaterThan(190);
        assertThat(rig.inspect("pump").outbox()).isGreaterThan(CAP);
        rig.onDisksOf(rig.depotOf("host-3"), disk -> disk.fail(""));
        expectAllHandled();
    }

    @Test
    void aDepotThatWentAwayBeforeAnyMailHoldsNoTimersThoughTheSenderChangesDistrict() {
        rig.onDisksOf(rig.depotOf("host-3"), disk -> disk.fail("input/output error"));
        var _ = rig.sender.send("sink", "from outside");
        rig.runSeconds(5);
        pump("sink", "reading");
        rig.runSeconds(5);
        assertThat(ticksIn(3)).isGreaterThan(55);
        rig.move("pump", "host-5");
        rig.runSeconds(5);
        assertThat(ticksIn(3)).isGreaterThan(55);
        rig.onDisksOf(rig.depotOf("host-3"), disk -> disk.fail(""));
        expectAllHandled();
    }

    @Test
    void aSlowReceiverSlowsItsSenderHoweverOftenItHops() {
        handlerMillis = 200;
        pump("sink", "reading");
        for (int i = 0; i < 6; i++) {
            rig.runSeconds(8);
            rig.move("sink", i % 2 == 0 ? "host-6" : "host-3");
        }
        assertThat(BURST * rig.handled("pump") - rig.handled("sink")).isLessThan(CAP * 3 / 2);
        expectAllHandled();
    }

    @Test
    void aBacklogDrainsThoughItsReceiverStaysOverloaded() {
        rig.await(rig.client.pause("sink"));
        pump("sink", "reading");
        rig.runSeconds(8);
        handlerMillis = 80;
        rig.await(rig.client.resume("sink"));
        rig.runSeconds(55);
        assertThat(rig.inspect("sink").mailbox()).isLessThan(CAP + CAP / 8);
    }

    private void relay(String event, String receiver, String text) {
        rig.on(event, (turn, _) -> {
            Rig.forgetLastLine(turn);
            turn.send(receiver, text);
        });
    }

    private void createRelays() {
        handlerMillis = 1_000;
        rig.create("first", "host-2");
        rig.create("second", "host-5");
        relay("for first", "second", "for second");
        relay("for second", "sink", "reading");
    }

    @Test
    void aSlowReceiverHoldsTheTimerThatFeedsItThroughOthers() {
        createRelays();
        pump("first", "for first");
        rig.runSeconds(40);
        assertThat(BURST * rig.handled("pump") - rig.handled("sink")).isBetween(CAP, CAP * 5 / 2);
        rig.await(rig.sender.ask("first", "still answers"));
        rig.await(rig.sender.ask("second", "still answers"));
        expectAllHandled();
    }

    @Test
    void aSlowReceiverRefusesTheOutsideSenderThatFeedsItThroughOthersAndNoOther() {
        createRelays();
        rig.on("burst", (turn, _) -> Rig.numbered("", BURST).forEach(_ -> turn.send("second", "for second")));
        int saved = 0;
        Receipt receipt = rig.await(rig.sender.send("first", "burst"));
        while (receipt.acknowledged()) {
            saved += BURST;
            assertThat(saved).isLessThan(CAP * 5 / 2);
            rig.runSeconds(0.02);
            receipt = rig.await(rig.sender.send("first", "burst"));
        }
        assertThat(receipt.problem()).isEqualTo(Problem.OVERLOADED);
        assertThat(receipt.detail()).contains("too slow");
        rig.await(rig.client.sender("ops/other").ask("first", "hello"));
        handlerMillis = 0;
        int all = saved;
        rig.until(() -> rig.handled("sink") == all);
        rig.runSeconds(1);
        rig.send("first", "burst");
    }

    @Test
    void wordOfASlowReceiverDoesNotGoRoundACycleForEver() {
        createRelays();
        rig.on("for second", (turn, _) -> {
            turn.send("sink", "reading");
            Rig.forgetLastLine(turn);
            if (turn.get(Rig.COUNT, 0) % 10 == 0) {
                turn.send("first", "echo");
            }
        });
        relay("echo", "second", "last");
        pump("first", "for first");
        rig.runSeconds(20);
        assertThat(ticksIn(2)).isZero();
        handlerMillis = 0;
        rig.runSeconds(10);
        assertThat(ticksIn(2)).isGreaterThan(35);
        expectAllHandled();
    }

    /** The hosts take a second to resume their sessions with the new leader. The old one then returns, and leads again. */
    private void replaceTheLeaderOfTheSink() {
        int depot = rig.depotOf("host-3");
        Runnable resume = rig.network.hold(HostFrame.Offer.class::isInstance);
        SimMachine old = rig.leaderOf(depot).machine();
        old.kill();
        var _ = rig.leaderOf(depot);
        rig.runSeconds(1);
        resume.run();
        rig.cluster.restart(old);
        rig.until(() -> rig.cluster
                .leadingServer(depot)
                .filter(server -> server.machine().equals(old))
                .isPresent());
        rig.runSeconds(8);
    }

    private Runnable fillTheSink() {
        Runnable unblock = rig.block("sink");
        pump("sink", "reading");
        rig.runSeconds(10);
        assertThat(rig.inspect("sink").mailbox()).isBetween(CAP, CAP + 4 * BURST);
        return unblock;
    }

    @Test
    void anElectionGivesAStuckAgentNoMoreRoom() {
        Runnable unblock = fillTheSink();
        replaceTheLeaderOfTheSink();
        replaceTheLeaderOfTheSink();
        assertThat(rig.inspect("sink").mailbox()).isBetween(CAP, CAP + 4 * BURST);
        unblock.run();
        expectAllHandled();
    }

    @Test
    void anAbsenceExcusesOnlyWhatGatheredDuringIt() {
        Runnable unblock = rig.block("sink");
        rig.on("fill", (turn, _) -> Rig.numbered("", CAP).forEach(_ -> turn.send("sink", "reading")));
        rig.send("pump", "fill");
        rig.until(() -> rig.inspect("sink").mailbox() >= CAP);
        rig.await(rig.client.pause("sink"));
        rig.send("sink", "from outside");
        rig.await(rig.client.resume("sink"));
        assertThat(rig.await(rig.sender.send("sink", "from outside")).problem()).isEqualTo(Problem.OVERLOADED);
        unblock.run();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anElectionDuringAnAbsenceSlowsNobody(boolean parked) {
        Runnable bringBack = sendTheSinkAway(parked);
        pump("sink", "reading");
        rig.runSeconds(8);
        replaceTheLeaderOfTheSink();
        handlerMillis = 1_000;
        bringBack.run();
        assertThat(ticksIn(5)).isGreaterThan(90);
        assertThat(rig.count(Counter.MESSAGES_REFUSED)).isZero();
        expectAllHandled();
    }

    @Test
    void norDoesOneWhileItsBacklogDrains() {
        Runnable bringBack = sendTheSinkAway(false);
        pump("sink", "reading");
        rig.runSeconds(25);
        handlerMillis = 25;
        bringBack.run();
        rig.runSeconds(1);
        rig.leaderOf(rig.depotOf("host-3")).machine().kill();
        rig.runSeconds(2);
        assertThat(ticksIn(5)).isGreaterThan(90);
        assertThat(rig.inspect("sink").mailbox()).isGreaterThan(CAP);
        rig.send("sink", "from outside");
        expectAllHandled();
    }
}
