package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost host costs an agent only time. Hosts that crash under it, or die only when it runs, count against it. */
class LostHostsTest {
    private Rig rig = new Rig();

    @Test
    void anAgentWhoseMessagesEachEndOneHostIsPaused() {
        rig.allowBlocking();
        rig.create("bad", "host-1");
        List<String> killed = new ArrayList<>();
        rig.on("poison", (turn, host) -> {
            if (killed.size() < turn.get(Rig.COUNT, 0)) {
                Fiber.sleep(200 * World.MILLI);
                killed.add(host.machine().name());
                host.crash();
                rig.world.after(World.SECOND, () -> rig.cluster.restart(host.machine()));
            }
        });
        for (int sent = 0; sent < 20; sent++) {
            rig.send("bad", "poison");
            rig.runSeconds(5);
        }
        AgentInfo.Phase phase = rig.inspect("bad").phase();

        assertThat(phase).as("after it ended %s", killed).isEqualTo(AgentInfo.Phase.PAUSED);
        assertThat(killed).hasSize(4);
    }

    @Test
    void fourPowerCutsDuringOneHandlerDoNotPauseItsAgent() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create("innocent", "host-1");
        List<SimHost> begunOn = new ArrayList<>();
        rig.on("work", (_, host) -> {
            begunOn.add(host);
            Fiber.sleep(5 * World.SECOND);
        });
        rig.send("innocent", "work");
        for (int cuts = 0; cuts < 4; cuts++) {
            rig.until(() -> !begunOn.isEmpty());
            rig.runSeconds(1);
            begunOn.clear();
            rig.machine("host-1").cutPower();
            rig.runSeconds(5);
            rig.cluster.restart(rig.machine("host-1"));
        }
        rig.runSeconds(30);
        AgentInfo agent = rig.inspect("innocent");

