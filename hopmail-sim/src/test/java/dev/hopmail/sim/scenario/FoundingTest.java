package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that are installed again are the same as at their first start. They wait for an operator's word. */
class FoundingTest {
    private final Rig rig = new Rig(2, 1, Tuning.DEFAULT);
    private final List<SimServer> servers = rig.cluster.servers();
    private final List<ClusterMap.Group> groups = rig.cluster.founding().map().groups();

    private void saveMail() {
        rig.create("a", "host-1");
        rig.send("a", "saved");
        rig.awaitDiary("a", 1);
        rig.runSeconds(2);
    }

    private void reinstallServers() {
        servers.forEach(server -> server.machine().cutPower());
        servers.forEach(server -> server.swapFolder(server.folder().empty()));
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(10);
    }

    private void stopHosts() {
        rig.cluster.hosts().forEach(host -> host.machine().kill());
    }

    private void expectToWait() {
        assertThat(Calling.problem(rig, rig.newClient().inspect("a"))).isEqualTo(Problem.TIMEOUT);
        assertThat(Calling.problem(rig, rig.newClient().create("a", Rig.TYPE, "host-1", null)))
                .isEqualTo(Problem.TIMEOUT);
        assertThat(Calling.problem(rig, rig.newClient().sender("ops/new").send("a", "refused")))
                .isEqualTo(Problem.TIMEOUT);
        assertThat(servers.stream().flatMap(server -> server.members().values().stream()))
                .isNotEmpty()
                .allMatch(running -> running.member().logStatus().awaitsFounding());
    }

    private long bootOf(SimServer server) {
        var answer =
                rig.newClient().callMember(server.machine().name(), Link.SUPERVISOR, new SupervisorRequest.GetBoot());
        return ((RosterAnswer.Boot) rig.await(answer)).boot();
    }

    private void permit(SimServer server, long boot) {
        ClientNode client = rig.newClient();
        rig.await(
                client.callMember(server.machine().name(), Link.SUPERVISOR, new ServerRequest.TrustDisk(boot, false)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void reinstalledServersServeNobodyHoweverFewHostsRun(int stopped) {
        saveMail();
        rig.cluster.hosts().stream()
                .limit(stopped)
                .forEach(host -> host.machine().kill());
        reinstallServers();
        expectToWait();

        stopHosts();
        servers.forEach(server -> server.machine().cutPower());
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(30);
        expectToWait();
    }

    @Test
    void aRestoreEndsTheWaitAndTheyWaitAfterTheNextLossToo() {
        saveMail();
        Backup backup = new Backup(rig.cluster);
        reinstallServers();
        backup.restore();
        rig.runSeconds(5);
        assertThat(rig.diary("a")).containsExactly("saved");

        reinstallServers();
        expectToWait();
    }

    @Test
    void anOperatorsWordFoundsTheRosterAndTheHomesAndTheDepotsFollow() {
        stopHosts();
        reinstallServers();
        servers.stream()
                .filter(server -> groups.stream()
                        .anyMatch(group -> group.kind() != ClusterMap.Kind.DEPOT
                                && group.runsOn(server.machine().name())))
                .forEach(server -> permit(server, bootOf(server)));
        rig.runSeconds(5);

        assertThat(groups).allMatch(group -> rig.cluster.leader(group.id()).isPresent());
    }

    @Test
    void aLateCopyOfThatWordFoundsNothing() {
        saveMail();
        List<Long> boots = servers.stream().map(this::bootOf).toList();
        reinstallServers();

        for (SimServer server : servers) {
            assertThatThrownBy(() -> permit(server, boots.get(servers.indexOf(server))))
                    .hasMessageContaining("has restarted");
        }
        expectToWait();
    }

    @Test
    void aHomeWhoseServersWereReinstalledIsNotFoundedOnTheRostersWord() {
        saveMail();
        servers.forEach(server -> server.machine().cutPower());
        servers.forEach(server -> server.folder().put(rig.home(), new MemoryStorage(1)));
        servers.forEach(SimServer::loseFoundingMarks);
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(10);

        assertThat(rig.cluster.leader(ClusterMap.ROSTER)).isPresent();
        assertThat(servers.stream().filter(server -> server.members().containsKey(rig.home())))
                .isNotEmpty()
                .allMatch(server ->
                        server.members().get(rig.home()).member().logStatus().awaitsFounding());
    }
}
