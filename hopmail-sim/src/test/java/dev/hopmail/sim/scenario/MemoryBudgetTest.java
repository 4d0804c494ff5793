package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.node.Frame;
import dev.hopmail.sim.cluster.SimServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server has little memory, and is a follower in most groups. Whatever agents do, it never holds more than its budget. */
class MemoryBudgetTest {
    private static final int BUDGET = 8 << 20;
    private static final String LARGE = "x".repeat(50_000);

    private final Rig rig = new Rig();
    private SimServer small;
    private long most;

    @BeforeEach
    void shrinkOneServer() {
        SimServer leader = rig.leaderOf(rig.depotOf("host-1"));
        small = rig.cluster.servers().stream()
                .filter(server -> server != leader)
                .findFirst()
                .orElseThrow();
        rig.cluster.servers().forEach(SimServer::withoutSpill);
        small.memory(BUDGET);
        restartSmall();
        rig.create("bystander", "host-2");
        rig.create("peer", "host-4");
        rig.on("ping", (turn, _) -> turn.send("peer", "pong"));
        rig.network.tap((_, _, _, _) -> {
            most = Math.max(most, held());
            return true;
        });
    }

    private void restartSmall() {
        small.machine().kill();
        rig.cluster.restart(small.machine());
        rig.runSeconds(4);
    }

    private long held() {
        return small.members().values().stream()
                .mapToLong(running -> running.service().footprint())
                .sum();
    }

    private List<String> details(String kind) {
        return rig.depots().stream()
                .flatMap(depot -> depot.alerts().stream())
                .filter(alert -> alert.kind().equals(kind))
                .map(DepotStatus.Alert::detail)
                .toList();
    }

    /** Also that waiting costs nothing. */
    private void expectShortageThatSparesOthers() {
        rig.runSeconds(2);
        long loads = rig.count(Counter.AGENTS_LOADED);
        long refusals = rig.count(Counter.MESSAGES_REFUSED);
        int pongs = rig.diary("peer").size();
        rig.send("bystander", "ping");
        assertThat(rig.awaitDiary("peer", pongs + 1)).hasSize(pongs + 1);
        assertThat(rig.count(Counter.AGENTS_LOADED)).isEqualTo(loads);
        assertThat(rig.count(Counter.MESSAGES_REFUSED)).isEqualTo(refusals);
        assertThat(most).isBetween(BUDGET / 2L, (long) BUDGET);
    }

    private int fillMailbox(String agent) {
        rig.create(agent, "host-1");
        rig.await(rig.client.pause(agent));
        for (int saved = 0; saved < 2 * BUDGET / LARGE.length(); saved++) {
            Receipt receipt = rig.await(rig.sender.send(agent, LARGE));
            if (!receipt.acknowledged()) {
                assertThat(receipt.problem()).isEqualTo(Problem.OVERLOADED);
                assertThat(receipt.detail()).contains(small.machine().name() + " is short of memory");
                return saved;
            }
        }
        throw new AssertionError("twice the budget was accepted");
    }

    @Test
    void outsideMailAndNewAgentsAreRefusedUntilAMailboxIsEmptied() {
        fillMailbox("hoarder");
        expectShortageThatSparesOthers();
        assertThat(details("memory")).anyMatch(detail -> detail.matches(".*hoarder has .* mostly its mailbox.*"));
        assertThatThrownBy(() -> rig.await(rig.client.create("new", Rig.TYPE, "host-1", null)))
                .hasMessageContaining("short of memory");

        rig.await(rig.client.purge("hoarder"));
        rig.until(() -> details("memory").isEmpty());
        rig.create("new", "host-1");
        rig.send("hoarder", LARGE);
    }

    @Test
    void creationsThatCannotFitAreRefusedAtOnce() {
        List<Problem> problems = new ArrayList<>();
        for (int round = 0; problems.size() < 500; round++) {
            List<CompletableFuture<Void>> calls = Rig.numbered("idle-" + round + "-", 500).stream()
                    .map(name -> rig.client.create(name, Rig.TYPE, "host-1", null))
                    .toList();
            rig.runSeconds(1);
            assertThat(calls).allMatch(CompletableFuture::isDone);
            calls.stream()
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .forEach(call -> problems.add(((HopmailException) call.exceptionNow()).problem()));
        }
        assertThat(problems).containsOnly(Problem.OVERLOADED);
        assertThat(most).isBetween(BUDGET / 2L, (long) BUDGET);
    }

