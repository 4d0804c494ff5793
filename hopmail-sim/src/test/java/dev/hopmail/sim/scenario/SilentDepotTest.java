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

    private final List<SimMachine> servers =
            cluster.servers().stream().map(SimServer::machine).toList();
    private String silentHost;
    private String otherHost;
    private int silent;
    private List<SimMachine> others;

    SilentDepotTest() {
        silence("host-2", "host-1");
    }

    /** One of the roster's founders is in the depot of host-2, so the roster does not form without that depot. */
    private void silence(String host, String other) {
        silentHost = host;
        otherHost = other;
        silent = cluster.founding().host(host).depot();
        others = cluster.machines().stream()
                .filter(machine -> !cluster.founding().members(silent).contains(machine.name()))
                .toList();
    }

    private void startOthersAndFormTheRoster() {
        silence("host-1", "host-2");
        start(others);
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
    void oneThatHasNeverStartedHoldsUpOnlyItsOwnAgents() {
        startOthersAndFormTheRoster();
        create("first", otherHost);
        cutPower();
        create("second", otherHost);
        create("anywhere", "");
        assertThat(awaited()).isEmpty();
        assertThatThrownBy(() -> create("there", silentHost))
                .hasMessageContaining("depot " + silent + " has not answered");

        start(servers);
        create("there", silentHost);
    }

    @Test
    void oneThatHasRunHoldsUpAllUntilItIsBackAndStatusNamesIt() {
        start(cluster.machines());
        cutPower();
        assertThatThrownBy(() -> create("first", otherHost))
                .hasMessageContaining("depot " + silent + " has not answered");
        assertThat(awaited()).containsExactly(silent);

        start(servers);
        create("first", otherHost);
        assertThat(awaited()).isEmpty();
    }

    @Test
    void aRestartOfAllProcessesWaitsForNone() {
        start(cluster.machines());
        servers.forEach(SimMachine::kill);
        start(others);
        create("first", otherHost);
    }

    private void createInALateDepotThatFallsSilent() {
        List<String> witnesses =
                cluster.founding().members(cluster.founding().host(otherHost).depot());
        servers.stream().filter(server -> witnesses.contains(server.name())).forEach(SimMachine::cutPower);
        List<SimMachine> late =
                servers.stream().filter(server -> !others.contains(server)).toList();
        start(late);
        create("twice", silentHost);
        late.forEach(SimMachine::cutPower);
    }

    @Test
    void aHomeThatWentBackToBeforeItMetADepotCreatesNoNameTwice() {
        start(others);
        Images images = new Images(cluster, home);
        createInALateDepotThatFallsSilent();
        images.putBack();
        start(others);

        assertThatThrownBy(() -> create("twice", otherHost))
                .hasMessageContaining("depot " + silent + " has not answered");
    }

    @KnownIssue
    void norDoesOneWhoseRosterWentBackAsFar() {
        startOthersAndFormTheRoster();
        Throwable refusal = createAgainAfterAllGoBackBut(List.of());
        ExpectedFailure.rightBehaviour(() -> assertThat(refusal).isNotNull());
    }

    /** The images are from before the roster first formed, since one of its founders is in that depot. */
    @Test
    void norOneWhoseRosterIsSilentWhileNoRunningServerKnowsOfTheDepot() {
        start(others);
        assertThat(createAgainAfterAllGoBackBut(cluster.founding().members(ClusterMap.ROSTER)))
                .hasMessageContaining("has not answered");
    }

    @Test
    void aRosterThatHasRunHoldsUpAllUntilItIsBack() {
        start(cluster.machines());
        servers.forEach(SimMachine::cutPower);
        List<String> roster = cluster.founding().members(ClusterMap.ROSTER);
        start(servers.stream()
                .filter(server -> !others.contains(server) || !roster.contains(server.name()))
                .toList());
        assertThat(awaited()).containsExactly(ClusterMap.ROSTER);
        assertThat(catchThrowable(() -> create("first", otherHost))).isNotNull();

        start(servers);
        create("second", otherHost);
    }

    private Throwable createAgainAfterAllGoBackBut(List<String> off) {
        Map<SimServer, Folder> images = new LinkedHashMap<>();
        cluster.servers().stream()
                .filter(server ->
                        server.machine().up() && !off.contains(server.machine().name()))
                .forEach(server -> images.put(server, server.folder().copy()));
        createInALateDepotThatFallsSilent();
        servers.stream().filter(SimMachine::up).forEach(SimMachine::cutPower);
        cluster.host(otherHost).machine().kill();
        images.forEach(SimServer::swapFolder);
        start(images.keySet().stream().map(SimServer::machine).toList());

        return catchThrowable(() -> create("twice", otherHost));
    }
}
