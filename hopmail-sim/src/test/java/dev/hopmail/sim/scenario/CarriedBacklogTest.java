package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.Source;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.SimMachine;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hops must not keep an agent behind a load that it can bear.  */
class CarriedBacklogTest {
    private static final StateKey<Integer> COUNT = StateKey.of("count", Integer.class);

    private static Consumer<SimCluster> atLevel(int level) {
        return cluster -> {
            if (level < Release.CURRENT.newest()) {
                cluster.machines().forEach(machine -> machine.install(RollingUpgrade.PREVIOUS));
                cluster.hosts().forEach(SimHost::reportRelease);
            }
        };
    }

    private static int count(Substations grid, String agent) {
        return grid.await(grid.client.peek(agent)).get(COUNT).orElse(0);
    }

    /** It gets 200 messages a second, and every fortieth needs a command in the other district. */
    @ParameterizedTest
    @CsvSource({"0, 8", "15, 8", "0, 9", "15, 9"})
    void anAgentWithErrandsCatchesUpAfterAnAbsenceOf(int seconds, int level) {
        Substations grid = new Substations(1, 2, Map.of(), atLevel(level));
        grid.cluster
                .network()
                .bandwidth(
                        grid.cluster.servers().stream().map(SimServer::machine).toList(), 8_000_000);
        int job = grid.script(turn -> {
            int count = turn.get(COUNT, 0) + 1;
            turn.set(COUNT, count);
            if (count % 40 == 0) {
                String host = count % 80 == 0 ? "host-1" : "host-3";
                turn.hop(host);
                turn.effect(Effect.of(Substations.GATEWAY, "breaker", "open").at(host));
            }
        });
        long beganMillis = SimMachine.trueMicros(grid.world) / 1_000;
        grid.on("timer", turn -> {
            // By the clock, so that holding its timer does not lighten the load.
            int due = (int) (turn.now().toEpochMilli() - beganMillis) / 5;
            for (int i = turn.get(COUNT, 0); i < due; i++) {
                turn.send(CREW, job);
            }
            turn.set(COUNT, due);
            turn.setTimer("feed", Duration.ofMillis(100));
        });
        grid.await(grid.client.pause(CREW));
        grid.await(grid.client.create(
                "feeder", "Crew", "host-5", grid.script(turn -> turn.setTimer("feed", Duration.ZERO))));
        grid.runSeconds(seconds);
        grid.await(grid.client.resume(CREW));

        grid.runSeconds(5 + 3 * seconds);

        int sent = count(grid, "feeder");
        assertThat(sent).as("the load went on").isGreaterThan(190 * (5 + 4 * seconds));
        assertThat(sent - count(grid, CREW)).as("messages not handled").isLessThan(100);
    }

    @Test
    void aSourcesOldRecordThatIsCarriedFarLowersNoCap() {
        Rig rig = new Rig(3, 3, 6, 2, Tuning.DEFAULT, _ -> {});
        rig.create("a", "host-1");
        Runnable move = () -> rig.move("a", rig.hostOf("a").equals("host-1") ? "host-5" : "host-1");
        IntStream.range(0, 6).forEach(_ -> move.run());
        Source source = new ReceiptSource(
                rig.client.source("ops/log", rig.await(rig.client.era())).neverRestarts());
        rig.await(rig.client.pause("a"));
        rig.await(source.send("a", 0, Instant.ofEpochSecond(1), "block"));
        rig.block("a");
        IntStream.range(0, 5).forEach(_ -> move.run());
        rig.await(rig.client.resume("a"));

        var receipts = IntStream.range(1, 2_000)
                .mapToObj(i -> source.send("a", i, "x"))
                .toList();
        rig.runSeconds(3);

        assertThat(receipts.getLast().isDone() && receipts.getLast().join().acknowledged())
                .isTrue();
    }
}