    @Test
    void aServerThatIsDownCanComeBackWithAllThatWasAccepted() {
        small.machine().kill();
        rig.runSeconds(10);
        int saved = fillMailbox("hoarder");
        rig.cluster.restart(small.machine());

        rig.until(() -> held() > (long) saved * LARGE.length());
        assertThat(most).isLessThan(BUDGET);
    }

    @Test
    void agentsMailAndHopsWaitAndGoOnOnceThereIsRoom() {
        rig.create("writer", "host-3");
        rig.create("traveller", "host-5");
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("load"), new byte[100_000]));
        rig.on("hop", (turn, _) -> turn.hop("host-1"));
        rig.on("write", (turn, _) -> turn.send("hoarder", "late"));
        rig.send("traveller", "grow");
        int saved = fillMailbox("hoarder");
        rig.send("writer", "write");
        rig.send("traveller", "hop");
        expectShortageThatSparesOthers();
        assertThat(rig.inspect("writer").outbox()).isEqualTo(1);
        assertThat(rig.inspect("hoarder").mailbox()).isEqualTo(saved);
        assertThat(rig.hostOf("traveller")).isEqualTo("host-5");

        rig.await(rig.client.purge("hoarder"));
        rig.await(rig.client.resume("hoarder"));
        assertThat(rig.awaitDiary("hoarder", 1)).containsExactly("late");
        rig.until(() -> rig.hostOf("traveller").equals("host-1"));
    }

    @Test
    void workThatFreesRoomIsNeverHeld() {
        int saved = fillMailbox("hoarder");
        rig.on(LARGE, (turn, _) -> turn.remove(StateKey.bytes("line " + (turn.get(Rig.COUNT, 0) - 1))));
        rig.await(rig.client.resume("hoarder"));

        assertThat(rig.await(rig.client.read("hoarder")).get(Rig.COUNT)).contains(saved);
        rig.until(() -> details("memory").isEmpty() && held() < BUDGET / 50);
    }

    @Test
    void anAgentThatWritesToUnknownNamesWaitsUntilItsMailIsRecalled() {
        rig.create("typo", "host-1");
        rig.on("scatter", (turn, _) -> {
            for (String name : Rig.numbered("meter-" + turn.get(Rig.COUNT, 0) + "-", 1_000)) {
                turn.send(name, Payload.EMPTY);
            }
        });
        Stream.generate(() -> rig.sender.send("typo", "scatter"))
                .limit(10)
                .toList()
                .forEach(rig::await);
        expectShortageThatSparesOthers();
        assertThat(rig.inspect("typo").problem()).contains("its turns wait for servers' memory");

        rig.await(rig.client.recall("typo", null, true));
        assertThat(rig.awaitDiary("typo", 10)).hasSize(10);
    }

    /** Where it comes to rest depends on when it starts. Just at the edge, calls for more mail were refused without end. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.013, 0.052})
    void aCascadeStopsShortOfTheBudget(double delay) {
        rig.runSeconds(delay);
        List<String> crowd = Rig.numbered("f", 30);
        crowd.forEach(name -> rig.create(name, "host-" + (1 + crowd.indexOf(name) % 6)));
        rig.on("fan", (turn, _) -> {
            int count = turn.get(Rig.COUNT, 0);
            turn.remove(StateKey.bytes("line " + (count - 1)));
            for (int i = 0; i < 2; i++) {
                turn.send(crowd.get((crowd.indexOf(turn.self()) + 2 * count + i) % crowd.size()), "fan");
            }
        });
        rig.send("f0", "fan");
        rig.until(() -> details("memory-held").size() == crowd.size());
        expectShortageThatSparesOthers();
    }

    @Test
    void anAgentWhoseTimersGrowItsStateStillHandlesMailThatShrinksIt() {
        rig.create("logger", "host-1");
        Rig.Reaction log = (turn, _) -> {
            turn.set(StateKey.bytes("log " + turn.get(Rig.COUNT, 0)), new byte[50_000]);
            turn.setTimer("log", Duration.ofMillis(10));
        };
        rig.on("start", log);
        rig.on("timer log", log);
        rig.on(
                "trim",
                (turn, _) -> List.copyOf(turn.keys()).stream()
                        .filter(key -> key.startsWith("log "))
                        .forEach(key -> turn.remove(StateKey.bytes(key))));
        rig.send("logger", "start");
        rig.until(() -> !details("memory-held").isEmpty());
        expectShortageThatSparesOthers();
        assertThat(rig.inspect("logger").problem()).contains("its timers wait");
        assertThatThrownBy(() -> rig.await(rig.client.peek("logger"))).hasMessageContaining("too large to copy now");

        long turns = rig.inspect("logger").turns();
        rig.await(rig.sender.ask("logger", "trim"));
        rig.until(() -> rig.inspect("logger").turns() > turns + 50);
    }

    @Test
    void aLargeStateIsReadInPagesAsItWasAtOneMomentEvenIfItsLeaderDies() {
        byte[] load = new byte[2_000_000];
        new SplittableRandom(1).nextBytes(load);
        rig.create("big", "host-1");
        rig.on("grow", (turn, _) -> {
            turn.set(StateKey.bytes("load"), load);
            turn.set(StateKey.bytes("none"), new byte[0]);
        });
        rig.on("spoil", (turn, _) -> turn.patch(StateKey.bytes("load"), load.length - 8, new byte[8]));
        rig.await(rig.sender.ask("big", "grow"));
        int[] largest = {0};
        rig.network.tap((_, _, frame, bytes) -> {
            largest[0] = Math.max(largest[0], frame instanceof CallFrame.Return ? bytes : 0);
            return true;
        });
        Predicate<Frame> page = frame -> frame instanceof CallFrame.Call call
                && call.request() instanceof ServerRequest.ReadPage read
                && read.index() == 1;

        Runnable resume = rig.drop(page);
        List<CompletableFuture<AgentState>> reads =
                Stream.generate(() -> rig.client.peek("big")).limit(10).toList();
        rig.runSeconds(0.5);
        rig.await(rig.sender.ask("big", "spoil"));
        resume.run();
        reads.forEach(read ->
                assertThat(rig.await(read).values()).containsEntry("load", load).containsEntry("none", new byte[0]));
        assertThat(largest[0]).isBetween(1, 1 << 20);

        rig.runSeconds(12);
        resume = rig.drop(page);
        CompletableFuture<AgentState> interrupted = rig.client.peek("big");
        rig.runSeconds(0.5);
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        resume.run();
        assertThat(rig.await(interrupted).values().get("load"))
                .hasSameSizeAs(load)
                .endsWith(new byte[8]);
    }

    /** A restarted member counts from its snapshot and log alone, so a total that had drifted would differ. */
    @Test
    void runningTotalsEqualARecountAndReturnToNothing() {
        long roster = small.members().get(ClusterMap.ROSTER).service().footprint();
        rig.create("busy", "host-1");
        rig.on("work", (turn, _) -> {
            turn.set(StateKey.bytes("value"), rig.noise(70_000));
            turn.setTimer("later", turn.now().plusSeconds(86_400), LARGE);
            turn.send("nobody", LARGE);
            turn.send("peer", "hello");
            turn.reply(LARGE);
        });
        for (int i = 0; i < 4; i++) {
            rig.await(rig.sender.ask("busy", "work"));
            rig.move("busy", i % 2 == 0 ? "host-3" : "host-1");
        }
        rig.runSeconds(1);
        long counted = held();
        assertThat(counted).isBetween(9L * LARGE.length() + 70_000, 12L * LARGE.length());
        restartSmall();
        assertThat(held()).isEqualTo(counted);

        rig.await(rig.client.recall("busy", null, true));
        List.of("busy", "peer", "bystander").forEach(agent -> rig.await(rig.client.retire(agent)));
        // The small server may only follow, and hears of the last burial after its leader.
        rig.until(() -> rig.copies() == 0
                && rig.cluster.founding().depots().stream()
                        .allMatch(depot -> small.members().get(depot).agents().count() == 0));
        long audit = rig.cluster.founding().depots().stream()
                .flatMap(depot -> ((Depot) small.members().get(depot).service()).state().audit.stream())
                .mapToLong(AuditEntry::footprint)
                .sum();
        assertThat(held() - roster - audit).isBetween(0L, 1_999L);
    }
}
