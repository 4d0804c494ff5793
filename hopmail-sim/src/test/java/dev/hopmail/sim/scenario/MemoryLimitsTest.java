package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimServer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ways past the limits on memory. See journal/past-the-memory-limits.md. */
class MemoryLimitsTest {
    private static final int MIB = 1 << 20;
    private static final int BUDGET = 32 * MIB;

    private static long heldBy(SimServer server) {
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

    @KnownIssue
    void soDoDepotsThatGrowAtOnce() {
        long held = growSixDepots(0);

        rightBehaviour(() -> assertThat(held).isLessThanOrEqualTo(BUDGET));
    }

    @KnownIssue
    void anAgentThatOnlyPassesMailOnStaysWithinTheLimitForOneAgent() {
        Rig rig = new Rig();
        // Just over 1 MiB, so it counts as two.
        Payload letter = new Payload("String", ("\"pass\"" + " ".repeat(MIB)).getBytes(StandardCharsets.UTF_8));
        rig.on("pass", (turn, _) -> {
            int count = turn.get(Rig.COUNT, 0);
            // With a diary its turns would add something.
            turn.remove(StateKey.of("line " + (count - 1), String.class));
            turn.send("absent-" + count, new byte[MIB + 1]);
        });
        rig.create("relay", "host-1");
        for (int i = 0; i < 135; i++) {
            rig.await(rig.sender.send("relay", letter));
        }
        rig.runSeconds(1);
        long outboxBytes = rig.inspect("relay").outbox() * 2L * MIB;

        rightBehaviour(() -> assertThat(outboxBytes).isLessThanOrEqualTo(Limits.AGENT_BYTES));
    }
}
