package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.node.Tuning;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host takes no agent that its heap cannot hold. Each of these has room for two. */
class HostRoomTest {
    private final Rig rig = new Rig(3, 3, Tuning.DEFAULT);

    private void createLarge(String agent, String host) {
        rig.cluster.hosts().forEach(each -> each.limitHeap(16 << 20));
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("page"), new byte[1_800 << 10]));
        rig.create(agent, host);
        rig.await(rig.sender.ask(agent, "grow"));
    }

    @Test
    void theAgentsOfADeadHostWaitWithAnAlertUntilAHostHasRoom() {
        for (String host : List.of("host-1", "host-2", "host-3")) {
            Rig.numbered(host + "-agent-", 2).forEach(agent -> createLarge(agent, host));
        }
        List<String> homeless = Rig.numbered("host-1-agent-", 2);

        rig.machine("host-1").kill();
        homeless.forEach(agent -> rig.send(agent, "next"));
        rig.runSeconds(20);

        for (String agent : homeless) {
            assertThat(rig.diary(agent)).containsExactly("grow");
            assertThat(rig.alerts()).contains("no-room " + agent);
        }

        rig.cluster.restart(rig.machine("host-1"));
        rig.runSeconds(120);
        homeless.forEach(agent -> assertThat(rig.awaitDiary(agent, 2)).containsExactly("grow", "next"));
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void anAgentThatStaysWaitsForRoomOnItsOwnHost() {
        rig.on("arrival", (turn, _) -> turn.stay());
        List<String> agents = Rig.numbered("agent-", 3);
        agents.forEach(agent -> createLarge(agent, "host-1"));
        rig.await(rig.client.pause("agent-0"));
        rig.await(rig.client.resume("agent-0"));
        rig.send("agent-0", "next");
        rig.runSeconds(10);
        assertThat(rig.alerts()).containsExactly("no-room agent-0");

        rig.await(rig.client.retire("agent-1"));

        assertThat(rig.awaitDiary("agent-0", 2)).containsExactly("grow", "next");
        assertThat(rig.hostOf("agent-0")).isEqualTo("host-1");
    }

    @Test
    void agentsThatOutgrowTheirHostMoveToOthers() {
        rig.cluster.hosts().forEach(each -> each.limitHeap(16 << 20));
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("page " + turn.get(Rig.COUNT, 0)), new byte[100 << 10]));
        List<String> agents = Rig.numbered("agent-", 8);
        agents.forEach(agent -> rig.create(agent, "host-1"));

        for (int i = 0; i < 10; i++) {
            agents.forEach(agent -> rig.await(rig.sender.ask(agent, "grow")));
        }

        assertThat(agents).allSatisfy(agent -> assertThat(rig.diary(agent)).hasSize(10));
        assertThat(agents).map(rig::hostOf).filteredOn("host-1"::equals).hasSizeBetween(4, 6);
    }

    @Test
    void anAgentThatStaysAndOutgrowsItsHostWaitsWithAnAlert() {
        rig.on("arrival", (turn, _) -> turn.stay());
        Rig.numbered("agent-", 4).forEach(agent -> createLarge(agent, "host-1"));
        rig.send("agent-3", "next");
        rig.runSeconds(10);
        assertThat(rig.alerts()).containsExactly("no-room agent-3");

        rig.await(rig.client.retire("agent-0"));
        rig.await(rig.client.retire("agent-1"));

        assertThat(rig.awaitDiary("agent-3", 2)).containsExactly("grow", "next");
        assertThat(rig.hostOf("agent-3")).isEqualTo("host-1");
    }
}
