package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.WaitsEndTest.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.core.call.Counter;
import dev.hopmail.sim.cluster.SimServer;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The disk has room and the heap has not. What cannot spill must wait, and what would free the heap must not. */
class ShortHeapTest {
    private static final long BUDGET = 8 << 20;
    private static final int BURST = 200;
    private static final int ORDERS = 80 * BURST;
    private static final int BYTES = 1_000;

    private final Rig rig = Rig.forBacklogs();

    @BeforeEach
    void shrinkHeaps() {
        WaitsEndTest.limitMemory(rig, BUDGET);
    }

    /** A relay has twice the budget in its mailbox, and passes each message on to another name. */
    private void scatterBacklog(BiConsumer<Turn, String> passOn) {
        rig.create("relay", "host-1");
        rig.create("office", "host-5");
        rig.on("burst", (turn, _) -> Rig.numbered("", BURST).forEach(_ -> turn.send("relay", padded("order", BYTES))));
        rig.on("order", (turn, _) -> {
            Rig.forgetLastLine(turn);
            passOn.accept(turn, "meter-" + turn.get(Rig.COUNT, 0));
        });
        rig.on("job", (turn, _) -> Rig.forgetLastLine(turn));
        rig.await(rig.client.pause("relay"));
        for (int sent = 0; sent < ORDERS; sent += BURST) {
            rig.await(rig.sender.ask("office", "burst"));
            rig.until(() -> rig.inspect("office").outbox() == 0);
        }
        rig.await(rig.client.resume("relay"));
        rig.runSeconds(10);
        assertThat(rig.cluster.servers().stream().map(MemoryLimitsTest::heldBy)).allMatch(held -> held < BUDGET);
        assertThat(rig.inspect("relay").problem()).contains("its turns wait for servers' memory");
    }

    @Test
    void aBacklogThatIsPassedOnToMissingNamesStaysOnDiskUntilThereIsRoom() {
        scatterBacklog((turn, name) -> turn.send(name, padded("job", BYTES)));

        WaitsEndTest.limitMemory(rig, 8 * BUDGET);
        rig.until(() -> rig.inspect("relay").mailbox() == 0);
        assertThat(rig.inspect("relay").outbox()).isEqualTo(ORDERS);
    }

    @Test
    void aBacklogThatCreatesAnAgentForEachMessageStaysOnDisk() {
        scatterBacklog((turn, name) -> turn.create(name, Rig.TYPE, "host-3", padded("job", BYTES)));
    }

    /** Each is sent three jobs, which leave its mailbox too short to spill. */
    @Test
    void aBacklogThatIsPassedOnToPausedNeighboursStaysOnDiskUntilTheyRun() {
        rig.cluster.servers().forEach(SimServer::useRealSpillSizes);
        shrinkHeaps();
        List<String> meters = Rig.numbered("idle-", 2_500);
        meters.stream()
                .map(meter -> rig.client.create(meter, Rig.TYPE, "host-2", null))
                .toList()
                .forEach(rig::await);
        meters.forEach(meter -> rig.await(rig.client.pause(meter)));
        scatterBacklog((turn, _) -> {
            int order = turn.get(Rig.COUNT, 0);
            if (order <= 3 * meters.size()) {
                turn.send(meters.get(order % meters.size()), padded("job", BYTES));
            }
        });

        meters.forEach(meter -> rig.await(rig.client.resume(meter)));
        rig.until(() -> rig.inspect("relay").mailbox() == 0);
        rig.runSeconds(1);
        assertThat(meters.stream().mapToInt(rig::handled).sum()).isEqualTo(3 * meters.size());
    }

    @Test
    void onePausedNeighbourDoesNotHoldUpARelayThoughOthersHaveFilledTheHeap() {
        rig.create("relay", "host-1");
        rig.create("idle", "host-2");
        rig.await(rig.client.pause("idle"));
        rig.on("order", (turn, _) -> {
            Rig.forgetLastLine(turn);
            turn.set(Rig.COUNT, 0);
            turn.send("idle", "job");
        });
        rig.await(rig.sender.ask("relay", "order"));
        rig.await(rig.client.pause("relay"));
        Rig.numbered("", 199).forEach(_ -> rig.await(rig.sender.send("relay", padded("order", BYTES))));
        holdCollector(Duration.ofHours(1));
        rig.cluster.servers().forEach(SimServer::useRealSpillSizes);
        WaitsEndTest.limitMemory(rig, BUDGET / 8 * 5);

        rig.await(rig.client.resume("relay"));

        rig.until(() -> rig.inspect("idle").mailbox() == 200);
        assertThat(MemoryLimitsTest.heldBy(rig.cluster.servers().getFirst())).isGreaterThan(BUDGET / 8 * 5);
    }

    @Test
    void anAgentThatFreesTheHeapMayTellPausedNeighbours() {
        rig.cluster.servers().forEach(SimServer::useRealSpillSizes);
        WaitsEndTest.limitMemory(rig, 8 * BUDGET);
        List<String> watchers = Rig.numbered("watcher-", 70);
        watchers.forEach(watcher -> rig.create(watcher, "host-2"));
        watchers.forEach(watcher -> rig.await(rig.client.pause(watcher)));
        rig.create("hog", "host-1");
        List<String> pages = Rig.numbered("page ", 81);
        for (String page : pages) {
            rig.on("fill " + page, (turn, _) -> turn.set(StateKey.bytes(page), new byte[100_000]));
            rig.on("free " + page, (turn, _) -> {
                turn.remove(StateKey.bytes(page));
                watchers.forEach(watcher -> turn.send(watcher, "freed"));
            });
            rig.await(rig.sender.ask("hog", "fill " + page));
        }
        rig.await(rig.client.pause("hog"));
        pages.subList(0, 8).forEach(page -> rig.await(rig.sender.send("hog", padded("free " + page, 80_000))));
        shrinkHeaps();

        rig.await(rig.client.resume("hog"));
        rig.runSeconds(10);

        assertThat(rig.inspect("hog").mailbox())
                .as(rig.inspect("hog").problem())
                .isZero();
    }

    private void holdCollector(Duration untilTimer) {
        rig.create("collector", "host-1");
        rig.on("begin", (turn, _) -> turn.setTimer("flush", untilTimer));
        rig.on("sample", (turn, _) -> turn.set(StateKey.bytes("page " + turn.get(Rig.COUNT, 0)), new byte[500_000]));
        rig.send("collector", "begin");
        for (int i = 0; i < 16; i++) {
            rig.send("collector", "sample");
        }
        rig.runSeconds(10);
    }

    @Test
    void aTimerThatFreesItsAgentsStateFiresWhileAMessageWaitsForThatRoom() {
        rig.on(
                "timer flush",
                (turn, _) -> Rig.numbered("page ", 20).forEach(page -> turn.remove(StateKey.bytes(page))));
        holdCollector(Duration.ofSeconds(20));
        assertThat(rig.alerts()).contains("memory-held collector");

        rig.until(() -> rig.inspect("collector").mailbox() == 0);
        assertThat(rig.awaitDiary("collector", 18)).hasSize(18);
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void aQuickTimerDoesNotHaveAHeldAgentLoadedAgainAndAgain() {
        rig.on("timer flush", (turn, _) -> turn.setTimer("flush", Duration.ofMillis(100)));
        holdCollector(Duration.ZERO);
        long loads = rig.count(Counter.AGENTS_LOADED);

        rig.runSeconds(60);

        assertThat(rig.count(Counter.AGENTS_LOADED) - loads).isLessThanOrEqualTo(12);
    }
}