        assertThat(agent.phase()).as("%s", agent.problem()).isNotEqualTo(AgentInfo.Phase.PAUSED);
        assertThat(rig.diary("innocent")).containsExactly("work");
    }

    private AtomicInteger countAnnouncements() {
        AtomicInteger announced = new AtomicInteger();
        rig.network.tap((_, _, frame, _) -> announced.addAndGet(frame instanceof HostFrame.Starting ? 1 : 0) >= 0);
        return announced;
    }

    private void cutOffHostOf(String agent) {
        String host = rig.hostOf(agent);
        Runnable mend = rig.isolate(rig.machine(host));
        rig.until(() -> !rig.hostOf(agent).equals(host));
        mend.run();
    }

    @Test
    void twoLossesDoNotSlowABacklog() {
        rig.create("busy", "host-1");
        AtomicInteger announced = countAnnouncements();
        Runnable unblock = rig.block("busy");
        Stream.generate(() -> rig.sender.send("busy", "job"))
                .limit(300)
                .toList()
                .forEach(rig::await);
        cutOffHostOf("busy");
        cutOffHostOf("busy");
        unblock.run();
        rig.runSeconds(1);

        assertThat(announced).hasValue(0);
        assertThat(rig.handled("busy")).isEqualTo(300);
    }

    @Test
    void lossesDoNotAddUpWhileItGetsOnWithItsBacklog() {
        rig.create("busy", "host-1");
        rig.allowBlocking();
        rig.on("job", (_, _) -> Fiber.sleep(500 * World.MILLI));
        Stream.generate(() -> rig.sender.send("busy", "job"))
                .limit(100)
                .toList()
                .forEach(rig::await);
        for (int loss = 0; loss < 4; loss++) {
            rig.runSeconds(2);
            cutOffHostOf("busy");
            assertThat(rig.alerts()).doesNotContain("lost-hosts busy");
        }
    }

    @Test
    void hostsOnWhichItNeverRanCostOneShortWaitAtMost() {
        rig = new Rig(8, 8, Tuning.DEFAULT);
        rig.create("a", "host-1");
        Runnable load = rig.drop(frame -> frame instanceof DepotFrame.Load || frame instanceof DepotFrame.Deliver);
        rig.send("a", "job");
        rig.runSeconds(1);
        for (int loss = 1; loss <= 4; loss++) {
            rig.machine(rig.hostOf("a")).kill();
            rig.runSeconds(0.3);
            assertThat(rig.alerts().contains("lost-hosts a")).isEqualTo(loss == 3);
            rig.until(() -> !rig.alerts().contains("lost-hosts a"));
        }
        load.run();

        assertThat(rig.awaitDiary("a", 1)).containsExactly("job");
    }

    @Test
    void aWatchdogTimerDoesNotMakeLossesAddUp() {
        rig.on("reading", (turn, _) -> turn.setTimer("silence", Duration.ofSeconds(1)));
        rig.create("meter", "host-1");
        AtomicInteger announced = countAnnouncements();
        for (int i = 0; i < 600; i++) {
            rig.world.after(i * 100L * World.MILLI, () -> {
                var _ = rig.sender.send("meter", "reading");
            });
        }
        for (int loss = 0; loss < 6; loss++) {
            rig.runSeconds(5);
            cutOffHostOf("meter");
            assertThat(rig.alerts()).doesNotContain("lost-hosts meter");
        }

        assertThat(announced).hasValue(0);
    }

    @Test
    void aLineThatKeepsFailingCostsAStayingAgentNoWait() {
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create("slow", "host-1");
        Runnable unblock = rig.block("slow");
        for (int cut = 0; cut < 5; cut++) {
            Runnable mend = rig.isolate(rig.machine("host-1"));
            rig.runSeconds(3);
            mend.run();
            rig.runSeconds(2);
            assertThat(rig.alerts()).doesNotContain("lost-hosts slow", "paused slow");
        }
        unblock.run();
    }

    /** Its handler ends hosts as a kill from outside would. Gives how many, once it has been at that for a minute. */
    private AtomicInteger killWithoutTrace() {
        // A leader of two hosts would hand over as both fell silent, and its successor would miss that loss.
        rig = new Rig(8, 8, Tuning.DEFAULT);
        AtomicInteger killed = new AtomicInteger();
        rig.create("bad", "host-1");
        rig.on("poison", (_, host) -> {
            killed.incrementAndGet();
            host.machine().kill();
            rig.world.after(3 * World.SECOND, () -> rig.cluster.restart(host.machine()));
        });
        rig.send("bad", "poison");
        rig.send("bad", "next");
        rig.runSeconds(60);
        return killed;
    }

    @Test
    void aKillerThatLeavesNoTraceWaitsEverLongerThroughElections() {
        AtomicInteger killed = killWithoutTrace();
        assertThat(killed).hasValue(5);
        assertThat(rig.alerts()).contains("lost-hosts bad");

        rig.leaderOf(rig.inspect("bad").location().depot()).machine().kill();
        rig.runSeconds(120);

        assertThat(killed).hasValue(6);
    }

    @Test
    void aKillerThatLeavesNoTraceIsPausedOnceHostsHaveOutlivedFiveWaits() {
        AtomicInteger killed = killWithoutTrace();
        rig.runSeconds(600);
        assertThat(rig.alerts()).contains("paused bad");
        assertThat(killed).hasValue(8);

        rig.await(rig.client.skip(
                "bad", rig.await(rig.client.diagnose("bad")).failure().id()));

        assertThat(rig.awaitDiary("bad", 1)).containsExactly("next");
    }

    private void createSlowStayer() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create("slow", "host-1");
        rig.on("work", (_, _) -> Fiber.sleep(5 * World.SECOND));
    }

    private void killAndRestart(SimHost host) {
        host.machine().kill();
        rig.world.after(World.SECOND, () -> rig.cluster.restart(host.machine()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void aKillerThatLeavesNoTraceIsPausedWithoutItsSlowNeighbour(int killsAfterMillis) {
        createSlowStayer();
        rig.create("bad", "host-1");
        rig.on("poison", (_, host) -> {
            Fiber.sleep(killsAfterMillis * World.MILLI);
            killAndRestart(host);
        });
        rig.send("slow", "work");
        rig.send("bad", "poison");
        rig.runSeconds(700);

        assertThat(rig.alerts()).contains("paused bad").doesNotContain("paused slow");
        assertThat(rig.diary("slow")).containsExactly("work");
    }

    @Test
    void aHostThatIsAlsoLostDuringTheWaitsPausesNoAgent() {
        createSlowStayer();
        AtomicInteger begun = new AtomicInteger();
        rig.on("work", (_, host) -> {
            if (begun.incrementAndGet() == 6) {
                rig.world.after(60 * World.SECOND, () -> killAndRestart(host));
            }
            killAndRestart(host);
        });
        rig.send("slow", "work");
        rig.runSeconds(700);

        assertThat(begun).hasValue(8);
        assertThat(rig.alerts()).contains("lost-hosts slow").doesNotContain("paused slow");
    }

    @Test
    void anOperatorCanEndTheWaitOrSkipItsMessage() {
        AtomicInteger killed = killWithoutTrace();
        rig.await(rig.client.resume("bad"));
        rig.runSeconds(5);
        assertThat(killed).hasValue(6);

        rig.await(rig.client.pause("bad"));
        rig.await(rig.client.skip(
                "bad", rig.await(rig.client.diagnose("bad")).failure().id()));

        assertThat(rig.awaitDiary("bad", 1)).containsExactly("next");
    }

    @Test
    void fiveKillsDuringOneCommandCostOnlyTime() {
        Substations grid = new Substations(1, 2);
        grid.shared = true;
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.run(turn -> turn.effect(Effect.of(Substations.GATEWAY, "breaker", "open")));
        for (int kills = 1; kills <= 5; kills++) {
            grid.runSeconds(20);
            assertThat(grid.attempts).hasSize(kills);
            grid.nextAttempt = kills < 5 ? _ -> new CompletableFuture<>() : null;
            String host = grid.host();
            grid.kill(host);
            grid.runSeconds(1);
            grid.restart(host);
        }
        grid.runSeconds(50);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.CONFIRMED);
    }
}
