package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's word does not outweigh what a server knows about its own disk. */
class TrustDiskTest {
    private final Rig rig = new Rig();
    private final SimServer server = rig.cluster.servers().getFirst();
    private final int depot = rig.depotOf("host-1");

    @ParameterizedTest
    @CsvSource({"damaged", "older", "empty"})
    void aLogThatIsKnownToHaveLostEntriesIsTrustedOnlyIfTheLossIsAccepted(String disk) {
        Folder old = server.folder().copy();
        rig.create("a", "host-1");
        rig.send("a", "saved");
        rig.runSeconds(1);
        rig.cluster.servers().forEach(each -> each.machine().kill());
        switch (disk) {
            case "damaged" -> server.folder().disks().values().forEach(MemoryStorage::damage);
            case "older" -> server.swapFolder(old);
            default -> server.swapFolder(old.empty());
        }
        rig.cluster.restart(server.machine());
        rig.runSeconds(1);

        assertThatThrownBy(() -> trust(false)).hasMessageContaining(disk);
        assertThat(verified()).isFalse();

        trust(true);
        assertThat(verified()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aGroupThatWaitsForADeadMemberGoesOnAsTheManualSays(int rebooted) {
        rig.create("a", "host-1");
        rig.send("a", "before");
        SimServer dead = rig.cluster.servers().getLast();
        dead.machine().kill();
        List<SimServer> trusted = List.copyOf(rig.cluster.servers().subList(0, rebooted));
        trusted.forEach(each -> each.machine().cutPower());
        trusted.forEach(each -> rig.cluster.restart(each.machine()));
        rig.runSeconds(30);
        assertThat(rig.cluster.leader(depot)).isEmpty();
        assertThat(server.members().get(depot).member().logStatus().waitingFor())
                .contains(dead.machine().name());

        for (SimServer each : trusted) {
            for (int group : each.members().keySet()) {
                rig.trustDisk(each.machine().name(), group, false);
            }
        }
        rig.cluster.administrator().replace(dead, () -> {});
        rig.until(rig.cluster.administrator()::idle);

        rig.send("a", "after");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("before", "after");
        assertThat(server.members().get(depot).member().logStatus().voters())
                .hasSize(3)
                .doesNotContain(dead.machine().name());
    }

    @Test
    void aWordThatWasHeldUpDoesNotCoverALaterBoot() {
        rig.create("a", "host-1");
        rig.cluster.servers().forEach(each -> each.machine().cutPower());
        rig.cluster.restart(server.machine());
        rig.runSeconds(1);
        var late = new ServerRequest.TrustDisk(
                server.members().get(depot).member().logStatus().boot(), true);
        server.machine().cutPower();
        rig.cluster.restart(server.machine());
        rig.runSeconds(1);

        assertThatThrownBy(
                        () -> rig.await(rig.client.callMember(server.machine().name(), depot, late)))
                .hasMessageContaining("restarted");
        assertThat(verified()).isFalse();

        trust(true);
        assertThat(verified()).isTrue();
    }

    @Test
    void aMemberThatIsLeavingGivesItsAccountToo() {
        String heir = rig.cluster.administrator().addSpare(server.machine()).name();
        rig.until(rig.cluster.administrator()::idle);
        rig.runSeconds(1);
        rig.cluster.servers().getLast().machine().kill();
        ClusterMap.Group moving =
                rig.cluster.founding().map().groups().getFirst().movingTo(List.of(heir));
        ClusterMap map = server.map();

        assertThat(rig.await(rig.client.status(new ClusterMap(
                        map.cluster(), map.version(), map.servers(), List.of(moving), List.of(), List.of(), 0))))
                .map(ServerAnswer.MemberStatus::server)
                .containsExactlyInAnyOrderElementsOf(moving.leaving());
    }

    private void trust(boolean acceptLoss) {
        rig.trustDisk(server.machine().name(), depot, acceptLoss);
    }

    private boolean verified() {
        return server.members().get(depot).member().logStatus().verified();
    }
}
