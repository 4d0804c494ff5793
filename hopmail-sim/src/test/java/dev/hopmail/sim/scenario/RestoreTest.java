package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Admissions;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.home.HomeItem;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Restorer;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.StagingRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore begins a new era that has just the backup's state, whatever the old one still does. */
class RestoreTest {
    private final Rig rig = new Rig(4, 6, 2, Tuning.DEFAULT);
    private final List<SimServer> servers = rig.cluster.servers();

    @BeforeEach
    void saveMail() {
        rig.create("a", "host-1");
        rig.send("a", "copied");
        rig.awaitDiary("a", 1);
    }

    private Backup backUpAndGoOn() {
        Backup backup = new Backup(rig.cluster);
        rig.send("a", "lost");
        rig.awaitDiary("a", 2);
        return backup;
    }

    private void startOn(SimServer server, Folder folder) {
        server.machine().kill();
        server.swapFolder(folder);
        rig.cluster.restart(server.machine());
    }

    private void assertServesNewMail(String... earlier) {
        rig.runSeconds(3);
        rig.await(rig.newClient().sender("ops/new").ask("a", "new"));
        List<String> expected = new ArrayList<>(List.of(earlier));
        expected.add("new");
        assertThat(rig.diary("a")).isEqualTo(expected);
    }

    @Test
    void runningHostsServeTheBackupsStateAlsoAfterAPowerCut() {
        backUpAndGoOn().restore();

        assertServesNewMail("copied");
        assertThat(rig.await(rig.client.audit()))
                .anyMatch(entry -> entry.action().equals("restore"));
        servers.forEach(server -> server.machine().cutPower());
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        assertServesNewMail("copied", "new");
    }

    /** The rig admits held hosts, so their serving does not show this. */
    @Test
    void nobodyIsHeldIfTheRosterServes() {
        Backup backup = backUpAndGoOn();

        assertThat(List.of(backup.restore(), backup.restore(), new Backup(rig.cluster).salvage()))
                .noneMatch(plan -> new Admissions(plan.map().revoked()).holdsAny());
    }

    @Test
    void itNeedsNoDataAndNoQuorumOnTheServers() {
        Backup backup = backUpAndGoOn();
        servers.forEach(server -> startOn(server, server.folder().empty()));

        backup.restore();

        assertServesNewMail("copied");
    }

    @Test
    void theSameBackupCanBeRestoredAgainAndSoCanOneOfTheNewEra() {
        Backup backup = backUpAndGoOn();
        backup.restore();
        assertServesNewMail("copied");
        Backup later = new Backup(rig.cluster);
        backup.restore();
        rig.runSeconds(3);
        assertThat(rig.diary("a")).containsExactly("copied");

        assertThat(later.restore().map().restores()).hasSize(2);

        assertServesNewMail("copied", "new");
    }

    @Test
    void aServerThatWasOffIsRevokedAndServesNothingWhenItIsBack() {
        Backup backup = backUpAndGoOn();
        SimServer off = servers.getFirst();
        off.machine().kill();

        ClusterMap map = backup.restore().map();

        assertThat(map.revokedServers()).containsExactly(off.machine().name());
        assertThat(map.servers()).hasSize(3);
        rig.cluster.restart(off.machine());
        assertServesNewMail("copied");
        rig.until(() -> off.era().number() == map.era());
        assertThat(off.members()).isEmpty();
        assertServesNewMail("copied", "new");
    }

    @Test
    void mostOfAGroupOnDisksOfTheLostFutureLoseNothingOfTheNewEra() {
        Backup backup = backUpAndGoOn();
        List<Folder> old =
                servers.stream().map(server -> server.folder().copy()).toList();
        backup.restore();
        assertServesNewMail("copied");
        rig.runSeconds(2);
        List<SimServer> members = servers.stream()
                .filter(server -> server.members().containsKey(rig.depotOf("host-1")))
                .toList();
        members.forEach(server -> server.machine().kill());
        members.subList(0, 2).forEach(server -> startOn(server, old.get(servers.indexOf(server))));
        rig.runSeconds(20);

        assertThat(rig.cluster.leader(rig.depotOf("host-1"))).isEmpty();
        rig.cluster.restart(members.getLast().machine());
        rig.runSeconds(20);
        assertThat(rig.cluster.leader(rig.depotOf("host-1")))
                .as("bad disks are no quorum")
                .isEmpty();
        assertThat(Backup.salvage(rig.cluster).losses().lost()).isEmpty();
        assertServesNewMail("copied", "new");
    }

