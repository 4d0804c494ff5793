package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.WaitsEndTest.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.HostFrame;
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

    /** An agent in each of six depots is told to add 7 MiB. */
    private static Rig beginGrowing(double secondsApart) {
        Rig rig = new Rig(6, 1, Tuning.DEFAULT);
        rig.cluster.servers().forEach(server -> server.withoutSpill().memory(BUDGET));
        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(30);
        rig.on(
                "grow",
                (turn, _) ->
                        Rig.numbered("page ", 14).forEach(page -> turn.set(StateKey.bytes(page), rig.noise(MIB / 2))));
        List<String> hosts = Shape.numberedHosts(6);
        for (String host : hosts) {
            rig.create(host, host);
            rig.await(rig.sender.ask(host, "hello"));
        }
        for (String agent : hosts) {
            var _ = rig.sender.send(agent, "grow");
            rig.runSeconds(secondsApart);
        }
        return rig;
    }

    /** Gives what a server then holds. */
    private static long growSixDepots(double secondsApart) {
        Rig rig = beginGrowing(secondsApart);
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
    void soDoThoseWhoseHeldTurnsEndTogether() {
        Rig rig = beginGrowing(0);
        rig.until(() -> rig.alerts().stream()
                        .filter(alert -> alert.startsWith("memory-held"))
                        .count()
                >= 5);
        Runnable deliver = rig.network.hold(HostFrame.Turned.class::isInstance);
        rig.runSeconds(8);
        deliver.run();
        rig.runSeconds(5);

        assertThat(heldBy(rig.cluster.servers().getFirst())).isBetween(BUDGET / 2L, (long) BUDGET);
    }

    @Test
    void aServerThatIsDownHoldsUpNoLargeTurnOrHop() {
        Rig rig = new Rig();
        WaitsEndTest.limitMemory(rig, 2L * BUDGET);
        rig.on(
                "grow",
                (turn, _) -> turn.set(
                        StateKey.bytes("page " + turn.get(Rig.COUNT, 0)),
                        new byte[turn.self().equals("hopper") ? 2 * MIB : 22 * MIB]));
        rig.create("hopper", "host-1");
        rig.create("giant", "host-1");
        rig.cluster.servers().getFirst().machine().kill();
        rig.await(rig.sender.ask("hopper", "grow"));

        assertThat(rig.move("hopper", "host-3").host()).isEqualTo("host-3");
        rig.await(rig.sender.ask("giant", "grow"));
    }

    @Test
    void hopsFromSeveralDistrictsDoNotCountOnTheSameDisk() {
        Rig rig = new Rig(9, 3, 1, Tuning.DEFAULT);
        WaitsEndTest.limitMemory(rig, 64 * MIB);
        List<String> hosts = List.of("host-1", "host-2");
        SimServer small = onlyIn(rig, "host-3", hosts).getFirst();
        long quota = 32 * MIB;
        small.quota(quota);
        rig.on("load", (turn, _) -> Rig.numbered("", 64).forEach(_ -> turn.send("absent", padded("job", 32 << 10))));
        for (String host : hosts) {
            rig.create("from-" + host, host);
            Rig.numbered("", 12).forEach(_ -> rig.await(rig.sender.ask("from-" + host, "load")));
        }
        rig.runSeconds(3);

        for (String host : hosts) {
            var _ = rig.client.move("from-" + host, "host-3");
        }
        rig.runSeconds(15);

        assertThat(small.spill().usedBytes()).isLessThanOrEqualTo(quota);
        List<String> agents = hosts.stream().map(host -> "from-" + host).toList();
        assertThat(agents).extracting(rig::hostOf).containsOnlyOnce("host-3");
        agents.forEach(agent -> rig.await(rig.sender.ask(agent, "still running")));

        small.quota(8 * quota);
        rig.until(() -> agents.stream().map(rig::hostOf).allMatch("host-3"::equals));
    }

    /** The servers of that host's depot which the others' depots do not have. */
    private static List<SimServer> onlyIn(Rig rig, String host, List<String> others) {
        return rig.cluster.servers().stream()
                .filter(server -> server.members().containsKey(rig.depotOf(host))
                        && others.stream().noneMatch(other -> server.members().containsKey(rig.depotOf(other))))
                .toList();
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
