package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Failure;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host's death counts against the input that caused it, and against no other. */
class BlameTest {
    final Rig rig = new Rig(3, 3, 8, 4, Tuning.DEFAULT, _ -> {});
    final List<String> killed = new ArrayList<>();

    /** As its handler would. */
    private void crash(SimHost host) {
        end(host, host::crash);
    }

    /** From outside. */
    void kill(SimHost host) {
        end(host, host.machine()::kill);
    }

    private void end(SimHost host, Runnable how) {
        // A sleeping handler outlives its simulated process.
        if (!host.machine().up()) {
            return;
        }
        killed.add(host.machine().name());
        how.run();
        rig.world.after(World.SECOND, () -> rig.cluster.restart(host.machine()));
    }

    private boolean paused(String agent) {
        return rig.inspect(agent).phase() == AgentInfo.Phase.PAUSED;
    }

    private void restartHost(int times) {
        for (int i = 0; i < times; i++) {
            rig.runSeconds(1.1);
            kill(rig.cluster.host("host-1"));
            rig.runSeconds(1.1);
            rig.until(rig.cluster.host("host-1")::ready);
        }
        rig.runSeconds(1);
    }

    void createToStay(String agent) {
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create(agent, "host-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimerThatKillsHostsIsPausedThoughMailKeepsComing(boolean mailPutsItOff) {
        rig.allowBlocking();
        rig.create("bad", "host-1");
        rig.on("begin", (turn, _) -> turn.setTimer("report", Duration.ofMillis(10)));
        rig.on("reading", (turn, _) -> {
            if (mailPutsItOff) {
                turn.setTimer("report", Duration.ofMillis(10));
            }
        });
        rig.on("timer report", (_, host) -> {
            Fiber.sleep(200 * World.MILLI);
            crash(host);
        });
        rig.send("bad", "begin");

        rig.until(() -> {
            rig.send("bad", "reading");
            return paused("bad") || killed.size() > 8;
        });

        assertThat(killed).hasSizeLessThanOrEqualTo(4);
        assertThat(rig.inspect("bad").problem()).contains("the timer report");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimerIsBlamedThoughItIsNotDueByItsDepotsClock(boolean stays) {
        rig.cluster.hosts().forEach(host -> host.machine().skewClock(3_600_000_000L));
        rig.runSeconds(1);
        if (stays) {
            createToStay("bad");
        } else {
            rig.create("bad", "host-1");
        }
        rig.on("begin", (turn, _) -> turn.setTimer("report", Duration.ofSeconds(1)));
        rig.on("timer report", (_, host) -> {
            Fiber.sleep(200 * World.MILLI);
            crash(host);
        });
        rig.allowBlocking();

        rig.send("bad", "begin");

        rig.until(() -> paused("bad") || killed.size() > 8);
        assertThat(killed).hasSize(4);
    }

    @Test
    void aTimerThatIsDueOnlyByAFastClockMakesNoSuspect() {
        rig.machine("host-1").skewClock(3_600_000_000L);
        rig.runSeconds(3);
        createToStay("idle");
        rig.on("begin", (turn, _) -> turn.setTimer("report", Duration.ofMinutes(30)));
        rig.await(rig.sender.ask("idle", "begin"));
        restartHost(3);
        AtomicInteger announced = new AtomicInteger();
        rig.network.tap((_, _, frame, _) -> announced.addAndGet(frame instanceof HostFrame.Starting ? 1 : 0) >= 0);

        rig.await(rig.sender.ask("idle", "hello"));

        assertThat(announced).hasValue(0);
    }

    @Test
    void aKillerDeepInABacklogEndsNoMoreHostsThanOneAtItsHead() {
        rig.allowBlocking();
        createToStay("bad");
        rig.on("deadly", (_, host) -> crash(host));
        rig.await(rig.client.pause("bad"));
        Stream.concat(Stream.generate(() -> "job").limit(250), Stream.of("deadly"))
                .map(text -> rig.sender.send("bad", text))
                .toList()
                .forEach(rig::await);
        var _ = rig.client.resume("bad");

        rig.until(() -> killed.size() > 4 || (!killed.isEmpty() && paused("bad")));

        assertThat(killed).hasSize(4);
        assertThat(rig.diary("bad")).hasSize(250);
    }

    @Test
    void aHandlerThatCallsExitEndsOneHost() {
        rig.allowBlocking();
        List.of("good", "bad").forEach(agent -> rig.create(agent, "host-1"));
        rig.on("quit", (_, host) -> {
            killed.add(host.machine().name());
            host.exit();
        });
        rig.send("bad", "quit");

        rig.runSeconds(10);

        assertThat(killed).containsExactly("host-1");
        assertThat(rig.machine("host-1").up()).isFalse();
        assertThat(rig.inspect("bad").problem()).contains("System.exit");
        assertThat(rig.alerts()).containsOnlyOnce("paused bad").doesNotContain("paused good");
    }

    @Test
    void aClientsMessageThatCallsExitCanBeSkippedThoughItRanBeforeItWasSaved() {
        rig.allowBlocking();
        rig.create("bad", "host-1");
        rig.on("quit", (_, host) -> host.exit());
        rig.await(rig.sender.ask("bad", "hello"));
        rig.runSeconds(1);
        rig.send("bad", "quit");
        rig.until(() -> paused("bad"));

        Failure failure = rig.await(rig.client.diagnose("bad")).failure();

        assertThat(failure).isNotNull();
        rig.await(rig.client.skip("bad", failure.id()));
        rig.send("bad", "later");
        assertThat(rig.awaitDiary("bad", 2)).containsExactly("hello", "later");
    }

    @Test
    void aMessageThatWaitsBehindHopsRunsOnlyWhereTheyEnd() {
        rig.create("crew", "host-1");
        rig.await(rig.client.pause("crew"));
        List<String> ranOn = new ArrayList<>();
        for (int i = 2; i <= 8; i++) {
            String next = "host-" + i;
            rig.on(next, (turn, _) -> turn.hop(next));
            rig.send("crew", next);
        }
        rig.on("last", (_, host) -> ranOn.add(host.machine().name()));
        rig.send("crew", "last");

        rig.await(rig.client.resume("crew"));

        assertThat(rig.awaitDiary("crew", 8)).hasSize(8);
        assertThat(ranOn).containsExactly("host-8");
    }

    @Test
    void restartsDoNotPauseAnAgentThatWaitsForRoom() {
        WaitsEndTest.limitMemory(rig, 2 << 20);
        createToStay("writer");
        rig.on("one more", (turn, _) -> turn.set(StateKey.bytes("ballast"), new byte[2 << 20]));
        rig.await(rig.sender.ask("writer", "fill"));
        rig.send("writer", "one more");

        restartHost(6);

        assertThat(paused("writer")).isFalse();
        assertThat(rig.diary("writer")).containsExactly("fill");
        assertThat(rig.alerts()).contains("memory-held writer");

        WaitsEndTest.limitMemory(rig, 32 << 20);
        assertThat(rig.awaitDiary("writer", 2)).containsExactly("fill", "one more");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartsMakeNoAgentWaitForItsNeighbour(boolean busyMeanwhile) {
        rig.allowBlocking();
        List.of("slow", "quick").forEach(this::createToStay);
        rig.on("long", (_, _) -> Fiber.sleep(20 * World.SECOND));
        rig.on("short", (_, _) -> Fiber.sleep(4 * World.SECOND));
        if (busyMeanwhile) {
            rig.send("slow", "long");
            rig.send("quick", "short");
        }
        restartHost(2);
        rig.send("slow", "long");
        rig.runSeconds(0.1);

        long began = rig.world.now();
        rig.await(rig.sender.ask("quick", "now"));

        assertThat(rig.world.now() - began).isLessThan(5 * World.SECOND);
    }

    @Test
    void aSlowNeighbourOfAKillerIsNotPausedWithIt() {
        rig.allowBlocking();
        List.of("good", "bad").forEach(this::createToStay);
        rig.on("work", (_, _) -> Fiber.sleep(5 * World.SECOND));
        rig.on("poison", (_, host) -> {
            Fiber.sleep(World.SECOND);
            crash(host);
        });
        rig.send("good", "work");
        rig.send("bad", "poison");

        rig.until(() -> paused("bad"));

        assertThat(rig.awaitDiary("good", 1)).containsExactly("work");
        assertThat(killed).hasSize(4);
    }

    @Test
    void anAgentIsNotPausedForLossesDuringDifferentInputs() {
        rig.allowBlocking();
        List.of("good", "bad").forEach(this::createToStay);
        List<String> begun = new ArrayList<>();
        for (String event : List.of("timer report", "work")) {
            rig.on(event, (_, _) -> {
                begun.add(event);
                Fiber.sleep(5 * World.SECOND);
            });
        }
        rig.on("begin", (turn, _) -> turn.setTimer("report", Duration.ZERO));
        rig.on("poison", (_, host) -> {
            Fiber.sleep(World.SECOND);
            if (killed.size() < 3) {
                crash(host);
            }
        });
        rig.send("good", "begin");
        rig.send("bad", "poison");
        rig.until(() -> killed.size() == 3);
        rig.send("good", "quick");
        rig.send("good", "work");
        rig.until(() -> begun.contains("work"));
        Runnable mend = rig.isolate(rig.machine("host-1"));
        rig.runSeconds(3);
        mend.run();
        rig.runSeconds(30);

        assertThat(paused("good")).as("%s", rig.inspect("good").problem()).isFalse();
        assertThat(rig.diary("good")).containsExactly("begin", "quick", "work", "timer report");
    }

    @Test
    void aKillerDoesNotEscapeByDyingOnAnotherInputInBetween() {
        rig.allowBlocking();
        rig.create("bad", "host-1");
        rig.on("poison", (_, host) -> {
            Fiber.sleep(200 * World.MILLI);
            crash(host);
        });
        rig.on("arrival", (_, host) -> {
            if (killed.size() % 2 == 1) {
                Fiber.sleep(200 * World.MILLI);
                crash(host);
            }
        });
        rig.send("bad", "poison");
        rig.until(() -> paused("bad") || killed.size() > 8);

        assertThat(killed).hasSizeLessThanOrEqualTo(5);
    }

    /** As one that polls many devices, with timers that it spreads anew on each host. */
    @Test
    void aKillerWithManyDeadlyTimersIsPausedThoughAnotherIsFirstEachTime() {
        rig.allowBlocking();
        int timers = 20;
        rig.on("arrival", (turn, _) -> {
            for (int i = 0; i < timers; i++) {
                turn.setTimer("poll-" + (i + killed.size()) % timers, Duration.ofMillis(10 + 10 * i));
            }
        });
        for (int i = 0; i < timers; i++) {
            rig.on("timer poll-" + i, (_, host) -> {
                Fiber.sleep(200 * World.MILLI);
                crash(host);
            });
        }
        rig.create("bad", "host-1");
        rig.until(() -> paused("bad") || killed.size() > 8);

        assertThat(killed).hasSizeLessThanOrEqualTo(7);
        assertThat(rig.inspect("bad").problem()).contains("its host died again and again");
    }
}