    @Test
    void tooFewServersAreNamedAndNothingChanges() {
        Backup backup = backUpAndGoOn();
        servers.subList(0, 2).forEach(server -> server.machine().kill());

        assertThatThrownBy(backup::restore).hasMessageContaining("Start server-1, server-2");

        servers.forEach(server -> rig.cluster.restart(server.machine()));
        assertServesNewMail("copied", "lost");
    }

    @Test
    void onceItHasWithdrawnItsPromisesTheOldEraServesEvenAcrossRestarts() {
        SimRestore restore = new SimRestore(rig.cluster);
        Backup backup = backUpAndGoOn();
        Restorer restorer = restore.restorer(restore.plan(backup.remains()));
        restorer.stage();
        assertThatThrownBy(() -> restorer.withdrawUnless(() -> {
                    throw new HopmailException(Problem.CONFLICT, "a last check failed");
                }))
                .hasMessage("a last check failed");
        restore.end();
        rig.runSeconds(1);
        servers.forEach(server -> startOn(server, server.folder()));
        assertServesNewMail("copied", "lost");

        backup.restore();

        assertServesNewMail("copied");
    }

    @Test
    void oneServerThatHearsTheAnnouncementTellsTheRestAlsoOneThatWasDown() {
        Backup backup = backUpAndGoOn();
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.plan(backup.remains());
        restore.restorer(plan).stage();
        servers.getLast().machine().cutPower();

        restore.await(restore.call(
                plan.map().servers().getFirst(),
                Link.SUPERVISOR,
                new StagingRequest.Announce(plan.map().era())));
        restore.end();
        rig.runSeconds(5);
        rig.cluster.restart(servers.getLast().machine());

        rig.until(() -> servers.stream()
                .allMatch(server -> server.era().number() == plan.map().era()));
        Backup.tellClients(rig.cluster, plan);
        assertServesNewMail("copied");
    }

    @Test
    void noEraBeginsIfAServerLosesItsPartOnTheWay() {
        SimRestore restore = new SimRestore(rig.cluster);
        Restorer restorer = restore.restorer(restore.plan(backUpAndGoOn().remains()));
        SimServer victim = servers.getFirst();
        rig.network.tap((_, to, frame, _) -> {
            if (frame instanceof CallFrame.Call call
                    && call.request() instanceof StagingRequest.Piece chunk
                    && chunk.index() == 1
                    && chunk.group() == victim.members().lastKey()
                    && to.equals(victim.machine())
                    && call.id() > 0) {
                rig.world.after(0, () -> startOn(victim, victim.folder()));
                return false;
            }
            return true;
        });

        assertThatThrownBy(restorer::stage).hasMessageContaining("server-1 has been restarted");

        assertServesNewMail("copied", "lost");
    }

    @Test
    void aServerSealsNoFolderThatLacksASnapshot() {
        SimRestore restore = new SimRestore(rig.cluster);
        ClusterMap map = restore.plan(backUpAndGoOn().remains()).map();
        ClusterMap.Server server = map.servers().getFirst();
        restore.await(restore.call(server, Link.SUPERVISOR, new StagingRequest.Begin(map, Codec.FORMAT)));

        assertThatThrownBy(
                        () -> restore.await(restore.call(server, Link.SUPERVISOR, new StagingRequest.Seal(map.era()))))
                .isInstanceOf(HopmailException.class);
    }

    @Test
    void onlyAnAdminMayStage() {
        ClientNode sender = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(5), new Identity(Identity.Role.SEND, "scada"));
        ClusterMap map = servers.getFirst().map();

