package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.HostFilter;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.Counter;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A turn that was passed over or abandoned is run in the end. */
class StarvationTest {
    private final Rig rig = new Rig();

    @Test
    void aTimerFiresThoughMailAlwaysFillsItsJob() {
        rig.create("a", "host-1");
        AtomicInteger turns = new AtomicInteger();
        AtomicInteger firedAfter = new AtomicInteger(Integer.MAX_VALUE);
        rig.on("begin", (turn, _) -> {
            turn.setTimer("report", Duration.ZERO);
        });
        rig.on("heavy", (turn, _) -> {
            turns.incrementAndGet();
            Fiber.sleep(World.MILLI);
            turn.set(StateKey.bytes("page"), rig.noise(16 << 10));
        });
        rig.on("timer report", (_, _) -> firedAfter.set(turns.get()));
        rig.allowBlocking();
        rig.await(rig.client.pause("a"));
        rig.send("a", "begin");
        Rig.numbered("", 600).forEach(_ -> rig.send("a", "heavy"));

        rig.await(rig.client.resume("a"));

        assertThat(rig.awaitDiary("a", 602)).hasSize(602);
        assertThat(firedAfter.get()).isLessThan(200);
    }

    @ParameterizedTest
    @CsvSource({"40, false", "90, true"})
    void onlyTimeWithACoreCountsTowardAHandlersLimit(int seconds, boolean fails) {
        rig.allowBlocking();
        rig.create("a", "host-1");
        rig.cluster.host("host-1").shareCores(2);
        rig.on("compute", (_, _) -> Fiber.sleep(seconds * World.SECOND));

        rig.send("a", "compute");
        rig.runSeconds(65);

        assertThat(rig.count(Counter.TURNS_FAILED)).isEqualTo(fails ? 1 : 0);
        assertThat(rig.diary("a")).hasSize(fails ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {11, 28})
    void aHandlerMayWorkForLongerThanAListIsKeptBeforeItAsksForHosts(int seconds) {
        rig.allowBlocking();
        rig.create("a", "host-1");
        AtomicInteger runs = new AtomicInteger();
        rig.on("analyse", (turn, _) -> {
            runs.incrementAndGet();
            Fiber.sleep(seconds * World.SECOND);
            assertThat(turn.hosts(HostFilter.all())).hasSize(6);
        });

        rig.send("a", "analyse");

        assertThat(rig.awaitDiary("a", 1)).containsExactly("analyse");
        assertThat(runs).hasValue(2);
    }

    @Test
    void aHandlerThatAsksSomethingNewEachTimeIsPaused() {
        rig.create("a", "host-1");
        AtomicInteger runs = new AtomicInteger();
        rig.on("ask", (turn, _) -> turn.hostOf("breaker-" + runs.incrementAndGet()));

        rig.send("a", "ask");

        rig.until(() -> rig.inspect("a").phase() == AgentInfo.Phase.PAUSED);
        assertThat(rig.inspect("a").problem()).contains("lists of hosts");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void aTimerThatAsksForHostsFiresOnAnAgentThatKeepsHopping(int secondsBeforeAsking) {
        rig.allowBlocking();
        rig.create("a", "host-1");
        rig.on("begin", (turn, _) -> {
            turn.setTimer("report", Duration.ofMillis(500));
            turn.hop("host-2");
        });
        rig.on("arrival", (turn, _) -> {
            if (turn.get(Rig.COUNT, 0) < 2) {
                turn.hop(turn.host().equals("host-1") ? "host-2" : "host-1");
            }
        });
        rig.on("timer report", (turn, _) -> {
            Fiber.sleep(secondsBeforeAsking * World.SECOND);
            var _ = turn.hostOf("breaker-" + turn.incarnation());
            Fiber.sleep(200 * World.MILLI);
        });

        rig.send("a", "begin");

        assertThat(rig.awaitDiary("a", 2)).containsExactly("begin", "timer report");
    }
}
