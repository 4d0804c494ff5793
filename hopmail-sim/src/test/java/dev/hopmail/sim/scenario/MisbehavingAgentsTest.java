package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.Counter;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One bad agent costs itself, and not its mail or its neighbours. The numbers are those of docs/internals/testing.md. */
class MisbehavingAgentsTest {
    private final Rig rig = Rig.brisk();

    private Runnable release = () -> {};

    @BeforeEach
    void createNeighbours() {
        rig.create("bad", "host-1");
        rig.create("good", "host-1");
    }

    @Test
    void s13AHandlerThatAlwaysThrows() {
        expectPauseThenSkip((_, _) -> {
            throw new IllegalStateException("cannot parse the reading");
        });
    }

    @Test
    void anExceptionThatCannotGiveItsMessage() {
        expectPauseThenSkip((_, _) -> {
            throw new IllegalStateException() {
                @Override
                public String getMessage() {
                    throw new AssertionError();
                }
            };
        });
    }

    @Test
    void s06AHandlerThatHangsOnItsWayOut() {
        rig.allowBlocking();
        expectPauseThenSkip((turn, _) -> {
            turn.hop("host-3");
            Fiber.sleep(3_600 * World.SECOND);
        });
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
    }

    @Test
    void s13AHandlerThatKillsItsHost() {
        AtomicInteger kills = new AtomicInteger();
        expectPauseThenSkip((_, host) -> {
            kills.incrementAndGet();
            host.crash();
            rig.world.after(World.SECOND, () -> rig.cluster.restart(host.machine()));
        });
        assertThat(kills.get()).isLessThanOrEqualTo(5);
    }

    private void expectPauseThenSkip(Rig.Reaction poison) {
        rig.on("poison", poison);
        rig.send("bad", "poison");
        rig.send("bad", "next");
        List<String> mail = new ArrayList<>();
        rig.until(() -> {
            mail.add("m" + mail.size());
            rig.send("good", mail.getLast());
            return rig.inspect("bad").phase() == AgentInfo.Phase.PAUSED;
        });
        assertThat(rig.awaitDiary("good", mail.size())).isEqualTo(mail);
        assertThat(rig.alerts()).contains("paused bad").doesNotContain("paused good");
        assertThat(rig.inspect("bad").mailbox()).isEqualTo(2);
        assertThat(rig.diary("bad")).isEmpty();

        rig.await(rig.client.skip(
                "bad", rig.await(rig.client.diagnose("bad")).failure().id()));
        assertThat(rig.awaitDiary("bad", 1)).containsExactly("next");
        assertThat(rig.await(rig.client.audit())).anySatisfy(entry -> {
            assertThat(entry.action()).isEqualToIgnoringCase("skip");
            assertThat(entry.subject()).isEqualTo("bad");
        });
    }

    @Test
    void aTurnThatIsKeptOrLentToAnotherThreadRefusesToAct() {
        List<Turn> kept = new ArrayList<>();
        List<Throwable> onOtherThread = new ArrayList<>();
        rig.on("keep", (turn, _) -> {
            kept.add(turn);
            CompletableFuture.runAsync(() -> turn.send("good", "lent"), Thread.ofPlatform()::start)
                    .handle((_, thrown) -> onOtherThread.add(thrown))
                    .join();
        });
        rig.await(rig.sender.ask("bad", "keep"));
        assertThat(onOtherThread.getFirst()).hasMessageContaining("only on the thread that runs its handler");

        Turn over = kept.getFirst();
        List<Runnable> calls = List.of(
                () -> over.send("good", "late"), () -> over.note(new byte[1]), () -> over.hop("host-3"), over::retire);
        calls.forEach(call -> assertThatThrownBy(call::run).hasMessageContaining("this turn is over"));
        rig.await(rig.sender.ask("good", "only"));
        assertThat(rig.diary("good")).containsExactly("only");
    }

    @Test
    void aBlockedHandlerDelaysNoNeighbour() {
        rig.allowBlocking();
        rig.on("slow", (_, _) -> Fiber.sleep(1_500 * World.MILLI));
        rig.send("bad", "slow");
        rig.await(rig.sender.ask("good", "quick"));
        assertThat(rig.diary("bad")).isEmpty();
        assertThat(rig.awaitDiary("bad", 1)).containsExactly("slow");
    }

