package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Agents that did not choose their new host do not wait for its line. */
final class ThinDestinationTest {
    private final Rig rig = new Rig();
    private final Set<String> running = new HashSet<>();

    /** Of every fifty, one has 512 KiB. */
    private List<String> populate(int count) {
        rig.on("arrival", (turn, _) -> {
            if (turn.get(StateKey.bytes("state")).isEmpty()) {
                turn.set(StateKey.bytes("state"), new byte[turn.self().matches("a\\d*[49]9") ? 512 << 10 : 1 << 10]);
            }
            running.add(turn.self());
        });
        List<String> agents = Rig.numbered("a", count);
        agents.stream()
                .map(agent -> rig.client.create(agent, Rig.TYPE, "host-1", null))
                .toList()
                .forEach(rig::await);
        rig.runSeconds(3);
        running.clear();
        return agents;
    }

    @ParameterizedTest
    @ValueSource(strings = {"host", "depot"})
    void aRescueDoesNotWaitForAThinLine(String behindIt) {
        List<String> agents = populate(1_500);
        List<SimMachine> thin = behindIt.equals("host")
                ? List.of(rig.machine("host-5"))
                : List.of(rig.leaderOf(rig.depotOf("host-5")).machine(), rig.machine("host-5"), rig.machine("host-6"));
        rig.network.bandwidth(thin, 1_000_000);

        rig.machine("host-1").kill();
        rig.runSeconds(behindIt.equals("host") ? 4 : 6);

        assertThat(running).hasSameSizeAs(agents);
    }

    @Test
    void anAgentThatReachesNoHostIsTriedEverMoreSeldomAndIsNotBlamed() {
        populate(1);
        Runnable mend = rig.network.hold(frame -> frame instanceof DepotFrame.Load);
        rig.machine("host-1").kill();
        rig.runSeconds(12);
        mend.run();
        rig.runSeconds(1);

        // The rescue, and then a try after each of 1.5, 3 and 6 s.
        List<AgentInfo.Hop> hops = rig.inspect("a0").trail().stream().skip(1).toList();
        assertThat(hops).hasSize(4).allMatch(hop -> hop.cause() == Arrival.Cause.RECOVERED);
        assertThat(hops).extracting(AgentInfo.Hop::host).doesNotHaveDuplicates();
        assertThat(running).containsExactly("a0");
        assertThat(rig.inspect("a0").problem()).isEmpty();
    }

    @Test
    void anAgentWithASlowFirstTurnStays() {
        populate(1);
        rig.allowBlocking();
        rig.on("arrival", (_, _) -> Fiber.sleep(5 * World.SECOND));
        rig.machine("host-1").kill();
        rig.runSeconds(8);

        assertThat(rig.inspect("a0").trail()).hasSize(2);
    }

    @Test
    void agentsThatGoBackToTheHostThatTheyChoseWaitForIt() {
        List<String> agents = populate(40);
        rig.machine("host-1").kill();
        rig.runSeconds(2);
        rig.cluster.restart(rig.machine("host-1"));
        Runnable mend = rig.network.hold(frame -> frame instanceof DepotFrame.Load);
        rig.runSeconds(20);
        mend.run();
        rig.runSeconds(1);

        assertThat(agents)
                .allSatisfy(agent -> assertThat(rig.inspect(agent).trail())
                        .extracting(AgentInfo.Hop::host)
                        .containsExactly("host-1", "host-2", "host-1"));
    }

    @Test
    void anAgentThatOnlyWaitsForAJarStays() {
        populate(1);
        CompletableFuture<Void> fetched = new CompletableFuture<>();
        rig.cluster.hosts().forEach(host -> host.holdCodeUntil(fetched));
        new RosterDesk(rig).deploy(1, Rig.TYPE);
        rig.runSeconds(1);
        rig.machine("host-1").kill();
        rig.runSeconds(12);
        assertThat(running).isEmpty();
        fetched.complete(null);
        rig.runSeconds(1);

        assertThat(running).containsExactly("a0");
        assertThat(rig.inspect("a0").trail()).hasSize(2);
    }
}
