package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which creations wait, after a cold election, for a depot that does not answer. */
class SilentDepotTest {
    private final World world = new World(1);
    private final SimCluster cluster = new SimCluster(
            world,
            new Shape(18, 3, 1, Shape.numberedHosts(2), 1, World.MILLI, 256 << 10, Tuning.DEFAULT, LogTuning.DEFAULT),
            new Software(Map.of("Idle", _ -> (_, _) -> {}), _ -> Map.of()));
    private final int home = cluster.founding().homes().getFirst();
    private final int silent = cluster.founding().host("host-2").depot();
    private final List<SimMachine> servers =
            cluster.servers().stream().map(SimServer::machine).toList();
    private final List<String> roster = cluster.founding().members(ClusterMap.ROSTER);
    /** The roster shares a server with the silent depot, which has no majority with that alone. */
    private final List<SimMachine> others = cluster.machines().stream()
            .filter(machine -> roster.contains(machine.name()) || !isOfSilentDepot(machine))
            .toList();

    private boolean isOfSilentDepot(SimMachine machine) {
        return cluster.founding().members(silent).contains(machine.name());
    }

    private void start(List<SimMachine> machines) {
        machines.forEach(cluster::restart);
        world.runFor(10 * World.SECOND);
    }

    private void cutPower() {
        servers.stream().filter(SimMachine::up).forEach(SimMachine::cutPower);
        start(others);
    }

    private <T> T await(CompletableFuture<T> answer) {
        world.runFor(10 * World.SECOND);
        assertThat(answer).isDone();
        return answer.join();
    }

    private void create(String agent, String host) {
        await(cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(5)).create(agent, "Idle", host, null));
    }

    private List<Integer> awaited() {
        String leader = cluster.leadingServer(home).orElseThrow().machine().name();
        var status = await(cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(5))
                .callMember(leader, home, new ServerRequest.GetStatus()));
        return ((ServerAnswer.MemberStatus) status).awaited();
    }

    @Test
    void inANewClusterOneThatHasNeverStartedHoldsUpOnlyItsOwnAgents() {
        start(others);
        create("first", "host-1");
        cluster.leadingServer(home).orElseThrow().machine().kill();
        start(others);
        create("second", "host-1");
        create("anywhere", "");
        assertThat(awaited()).isEmpty();
        assertThatThrownBy(() -> create("there", "host-2"))
                .hasMessageContaining("depot " + silent + " has not answered");

        start(servers);
        create("there", "host-2");
    }

    @Test
    void afterAPowerCutItHoldsUpAllUntilItStartsAndStatusNamesIt() {
        start(others);
        cutPower();
        assertThatThrownBy(() -> create("first", "host-1"))
                .hasMessageContaining("depot " + silent + " has not answered");
        assertThat(awaited()).containsExactly(silent);

        start(servers);
        create("first", "host-1");
    }

    @Test
    void oneThatHasRunHoldsUpAllUntilItIsBackAndStatusNamesIt() {
        start(cluster.machines());
        cutPower();
        assertThatThrownBy(() -> create("first", "host-1"))
                .hasMessageContaining("depot " + silent + " has not answered");
        assertThat(awaited()).containsExactly(silent);

        start(servers);
        create("first", "host-1");
        assertThat(awaited()).isEmpty();
    }

    @Test
    void aRestartOfAllProcessesWaitsForNone() {
        start(cluster.machines());
        servers.forEach(SimMachine::kill);
        start(others);
        create("first", "host-1");
    }

    private void createInALateDepotThatFallsSilent() {
        List<String> witnesses =
                cluster.founding().members(cluster.founding().host("host-1").depot());
        servers.stream().filter(server -> witnesses.contains(server.name())).forEach(SimMachine::cutPower);
        List<SimMachine> late =
                servers.stream().filter(server -> !others.contains(server)).toList();
        start(late);
        create("twice", "host-2");
        late.forEach(SimMachine::cutPower);
    }

    @Test
    void aHomeThatWentBackToBeforeItMetADepotCreatesNoNameTwice() {
        start(others);
        Images images = new Images(cluster, home);
        createInALateDepotThatFallsSilent();
        images.putBack();
        start(others);

        assertThatThrownBy(() -> create("twice", "host-1"))
                .hasMessageContaining("depot " + silent + " has not answered");
    }

    @Test
    void norDoesOneWhoseRosterWentBackAsFar() {
        Throwable refusal = createAgainAfterAllGoBackBut(List.of());
        assertThat(refusal).hasMessageContaining("depot " + silent + " has not answered");
    }

    @Test
    void norOneWhoseRosterIsSilentWhileNoRunningServerKnowsOfTheDepot() {
        Throwable refusal = createAgainAfterAllGoBackBut(roster);
        assertThat(refusal).hasMessageContaining("depot " + silent + " has not answered");
    }

    @Test
    void aRosterThatHasRunHoldsUpAllUntilItIsBack() {
        start(cluster.machines());
        servers.forEach(SimMachine::cutPower);
        start(servers.stream()
                .filter(server -> isOfSilentDepot(server) || !roster.contains(server.name()))
                .toList());
        assertThat(awaited()).containsExactly(ClusterMap.ROSTER);
        assertThat(catchThrowable(() -> create("first", "host-1"))).isNotNull();

        start(servers);
        create("second", "host-1");
    }

    private Throwable createAgainAfterAllGoBackBut(List<String> off) {
        start(others);
        Map<SimServer, Folder> images = new LinkedHashMap<>();
        cluster.servers().stream()
                .filter(server ->
                        server.machine().up() && !off.contains(server.machine().name()))
                .forEach(server -> images.put(server, server.folder().copy()));
        createInALateDepotThatFallsSilent();
        servers.stream().filter(SimMachine::up).forEach(SimMachine::cutPower);
        cluster.host("host-1").machine().kill();
        images.forEach(SimServer::swapFolder);
        start(images.keySet().stream().map(SimServer::machine).toList());

        return catchThrowable(() -> create("twice", "host-1"));
    }
}
