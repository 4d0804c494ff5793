package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.WaitsEndTest.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.Counter;
import dev.hopmail.sim.cluster.SimServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One follower has a small disk. Those who would fill it wait, the others carry on, and all go on once there is room. */
class DiskQuotaTest {
    private static final long QUOTA = 48 << 20;
    private static final int BYTES = 50_000;

    private final Rig rig = Rig.forBacklogs();
    private final AtomicBoolean producing = new AtomicBoolean(true);
    private SimServer small;
    private long most;

    @BeforeEach
    void shrinkOneDisk() {
        WaitsEndTest.limitMemory(rig, 32 << 20);
        SimServer leader = rig.leaderOf(rig.depotOf("host-1"));
        small = rig.cluster.servers().stream()
                .filter(server -> server != leader)
                .findFirst()
                .orElseThrow();
        small.quota(QUOTA);
        rig.network.tap((_, _, _, _) -> {
            most = Math.max(most, small.spill().usedBytes());
            return true;
        });
        rig.create("bystander", "host-2");
        rig.create("peer", "host-4");
        rig.on("ping", (turn, _) -> turn.setTimer("ping", Duration.ZERO));
        rig.on("timer ping", (turn, _) -> turn.send("peer", padded("pong", BYTES)));
    }

    /** Also that waiting costs nothing. */
    private void expectShortageThatSparesOthers() {
        assertThat(rig.alerts()).anyMatch(alert -> alert.startsWith("disk-quota"));
        long loads = rig.count(Counter.AGENTS_LOADED);
        rig.send("bystander", "ping");
        assertThat(rig.awaitDiary("peer", 1)).containsExactly("pong");
        assertThat(rig.count(Counter.AGENTS_LOADED)).isEqualTo(loads);
        assertThat(most).isBetween(QUOTA / 2, QUOTA);
    }

    private void pumpTo(String receiver, String text) {
        Rig.Reaction tick = (turn, _) -> {
            turn.send(receiver, padded(text, BYTES));
            if (producing.get()) {
                turn.setTimer("tick", Duration.ofMillis(10));
            }
        };
        rig.on("start", tick);
        rig.on("timer tick", tick);
        rig.create("pump", "host-1");
        rig.send("pump", "start");
    }

    @ParameterizedTest
    @CsvSource({"sink, host-2", "sink, host-3", "relay, host-3", "relay, host-6"})
    void aTimerThatWritesToAPausedAgentWaitsAndGoesOnByItself(String first, String sinksHost) {
        rig.create("sink", sinksHost);
        rig.create("relay", "host-5");
        rig.await(rig.client.pause("sink"));
        rig.on("for relay", (turn, _) -> turn.send("sink", padded("for sink", BYTES)));
        pumpTo(first, "for " + first);
        rig.runSeconds(20);
        expectShortageThatSparesOthers();
        Receipt receipt = rig.await(rig.sender.send("sink", "from outside"));
        assertThat(receipt.problem()).isEqualTo(Problem.OVERLOADED);
        assertThat(receipt.detail()).contains(small.machine().name() + " is short of disk");

        int before = rig.handled("pump");
        rig.await(rig.client.resume("sink"));
        rig.until(() -> rig.handled("pump") > before + 100);
        producing.set(false);
        rig.until(() -> rig.inspect("pump").timers() == 0);
        assertThat(rig.awaitDiary("sink", rig.handled("pump"))).hasSize(rig.handled("pump"));
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void aServerThatIsDownHasDiskForAllThatWasAccepted() {
        rig.create("sink", "host-3");
        rig.await(rig.client.pause("sink"));
        rig.runSeconds(3);
        small.machine().kill();
        pumpTo("sink", "for sink");
        rig.runSeconds(20);
        assertThat((long) rig.inspect("sink").mailbox() * BYTES).isBetween(QUOTA / 2, QUOTA);
    }

    /** Two agents answer each message with three. */
    private void multiplyUntilHeld(String secondsHost) {
        for (int i = 0; i < 2; i++) {
            String next = "ring-" + (1 - i);
            rig.create("ring-" + i, i == 0 ? "host-1" : secondsHost);
            rig.on("ring-" + i, (turn, _) -> {
                for (int copy = 0; copy < 3 && producing.get(); copy++) {
                    turn.send(next, padded(next, BYTES));
                }
            });
        }
        rig.send("ring-0", "ring-0");
        rig.runSeconds(30);
        assertThat(rig.alerts()).contains("memory-held ring-0", "memory-held ring-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"host-2", "host-3"})
    void aCascadeStopsWithinTheQuotaAndKeepsAllItsMailForNewCode(String secondsHost) {
        multiplyUntilHeld(secondsHost);
        expectShortageThatSparesOthers();
        int sentByFirst = 3 * rig.handled("ring-0");
        int sentBySecond = 3 * rig.handled("ring-1");
        producing.set(false);
        // As a deploy would, this makes their turns run again.
        for (String agent : List.of("ring-0", "ring-1")) {
            rig.await(rig.client.pause(agent));
            rig.await(rig.client.resume(agent));
        }
        assertThat(rig.awaitDiary("ring-0", 1 + sentBySecond)).hasSize(1 + sentBySecond);
        assertThat(rig.awaitDiary("ring-1", sentByFirst)).hasSize(sentByFirst);
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void droppingItsMailEndsACascade() {
        multiplyUntilHeld("host-3");
        List<String> ring = List.of("ring-0", "ring-1");

        ring.forEach(agent -> rig.await(rig.client.pause(agent)));
        ring.forEach(agent -> rig.await(rig.client.recall(agent, null, true)));
        ring.forEach(agent -> rig.await(rig.client.purge(agent)));
        ring.forEach(agent -> rig.await(rig.client.resume(agent)));

        rig.until(() -> rig.alerts().isEmpty());
        ring.forEach(agent -> rig.await(rig.sender.ask(agent, "hello")));
    }

    private void reportToARetiredArchive() {
        rig.create("reporter", "host-1");
        rig.create("archive", "host-3");
        rig.await(rig.client.retire("archive"));
        rig.on("begin", (turn, _) -> Rig.numbered("", 2_000).forEach(_ -> turn.send("reporter", "order")));
        rig.on("order", (turn, _) -> turn.send("archive", padded("report", BYTES)));

        rig.send("reporter", "begin");
    }

    @Test
    void mailThatComesBackCountsAgainstItsSender() {
        rig.on("returned report", (turn, _) -> turn.send("archive", padded("report", 2 * BYTES)));
        reportToARetiredArchive();
        // Compaction frees room for a few more turns, and each is followed by a try of the other mail.
        for (int handled = -1; handled != rig.handled("reporter") && most <= QUOTA; rig.runSeconds(30)) {
            handled = rig.handled("reporter");
        }

        assertThat(rig.alerts()).contains("memory-held reporter");
        expectShortageThatSparesOthers();
    }

    @Test
    void aSenderThatDropsWhatComesBackFinishesWithinTheQuota() {
        reportToARetiredArchive();
        rig.runSeconds(60);
        rig.until(() -> rig.handled("reporter") == 4_001);

        assertThat(most).isBetween(QUOTA / 2, QUOTA);
    }

    @Test
    void aCascadeGoesOnByItselfWhenTheDiskHasGrown() {
        multiplyUntilHeld("host-3");
        int before = rig.handled("ring-0") + rig.handled("ring-1");
        small.quota(2 * QUOTA);
        rig.runSeconds(30);
        assertThat(rig.handled("ring-0") + rig.handled("ring-1")).isGreaterThan(before * 3 / 2);
        assertThat(most).isLessThan(2 * QUOTA);
    }
}
