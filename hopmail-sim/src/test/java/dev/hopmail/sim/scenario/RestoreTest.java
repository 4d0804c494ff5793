package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Payload;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.restore.Restoration.Claim;
import dev.hopmail.core.roster.RosterAnswer;
import dev.hopmail.core.roster.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that has gone back serves nothing until an operator says so, and is right from then on. */
class RestoreTest {
    private final Rig rig = new Rig();
    private final List<SimServer> servers = rig.cluster.servers();

    @BeforeEach
    void saveMail() {
        rig.create("a", "host-1");
        rig.send("a", "copied");
        rig.awaitDiary("a", 1);
    }

    private boolean serves(int group) {
        return rig.cluster.leadingServer(group).isPresent();
    }

    private long groupsServing() {
        return rig.cluster.founding().map().groups().stream()
                .filter(group -> serves(group.id()))
                .count();
    }

    private void cutPower() {
        servers.forEach(server -> server.machine().cutPower());
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(5);
    }

    private void assertServesNewMail(String... earlier) {
        rig.await(rig.newClient().sender("ops/new").ask("a", "new"));
        List<String> expected = new ArrayList<>(List.of(earlier));
        expected.add("new");
        assertThat(rig.diary("a")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredClusterIsHeldUntilTheStepAndItsRunningHostsThenServe(boolean images) {
        UnaryOperator<Folder> how = images ? Folder::copy : Folder::copyFiles;
        Backup backup = new Backup(rig.cluster, servers, how);
        for (int terms = 0; terms < 5; terms++) {
            rig.runSeconds(1);
            cutPower();
        }
        rig.send("a", "lost");
        rig.awaitDiary("a", 2);

        backup.putBack();
        rig.runSeconds(5);
        cutPower();
        assertThat(groupsServing()).isZero();
        assertThat(rig.await(rig.client.status()))
                .filteredOn(ServerAnswer.MemberStatus::leading)
                .hasSize(5)
                .allMatch(leader -> leader.log().waitingFor().contains("hopmail restored"));

        assertThat(Backup.step(rig.cluster, Claim.BACKUP)).hasSize(5);
        assertServesNewMail("copied");
        assertThat(rig.await(rig.client.audit()))
                .anyMatch(entry -> entry.action().equals("restored"));
        assertThat(Backup.step(rig.cluster, Claim.BACKUP)).isEmpty();
        cutPower();
        assertThat(groupsServing()).isEqualTo(5);
    }

    @Test
    void aHostDropsACopyOfAnAgentThatRanAsManyTurnsInTheLostFuture() {
        rig.machine("host-2").kill();
        rig.await(rig.client.pause("a"));
        Backup backup = new Backup(rig.cluster);
        rig.await(rig.client.resume("a"));
        rig.send("a", "lost");
        rig.awaitDiary("a", 2);
        List<Long> attachments = new ArrayList<>();
        rig.drop(frame -> frame instanceof DepotFrame.Load load && !attachments.add(load.attachment()));

        backup.restore();
        rig.await(rig.client.resume("a"));
        assertServesNewMail("copied");
        assertThat(attachments).isNotEmpty().allMatch(number -> number > 1_000_000);
    }

    @Test
    void oneCopyAtATimeIsRepairedByItsPeersEvenAcrossPowerCuts() {
        for (SimServer server : servers) {
            new Backup(rig.cluster, List.of(server), Folder::copyFiles).putBack();
            cutPower();
            assertThat(groupsServing()).isEqualTo(5);
        }
        assertServesNewMail("copied");
    }

    @Test
    void aServerWithoutACopyStartsEmpty() {
        Backup backup = new Backup(rig.cluster, servers.subList(0, 1), Folder::copyFiles);
        servers.forEach(server -> server.machine().kill());
        servers.forEach(server -> server.swapFolder(server.folder().empty()));
        backup.putBack();
        servers.forEach(server -> rig.cluster.restart(server.machine()));

        assertThat(Backup.step(rig.cluster, Claim.BACKUP)).hasSize(5);
        assertServesNewMail("copied");
    }

    @Test
    void movedDisksNeedOnlyTheOperatorsWord() {
        new Backup(rig.cluster).putBack();
        assertThat(Backup.step(rig.cluster, Claim.EXACT)).hasSize(5);
        rig.send("a", "same lane");
        rig.awaitDiary("a", 2);
        assertServesNewMail("copied", "same lane");
    }

    @ParameterizedTest
    @ValueSource(strings = {"host-1", "host-3"})
    void copiesFromBeforeAndAfterAHopAreRefused(String behind) {
        Backup early = new Backup(rig.cluster);
        rig.move("a", "host-3");
        rig.runSeconds(3);
        List<Folder> late =
                servers.stream().map(server -> server.folder().copyFiles()).toList();
        early.putBack();
        servers.forEach(server -> server.machine().kill());
        int depot = rig.depotOf(behind);
        for (int i = 0; i < servers.size(); i++) {
            late.get(i).put(depot, servers.get(i).folder().disks().get(depot));
            servers.get(i).swapFolder(late.get(i));
            rig.cluster.restart(servers.get(i).machine());
        }

        for (Claim claim : Claim.values()) {
            assertThatThrownBy(() -> Backup.step(rig.cluster, claim))
                    .hasMessageContaining("is later than depot " + depot);
        }
        assertThat(groupsServing()).isZero();
    }

    @Test
    void aGroupThatWentBackAloneNeedsItsLossAccepted() {
        int depot = rig.depotOf("host-1");
        servers.forEach(server -> server.machine().kill());
        rig.onDisksOf(depot, MemoryStorage::markCopied);
        servers.forEach(server -> rig.cluster.restart(server.machine()));

        assertThatThrownBy(() -> Backup.step(rig.cluster, Claim.BACKUP))
                .hasMessageContaining("did not go back with depot " + depot);
        assertThat(Backup.step(rig.cluster, Claim.PARTIAL)).containsExactly("depot " + depot);
        assertServesNewMail("copied");
    }

    @Test
    void noLaneOfTheLostFutureOrOfTheCopyIsOpenAfterwards() {
        var copied = rig.await(rig.client.openLane("ops/copied", "a"));
        Backup backup = new Backup(rig.cluster);
        var lost = rig.await(rig.client.openLane("ops/scada", "a"));
        backup.restore();

        var standby = rig.await(rig.newClient().openLane("ops/scada", "a"));
        assertThat(standby.epoch()).isGreaterThan(lost.epoch());
        assertThat(rig.await(rig.client.post(copied, 1, Payload.of("late"), null))
                        .acknowledged())
                .isFalse();
    }

    @Test
    void norIsOneToAnAgentThatWasInAParcel() {
        var copied = rig.await(rig.client.openLane("ops/copied", "a"));
        Runnable release = rig.drop(frame -> frame instanceof ParcelFrame.Piece);
        rig.on("hop", (turn, _) -> turn.hop("host-3"));
        rig.send("a", "hop");
        rig.runSeconds(1);
        Backup backup = new Backup(rig.cluster);
        release.run();
        backup.restore();

        assertThat(rig.await(rig.newClient().post(copied, 1, Payload.of("late"), null))
                        .acknowledged())
                .isFalse();
        assertServesNewMail("copied", "hop");
    }

    @Test
    void norIsOneToAnAgentThatIsCreatedAgain() {
        Backup backup = new Backup(rig.cluster);
        rig.create("b", "host-1");
        var lost = rig.await(rig.client.openLane("ops/scada", "b"));
        backup.restore();

        rig.await(rig.newClient().create("b", Rig.TYPE, "host-1", null));
        assertThat(rig.await(rig.newClient().openLane("ops/scada", "b")).epoch())
                .isGreaterThan(lost.epoch());
    }

    @Test
    void evenInADepotThatTookNoPartInTheRestore() {
        Backup.restoreOnly(rig.cluster, rig.home());

        rig.create("b", "host-3");
        assertThat(rig.await(rig.client.openLane("ops/scada", "b")).epoch()).isGreaterThan(1_000_000);
    }

    @Test
    void aSpareWithALaterMapComesRoundAndNoBundlesNumberIsUsedAgain() throws NoSuchAlgorithmException {
        rig.cluster.administrator().addSpare(servers.getFirst().machine());
        rig.until(rig.cluster.administrator()::idle);
        SimServer spare = rig.cluster.servers().getLast();
        Backup backup = new Backup(rig.cluster, servers, Folder::copyFiles);
        deploy(1);
        long lost = deploy(2);
        rig.until(() -> spare.map().bundle() == lost);

        backup.putBack();
        rig.runSeconds(10);
        assertThatThrownBy(() -> Backup.step(rig.cluster, Claim.EXACT)).hasMessageContaining("newer map");
        Backup.step(rig.cluster, Claim.BACKUP);
        rig.until(() -> spare.map().bundle() == 0);
        long mended = deploy(3);
        assertThat(mended).isGreaterThan(lost);
        rig.until(
                () -> rig.cluster.servers().stream().allMatch(each -> each.map().bundle() == mended));
    }

    private long deploy(int content) throws NoSuchAlgorithmException {
        byte[] jar = {(byte) content};
        String digest =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(jar));
        ClientNode client = rig.newClient();
        rig.await(client.call(ClusterMap.ROSTER, new RosterRequest.PutPiece(digest, jar.length, 0, jar)));
        rig.await(client.call(ClusterMap.ROSTER, new RosterRequest.Deploy(digest, 1, "app.jar", List.of(), false)));
        return ((RosterAnswer.Bundles) rig.await(client.call(ClusterMap.ROSTER, new RosterRequest.ListBundles())))
                .active();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serversAddedSinceTheCopyDeleteAndOverwriteNothing(boolean beforeTheStep) {
        Backup backup = new Backup(rig.cluster);
        servers.forEach(rig.cluster.administrator()::addBeside);
        rig.until(rig.cluster.administrator()::idle);
        rig.runSeconds(2);
        List<SimServer> added = rig.cluster.servers().subList(3, 6);
        assertThat(servers).allMatch(server -> server.members().size() < 5);
        added.forEach(server -> server.machine().kill());

        backup.putBack();
        if (beforeTheStep) {
            // Only its map speaks.
            rig.drop(frame -> frame instanceof LogFrame);
            rig.cluster.restart(added.getLast().machine());
            rig.until(() ->
                    servers.stream().allMatch(server -> server.map().servers().size() == 6));
            rig.runSeconds(5);
        } else {
            rig.runSeconds(1);
            Backup.step(rig.cluster, Claim.BACKUP);
            added.forEach(server -> rig.cluster.restart(server.machine()));
            rig.runSeconds(20);
            assertThat(added).allMatch(server -> server.members().isEmpty());
            assertServesNewMail("copied");
        }
        assertThat(servers)
                .allSatisfy(
                        server -> assertThat(server.folder().disks().keySet()).isEqualTo(Set.of(0, 1, 2, 3, 4)));
    }
}
