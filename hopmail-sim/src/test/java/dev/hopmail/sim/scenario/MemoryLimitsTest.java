package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What no one depot or turn shows must not take a server past its limits. See journal/past-the-memory-limits.md. */
class MemoryLimitsTest {
    private static final int MIB = 1 << 20;
    private static final int BUDGET = 32 * MIB;

    static long heldBy(SimServer server) {
        return server.members().values().stream()
                .mapToLong(member -> member.service().footprint())
                .sum();
    }

    /** An agent in each of six depots adds 7 MiB. Gives what a server then holds. */
    private static long growSixDepots(double secondsApart) {
        Rig rig = new Rig(6, 1, Tuning.DEFAULT);
        rig.cluster.servers().forEach(server -> server.withoutSpill().memory(BUDGET));
        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(30);
        rig.on(
                "grow",
                (turn, _) -> Rig.numbered("page ", 14)
                        .forEach(page -> turn.set(StateKey.bytes(page), Noise.bytes(MIB / 2))));
        List<String> hosts = Shape.numberedHosts(6);
        for (String host : hosts) {
            rig.create(host, host);
            rig.await(rig.sender.ask(host, "hello"));
        }
        for (String agent : hosts) {
            var _ = rig.sender.send(agent, "grow");
            rig.runSeconds(secondsApart);
        }
        rig.runSeconds(5);
        return heldBy(rig.cluster.servers().getFirst());
    }

    @Test
    void depotsThatGrowInTurnStayWithinTheBudget() {
        assertThat(growSixDepots(1)).isBetween(BUDGET / 2L, (long) BUDGET);
    }

    @Test
    void soDoDepotsThatGrowAtOnce() {
        assertThat(growSixDepots(0)).isBetween(BUDGET / 2L, (long) BUDGET);
    }

    @Test
    void anAgentThatOnlyPassesMailOnStaysWithinTheBudgetAndTheQuota() {
        Rig rig = new Rig();
        WaitsEndTest.limitMemory(rig, BUDGET);
        rig.cluster.servers().forEach(server -> server.quota(2L * BUDGET));
        rig.on("pass", (turn, _) -> {
            Rig.forgetLastLine(turn);
            turn.send("absent-" + turn.get(Rig.COUNT, 0), new byte[MIB + 1]);
        });
        rig.create("relay", "host-1");

        int saved = 0;
        while (rig.await(rig.sender.send("relay", WaitsEndTest.padded("pass", MIB + 6)))
                .acknowledged()) {
            assertThat(++saved * MIB).isLessThan(2 * BUDGET);
            assertThat(heldBy(rig.cluster.servers().getFirst())).isLessThan(BUDGET);
        }

        assertThat(saved * MIB).isGreaterThan(BUDGET);
    }
}