        assertThatThrownBy(() -> rig.await(sender.callServer(
                        map.servers().getFirst(), Link.SUPERVISOR, new StagingRequest.Announce(Long.MAX_VALUE))))
                .hasMessageContaining("may not");
    }

    @Test
    void serversThatWereAddedOrReplacedSinceAreUsedAsTheyAreNow() {
        Backup backup = backUpAndGoOn();
        rig.cluster.administrator().addBeside(servers.getLast());
        rig.cluster.administrator().replace(servers.getFirst(), () -> {});
        rig.until(rig.cluster.administrator()::idle);

        ClusterMap map = backup.restore().map();

        assertThat(map.servers())
                .map(ClusterMap.Server::name)
                .containsExactly("server-2", "server-3", "server-4", "server-5", "server-6");
        assertThat(map.revokedServers()).containsExactly("server-1");
        assertServesNewMail("copied");
    }

    @Test
    void aClientThatWasRevokedSinceStaysRevoked() {
        Backup backup = backUpAndGoOn();
        Identity leaked = new Identity(Identity.Role.SEND, "scada");
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke(ClusterMap.revocationOf(leaked))));
        rig.runSeconds(1);

        assertThat(new Topology(backup.restore().map()).revokes(leaked)).isTrue();
    }

    private void order(String entry) {
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.Revoke(entry)));
        rig.runSeconds(1);
    }

    private boolean serves(String client) {
        ClientNode node = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(5), new Identity(Identity.Role.SEND, client));
        return rig.await(node.sender(client).send("a", "from " + client).exceptionally(Receipt::of))
                .acknowledged();
    }

    private void emptyEveryServer() {
        rig.cluster.machines().forEach(SimMachine::kill);
        servers.forEach(server -> startOn(server, server.folder().empty()));
        rig.cluster.found();
        rig.runSeconds(5);
    }

    @Test
    void soDoesOneThatEmptiedServersRevokedThoughTheirMapHasALowerVersion() {
        Rig.numbered("client:earlier-", 9).forEach(this::order);
        Backup backup = new Backup(rig.cluster);
        emptyEveryServer();
        order("client:leaked");

        assertThat(backup.restore().map().revoked()).contains("client:leaked");
    }

    @Test
    void aRevocationDuringARestoreStopsIt() {
        Backup backup = new Backup(rig.cluster);
        SimRestore restore = new SimRestore(rig.cluster);
        Restorer restorer = restore.restorer(restore.plan(backup.remains()));
        order("client:leaked");

        assertThatThrownBy(restorer::stage).hasMessageContaining("revoked since the restore began");
    }

    @Test
    void anAdminWhomTheBackupRevokesIsRefused() {
        order("client:gone");
        Backup backup = new Backup(rig.cluster);
        emptyEveryServer();

        assertThatThrownBy(() -> new SimRestore(rig.cluster).planAs("gone", backup.remains(), map -> map))
                .hasMessageContaining("gone is revoked");
    }

    @Test
    void withoutTheRosterClientsAreHeldUntilTheyAreAdmitted() {
        Backup backup = new Backup(rig.cluster);
        order("client:leaked");
        emptyEveryServer();
        backup.restore();
        assertThat(serves("leaked")).isFalse();

        Admissions admissions = new Admissions(backup.restore().map().revoked());
        order(admissions.admitting("scada"));
        assertThat(List.of("scada", "leaked", "meters"))
                .filteredOn(this::serves)
                .containsExactly("scada");

        order("client:leaked");
        order(admissions.admittingAll());
        assertThat(List.of("leaked", "meters")).filteredOn(this::serves).containsExactly("meters");
        assertThat(rig.await(rig.newClient().audit()))
                .map(entry -> entry.action() + " " + entry.subject())
                .containsSubsequence("admit scada", "revoke client:leaked", "admit all");
    }

    @Test
    void aHostThatWasRevokedSinceStaysOutThoughNoServerRemembers() {
        Backup backup = new Backup(rig.cluster);
        Identity stolen = new Identity(Identity.Role.HOST, "host-2");
        order(ClusterMap.revocationOf(stolen));
        emptyEveryServer();

        Topology restored = new Topology(backup.restore().map());

        assertThat(restored.bars(stolen)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void clientsAreHeldThoughTheEmptiedClusterWasItselfRestoredFirst(boolean bySalvage) {
        Backup backup = new Backup(rig.cluster);
        order("client:leaked");
        emptyEveryServer();
        var _ = bySalvage ? Backup.salvage(rig.cluster) : new Backup(rig.cluster).restore();

        backup.restore();

        assertThat(serves("leaked")).isFalse();
    }

    @Test
    void aGrantThatWasRemovedSinceStaysRemoved() {
        CreationGrant kept = new CreationGrant("scada", Rig.TYPE, "kept-");
        CreationGrant removed = new CreationGrant("scada", Rig.TYPE, "removed-");
        CreationGrant renewed = new CreationGrant("scada", Rig.TYPE, "renewed-");
        CreationGrant leaked = new CreationGrant("leaked", Rig.TYPE, "");
        List.of(kept, removed, renewed, leaked).forEach(grant -> allow(grant, true));
        Backup backup = new Backup(rig.cluster);
        allow(removed, false);
        allow(renewed, false);
        allow(renewed, true);
        order("client:leaked");

        assertThat(backup.restore().map().grants()).containsExactly(kept, renewed);
        assertThat(backup.restore().map().grants()).containsExactly(kept, renewed);
        allow(removed, true);
        assertThat(new Backup(rig.cluster).restore().map().grants()).containsExactly(kept, renewed, removed);
    }

    private void allow(CreationGrant grant, boolean allowed) {
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.Allow(grant, allowed)));
        rig.runSeconds(1);
    }

    @Test
    void whileTheRosterServesNoRestoreOrSalvageHoldsAClient() {
        Backup backup = backUpAndGoOn();
        backup.restore();
        backup.restore();
        Backup.salvage(rig.cluster);

        assertThat(serves("scada")).isTrue();
    }

    @Test
    void revokedHostsStayOutAndTheirAgentsGoElsewhere() {
        Backup backup = backUpAndGoOn();
        for (String host : List.of("host-1", "host-2")) {
            Identity stolen = new Identity(Identity.Role.HOST, host);
            rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke(ClusterMap.revocationOf(stolen))));
        }
        rig.runSeconds(1);

        assertThat(backup.restore().map().removedHosts()).containsExactly("host-1", "host-2");

        assertServesNewMail("copied");
        assertThat(rig.hostOf("a")).isNotIn("host-1", "host-2");
    }

    @Test
    void agentsInParcelsLandOnceWithTheirMailAndFencedLanes() {
        Lane copied = rig.await(rig.client.openLane("ops/copied", "a"));
        Runnable release = rig.drop(frame -> frame instanceof ParcelFrame.Piece);
        rig.on("hop", (turn, _) -> turn.hop("host-3"));
        rig.send("a", "hop");
        rig.await(rig.client.create("unborn", Rig.TYPE, "host-5", "first"));
        rig.runSeconds(1);
        Backup backup = new Backup(rig.cluster);
        release.run();
        rig.runSeconds(1);

        backup.restore();

        assertServesNewMail("copied", "hop");
        assertFenced(copied);
        assertThat(rig.hostOf("a")).isEqualTo("host-3");
        assertThat(rig.awaitDiary("unborn", 1)).containsExactly("first");
        assertThat(rig.copies()).isEqualTo(2);
    }

    @Test
    void aParcelThatHasLandedDoesNotLandAgain() {
        Runnable release = rig.drop(frame -> frame instanceof ParcelFrame.Have);
        rig.move("a", "host-3");
        rig.send("a", "after the hop");
        rig.awaitDiary("a", 2);
        Backup backup = new Backup(rig.cluster);
        release.run();

        assertThat(backup.restore().losses().doubled()).isEmpty();

        assertServesNewMail("copied", "after the hop");
        assertThat(rig.copies()).isEqualTo(1);
    }

    /** Without its era, as if its holder had kept only the epoch. */
    private void assertFenced(Lane lane) {
        Lane bare = new Lane(lane.sender(), lane.agent(), lane.epoch(), lane.last(), 0);
        assertThat(rig.await(rig.newClient()
                                .post(bare, lane.last() + 1, Payload.of("late"), null)
                                .exceptionally(Receipt::of))
                        .problem())
                .isEqualTo(Problem.FENCED);
    }

    @Test
    void noLaneOfTheLostFutureOrOfTheBackupIsOpenAfterwards() {
        Lane copied = rig.await(rig.client.openLane("ops/copied", "a"));
        Backup backup = new Backup(rig.cluster);
        rig.await(rig.client.openLane("ops/scada", "a"));
        Lane lost = rig.await(rig.client.openLane("ops/scada", "a"));
        backup.restore();

        rig.await(rig.newClient().openLane("ops/scada", "a"));

        assertFenced(lost);
        assertFenced(copied);
    }

    @Test
    void norIsOneToAnAgentThatIsCreatedAgain() {
        Backup backup = new Backup(rig.cluster);
        rig.create("b", "host-1");
        Lane lost = rig.await(rig.client.openLane("ops/scada", "b"));
        backup.restore();
        rig.await(rig.newClient().create("b", Rig.TYPE, "host-1", null));
        rig.await(rig.newClient().openLane("ops/scada", "b"));

        assertThat(rig.await(rig.newClient()
                                .post(lost, 1, Payload.of("late"), null)
                                .exceptionally(Receipt::of))
                        .problem())
                .isEqualTo(Problem.FENCED);
    }

    @Test
    void aHomeThatHadNotHeardOfAHopKnowsOfItThoughThePointerIsGone() {
        rig.drop(frame ->
                (frame instanceof GroupFrame.Marked marked ? marked.frame() : frame) instanceof RouteFrame.Report);
        rig.move("a", "host-3");

        new Backup(rig.cluster).restore();

        assertServesNewMail("copied");
        assertThat(rig.sum(DepotStatus::pointers)).isZero();
        List<HomeItem> items = new ArrayList<>();
        rig.cluster
                .leader(rig.home())
                .orElseThrow()
                .service()
                .snapshot(1 << 20)
                .forEachRemaining(chunk -> Chunks.unpack(HomeItem.class, chunk, items::add));
        assertThat(items)
                .anyMatch(item -> item instanceof HomeItem.Name name
                        && name.location().host().equals("host-3"));
    }

    @Test
    void anAgentThatIsLargerThanAClientsFrameCrossesLinksThatLoseAndReorder() {
        StateKey<byte[]> large = StateKey.bytes("large");
        byte[] value = rig.world.dice().bytes(6 << 20);
        rig.on("grow", (turn, _) -> turn.set(large, value));
        rig.send("a", "grow");
        rig.awaitDiary("a", 2);
        Backup backup = new Backup(rig.cluster);
        rig.network.tap((from, _, _, bytes) -> !from.name().equals("restore") || bytes < Limits.MESSAGE_BYTES);
        rig.network.weather(new Network.Weather(0.05, 0.05, 0.05, 50 * World.MILLI));

        backup.restore();

        rig.network.weather(Network.Weather.CALM);
        rig.runSeconds(5);
        assertThat(rig.await(rig.client.read("a")).get(large))
                .hasValueSatisfying(
                        kept -> assertThat(Arrays.equals(kept, value)).isTrue());
    }

    @Test
    void aRetiredNameStaysRetired() {
        rig.on("retire", (turn, _) -> turn.retire());
        rig.send("a", "retire");
        rig.until(() -> rig.copies() == 0);

        new Backup(rig.cluster).restore();

        assertThatThrownBy(() -> rig.await(rig.newClient().create("a", Rig.TYPE, null, null)))
                .hasMessageContaining("has been used");
    }

    @Test
    void noBundlesNumberIsUsedAgainAndNoTokenWorksAgain() throws NoSuchAlgorithmException {
        rig.await(rig.client.call(
                ClusterMap.ROSTER, new RosterRequest.PutToken("join-1", "host-1", new byte[] {7}, 3_600)));
        Backup backup = new Backup(rig.cluster);
        deploy(1);
        long lost = deploy(2);

        assertThat(backup.restore().map().bundle()).isZero();

        assertThat(deploy(3)).isGreaterThan(lost);
        ClientNode bearer = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(5), new Identity(Identity.Role.HOST, "join-1"));
        assertThatThrownBy(() -> rig.await(bearer.callServer(
                        servers.getFirst().map().servers().getFirst(),
                        Link.SUPERVISOR,
                        new SupervisorRequest.Redeem(1))))
                .hasMessageContaining("token");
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
}
