package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.client.Precondition;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class StagedDeployTest {
    private final Rig rig = new Rig();
    private final RosterDesk desk = new RosterDesk(rig);
    private final CompletableFuture<Void> fetched = new CompletableFuture<>();

    private void deployWhileFetching(List<String> hosts) {
        rig.runSeconds(1);
        hosts.forEach(host -> rig.cluster.host(host).holdCodeUntil(fetched));
        desk.deploy(new byte[2 << 20], "New");
    }

    private List<String> allHosts() {
        return desk.current().map().hosts().stream().map(ClusterMap.Host::name).toList();
    }

    private List<Long> activeAndStaged() {
        RosterAnswer.Bundles stored = (RosterAnswer.Bundles) desk.ask(new RosterRequest.ListBundles());
        return List.of(stored.active(), stored.staged());
    }

    @Test
    void aLargeJarIsActiveOnceHostsHaveItThoughTheRostersLeaderIsLost() {
        deployWhileFetching(allHosts());
        rig.runSeconds(10);
        rig.isolate(rig.leaderOf(ClusterMap.ROSTER).machine());
        rig.runSeconds(20);
        assertThat(activeAndStaged()).containsExactly(0L, 1L);

        fetched.complete(null);
        rig.runSeconds(2);
        assertThat(activeAndStaged()).containsExactly(1L, 0L);
    }

    @Test
    void anOfflineHostDelaysNobody() {
        rig.runSeconds(1);
        rig.isolate(rig.machine("host-1"));
        deployWhileFetching(List.of("host-1"));
        rig.runSeconds(2);
        assertThat(activeAndStaged()).containsExactly(1L, 0L);
    }

    @Test
    void aHopToASlowHostWaitsWhileItsAgentRunsOn() {
        String slow = allHosts().getLast();
        rig.create("a", "host-1");
        assertThat(rig.depotOf(slow)).isNotEqualTo(rig.depotOf("host-1"));
        deployWhileFetching(List.of(slow));
        rig.runSeconds(8);
        assertThat(activeAndStaged()).containsExactly(1L, 0L);

        var hop = rig.client.move("a", slow);
        for (int second = 0; second < 8; second++) {
            rig.send("a", "m" + second);
            rig.runSeconds(1);
            assertThat(rig.diary("a").getLast()).contains("m" + second);
            assertThat(rig.hostOf("a")).isEqualTo("host-1");
        }
        fetched.complete(null);
        assertThat(rig.await(hop).host()).isEqualTo(slow);
    }

    @Test
    void activatingTheActiveVersionCallsItOff() {
        deployWhileFetching(allHosts());
        assertThatThrownBy(() -> desk.deploy(2, "Other")).hasMessageContaining("lacks New");
        desk.ask(new RosterRequest.Activate(0));
        fetched.complete(null);
        rig.runSeconds(10);
        assertThat(activeAndStaged()).containsExactly(0L, 0L);
    }

    @Test
    void aJarThatNoHostCanLoadDoesNotStayStaged() {
        deployWhileFetching(allHosts());
        rig.runSeconds(121);
        assertThat(activeAndStaged()).containsExactly(1L, 0L);
    }

    /** Gives an order as a gateway does, and returns what repeats it. */
    private Supplier<Answer> activateWithTag(long version) {
        long count = rig.await(rig.client.rosterOrders());
        Precondition tag = new Precondition(desk.current().map().era(), count, count + 1);
        Supplier<Answer> order = () -> rig.await(rig.client.order(new RosterRequest.Activate(version), tag));
        var _ = order.get();
        return order;
    }

    @Test
    void everyOrderForAVersionThatWasCalledOffIsRefusedWhenRepeated() {
        deployWhileFetching(allHosts());
        List<Supplier<Answer>> calledOff = List.of(activateWithTag(1), activateWithTag(1));
        desk.ask(new RosterRequest.Activate(0));
        Supplier<Answer> replaced = activateWithTag(1);
        desk.deploy(2, "New");
        Supplier<Answer> obeyed = activateWithTag(1);
        fetched.complete(null);
        rig.runSeconds(2);

        calledOff.forEach(order -> assertThatThrownBy(order::get).hasMessageContaining("before it became active"));
        assertThatThrownBy(replaced::get).hasMessageContaining("before it became active");
        assertThat(((RosterAnswer.Bundles) obeyed.get()).active()).isOne();
    }

    @Test
    void aHopToAHostThatLacksTheActiveJarStillWaitsWhileTheNextIsStaged() {
        String slow = allHosts().getLast();
        rig.create("a", "host-1");
        deployWhileFetching(List.of(slow));
        rig.runSeconds(15);
        var _ = rig.client.move("a", slow);
        allHosts().forEach(host -> rig.cluster.host(host).holdCodeUntil(fetched));
        desk.deploy(new byte[3 << 20], "New");
        rig.runSeconds(15);

        assertThat(activeAndStaged()).containsExactly(1L, 2L);
        assertThat(rig.hostOf("a")).isEqualTo("host-1");
    }

    @Test
    void aVersionStaysStagedWhileHostsComeBackFromAPowerCut() {
        List<String> hosts = allHosts();
        deployWhileFetching(hosts);
        hosts.forEach(host -> rig.machine(host).kill());
        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        assertThat(activeAndStaged()).containsExactly(0L, 1L);
        rig.runSeconds(8);
        for (String host : hosts) {
            rig.cluster.host(host).keepBundle(0);
            rig.cluster.restart(rig.machine(host));
        }
        rig.runSeconds(30);
        assertThat(activeAndStaged()).containsExactly(0L, 1L);

        fetched.complete(null);
        rig.runSeconds(2);
        assertThat(activeAndStaged()).containsExactly(1L, 0L);
    }
}