    @Test
    void twoAgentsThatFloodEachOtherStayWithinTheQuotaAndRaiseAnAlert() {
        long quota = 4 << 20;
        WaitsEndTest.limitMemory(rig, 16 << 20);
        rig.cluster.servers().forEach(server -> server.quota(quota));
        rig.create("worse", "host-3");
        rig.on("flood", (turn, _) -> {
            for (int i = 0; i < 200; i++) {
                turn.send(turn.self().equals("bad") ? "worse" : "bad", "flood");
            }
        });
        rig.send("bad", "flood");
        for (int i = 0; i < 10; i++) {
            rig.runSeconds(0.3);
            rig.await(rig.sender.ask("good", "m" + i));
            assertThat(rig.cluster.servers())
                    .allSatisfy(server -> assertThat(server.spill().usedBytes()).isLessThan(quota));
        }

        assertThat(rig.diary("good")).isEqualTo(Rig.numbered("m", 10));
        rig.until(() -> rig.alerts().containsAll(List.of("memory-held bad", "memory-held worse")));
        assertThat(rig.inspect("bad").problem()).contains("its turns wait for servers' memory or disk");

        rig.on("flood", (turn, _) -> Rig.forgetLastLine(turn));
        for (String agent : List.of("bad", "worse")) {
            rig.await(rig.client.pause(agent));
            rig.await(rig.client.resume(agent));
        }
        rig.until(() -> rig.alerts().isEmpty());
    }

    /** Each message is passed on a few times and then ends, so the work is finite. */
    @Test
    void twoAgentsThatPassMailToEachOtherFinishHoweverMuchOthersSendThem() {
        rig.create("worse", "host-3");
        rig.create("better", "host-5");
        rig.on("load", (turn, _) -> turn.send(turn.self().equals("good") ? "worse" : "bad", padded("pass 3")));
        for (int left = 1; left <= 3; left++) {
            Payload next = padded("pass " + (left - 1));
            rig.on("pass " + left, (turn, _) -> turn.send(turn.self().equals("bad") ? "worse" : "bad", next));
        }
        List<String> pair = List.of("bad", "worse");
        List<String> others = List.of("good", "better");
        Stream.concat(pair.stream(), others.stream()).forEach(agent -> rig.await(rig.client.pause(agent)));
        for (int i = 0; i < 70; i++) {
            rig.send("good", "load");
            rig.send("better", "load");
        }
        others.forEach(agent -> rig.await(rig.client.resume(agent)));
        others.forEach(agent -> rig.until(() -> rig.handled(agent) == 70));
        pair.stream().map(rig.client::resume).toList().forEach(rig::await);

        pair.forEach(agent -> assertThat(rig.awaitDiary(agent, 280)).hasSize(280));
    }

    /** A mebibyte that reads as that text. */
    private static Payload padded(String text) {
        String json = ('"' + text + '"') + " ".repeat((1 << 20) - text.length() - 2);
        return new Payload(Payload.of(text).kind(), json.getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void retiringAFullReceiverFreesItsSenders() {
        fillMailbox();
        rig.await(rig.client.retire("bad"));
        rig.until(() -> rig.inspect("good").outbox() == 0);
    }

    @Test
    void anOverloadedReceiverRefusesOutsidersAndLosesNothingThatItSaved() {
        int saved = fillMailbox();
        release.run();
        assertThat(rig.awaitDiary("bad", saved + 1)).hasSize(saved + 1).endsWith("from an agent");
    }

    /** Leaves one more message waiting in the neighbour's outbox, and returns how many were saved. */
    private int fillMailbox() {
        release = rig.block("bad");
        Lane lane = rig.await(rig.client.openLane("ops/n", "bad"));
        Payload large = Payload.of("x".repeat(Limits.MESSAGE_BYTES - 2));
        int saved = 0;
        Receipt receipt = rig.await(rig.client.post(lane, 1, large, null).exceptionally(Receipt::of));
        while (receipt.acknowledged()) {
            assertThat(++saved).isLessThanOrEqualTo(Limits.QUEUE_BYTES / Limits.MESSAGE_BYTES);
            receipt = rig.await(rig.client.post(lane, saved + 1, large, null).exceptionally(Receipt::of));
        }
        assertThat(receipt.problem()).isEqualTo(Problem.OVERLOADED);
        rig.on("go", (turn, _) -> turn.send("bad", "from an agent"));
        rig.await(rig.sender.ask("good", "go"));
        assertThat(rig.inspect("good").outbox()).isEqualTo(1);
        return saved;
    }
}
