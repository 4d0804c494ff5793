package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that have gone back and cannot tell. One host or other server that can halts their group. */
class WitnessTest {
    private final Rig rig = new Rig(2, 1, Tuning.DEFAULT);
    private final List<SimServer> servers = rig.cluster.servers();
    private final int depot = rig.depotOf("host-1");

    private void startServers() {
        servers.forEach(server -> rig.cluster.restart(server.machine()));
    }

    private void cutPower() {
        servers.forEach(server -> server.machine().cutPower());
        startServers();
        rig.runSeconds(5);
    }

    private void restartHosts() {
        rig.cluster.hosts().stream().map(SimHost::machine).forEach(host -> {
            host.kill();
            rig.cluster.restart(host);
        });
    }

    private String halt(int group) {
        return Images.halt(rig.cluster, group);
    }

    private void expectHaltBy(String witness) {
        rig.runSeconds(10);
        assertThat(halt(depot)).startsWith(witness);
        Receipt receipt =
                rig.await(rig.newClient().sender("ops/new").send("a", "refused").exceptionally(Receipt::of));
        assertThat(receipt.acknowledged()).isFalse();
        assertThat(receipt.problem()).isEqualTo(Problem.HALTED);
        assertThat(receipt.detail()).contains("halted until a restore", witness);
    }

    private void expectService() {
        rig.send("a", "served");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("copied", "served");
        rig.cluster
                .founding()
                .map()
                .groups()
                .forEach(group -> assertThat(halt(group.id())).isEmpty());
    }

    private void saveFirstMail() {
        rig.create("a", "host-1");
        rig.send("a", "copied");
        rig.awaitDiary("a", 1);
    }

    private void saveSecondMail() {
        rig.send("a", "acknowledged");
        rig.awaitDiary("a", 2);
    }

    private void putImagesBack(int lostTerms) {
        saveFirstMail();
        List<Folder> images = servers.stream().map(each -> each.folder().copy()).toList();
        for (int i = 0; i < lostTerms; i++) {
            cutPower();
        }
        saveSecondMail();
        rebootOn(images);
    }

    private void rebootOn(List<Folder> images) {
        for (int i = 0; i < servers.size(); i++) {
            servers.get(i).machine().cutPower();
            servers.get(i).swapFolder(images.get(i));
        }
        startServers();
    }

    /**
     * The snapshot is taken between two of the server's processes, so its memory is the evidence that one left. It is only seconds old.
     * Unless its clock goes back too, no peer can tell.
     */
    private void resumeFromASnapshot(boolean clockGoesBack) {
        saveFirstMail();
        SimServer resumed = servers.get(0);
        SimServer witness = servers.get(1);
        SimServer absent = servers.get(2);
        absent.machine().kill();
        resumed.machine().kill();
        Folder snapshot = resumed.folder().copyWithMemory();
        long clock = resumed.machine().nanos();
        rig.cluster.restart(resumed.machine());
        saveSecondMail();

        witness.machine().kill();
        resumed.machine().kill();
        resumed.swapFolder(snapshot);
        if (clockGoesBack) {
            resumed.machine().resumeClockAt(clock);
        }
        rig.cluster.restart(resumed.machine());
        rig.cluster.restart(absent.machine());
    }

    private void growTheLog(int letters, int bytes) {
        var sender = new ReceiptSender(rig.newClient().sender("ops/grows"));
        for (int i = 0; i < letters; i++) {
            assertThat(rig.await(sender.send("a", "x".repeat(bytes))).acknowledged())
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void imagesOfEveryDiskAreHaltedByAHost(int lostTerms) {
        putImagesBack(lostTerms);
        expectHaltBy("host-1");
    }

    @Test
    void aMachineThatResumesFromASnapshotWithItsMemoryIsHalted() {
        resumeFromASnapshot(false);
        expectHaltBy("host-1");
    }

    @Test
    void imagesOfEveryDiskAreNoticedWhenNoHostKeptRunning() {
        putImagesBack(0);
        restartHosts();
        expectHaltBy("host-1");
    }

    @Test
    void aResumedMachineIsNoticedWhenNoHostKeptRunning() {
        resumeFromASnapshot(false);
        restartHosts();
        expectHaltBy("host-1");
    }

    @Test
    void aHaltOutlastsItsWitnessAndElectionsAndTrustDisk() {
        putImagesBack(1);
        expectHaltBy("host-1");
        rig.machine("host-1").kill();
        cutPower();
        for (SimServer server : servers) {
            rig.trustDisk(server.machine().name(), depot, true);
        }
        rig.leaderOf(rig.home()).machine().kill();

        expectHaltBy("host-1");
    }

    @Test
    void aLateWitnessTellsItsEntryFromOneOfTheSameIndexAndTerm() {
        putImagesBack(1);
        Runnable rejoin = rig.isolate(rig.machine("host-1"));
        growTheLog(40, 1);
        rejoin.run();
        expectHaltBy("host-1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLateWitnessIsJudgedAfterSnapshotsAndElectionsHaveCoveredItsEntry(int lostTerms) {
        putImagesBack(lostTerms);
        Runnable rejoin = rig.isolate(rig.machine("host-1"));
        growTheLog(60, 20_000);
        cutPower();
        growTheLog(60, 20_000);
        cutPower();
        assertThat(halt(depot)).isEmpty();

        rejoin.run();
        expectHaltBy("host-1");
    }

    @Test
    void aLateWitnessOfNoLossStopsNothing() {
        saveFirstMail();
        Runnable rejoin = rig.isolate(rig.machine("host-1"));
        rig.create("b", "host-1");
        var sender = new ReceiptSender(rig.newClient().sender("ops/grows"));
        for (int i = 0; i < 120; i++) {
            rig.await(sender.send("b", "x".repeat(20_000)));
            if (i % 40 == 0) {
                cutPower();
            }
        }
        rejoin.run();
        rig.runSeconds(10);
        expectService();
    }

    @Test
    void anotherGroupsServerIsAWitnessAfterItsOwnRestart() {
        saveFirstMail();
        Images images = new Images(rig.cluster, depot);
        saveSecondMail();
        rig.machine("host-1").kill();
        images.putBack();
        expectHaltBy("server-");
    }

    @Test
    void aMemberThatKeptRunningIsAWitnessAndKeepsItsEntries() {
        saveFirstMail();
        List<Folder> images = servers.stream().map(each -> each.folder().copy()).toList();
        saveSecondMail();
        SimServer kept = servers.getLast();
        long entries = kept.members().get(depot).member().logStatus().lastIndex();
        rig.drop(frame -> frame instanceof Testimony && !(frame instanceof LogFrame));
        Runnable rejoin = rig.isolate(kept.machine());
        for (SimServer server : servers.subList(0, 2)) {
            server.machine().cutPower();
            server.swapFolder(images.get(servers.indexOf(server)));
            rig.cluster.restart(server.machine());
            rig.trustDisk(server.machine().name(), depot, false);
        }
        rig.runSeconds(5);
        rejoin.run();
        rig.runSeconds(10);

        assertThat(halt(depot)).startsWith("server-3");
        assertThat(kept.members().get(depot).member().logStatus().lastIndex()).isEqualTo(entries);
    }

    @Test
    void aGroupWhoseDisksWereAllEmptiedDoesNotServeAsANewOne() {
        saveFirstMail();
        servers.forEach(server -> server.machine().cutPower());
        servers.forEach(server -> server.folder().put(depot, new MemoryStorage(1)));
        servers.forEach(SimServer::loseFoundingMarks);
        startServers();
        expectHaltBy("server-");
    }

    @Test
    void hostsOfAClusterThatIsFoundedAgainKeepTheirLandmarksAndRunNothing() {
        saveFirstMail();
        rig.runSeconds(2);
        Seen.Kept kept = rig.cluster.host("host-1").seen().get(depot);
        rebootOn(servers.stream().map(server -> server.folder().empty()).toList());
        rig.cluster.found();

        for (int round = 0; round < 2; round++) {
            rig.runSeconds(15);
            var status = (ServerAnswer.MemberStatus) rig.await(rig.newClient()
                    .callMember(rig.leaderOf(depot).machine().name(), depot, new ServerRequest.GetStatus()));
            assertThat(rig.cluster.host("host-1").seen().get(depot)).isEqualTo(kept);
            assertThat(status.depot().hosts()).noneMatch(DepotStatus.HostStatus::up);
            assertThat(rig.await(rig.newClient().events()))
                    .anyMatch(event -> event.kind().equals("host-turned-away"));
            restartHosts();
        }

        rig.cluster.hosts().forEach(host -> host.seen().clear());
        restartHosts();
        rig.runSeconds(15);
        rig.create("afresh", "host-1");
    }

    @Test
    void aHostThatLiesWhileItIsAloneRefusesNobody() {
        rig.create("a", "host-1");
        rig.runSeconds(2);
        rig.cluster.hosts().forEach(host -> host.machine().kill());
        SimHost liar = rig.cluster.host("host-2");
        Landmark never = new Landmark(new LogPosition(1_000_000, 1_000_000), 1, 1);
        liar.seen().put(rig.depotOf("host-2"), new Seen.Kept(liar.era().number(), never));
        rig.cluster.restart(liar.machine());
        rig.runSeconds(20);

        assertThat(Calling.problem(rig, rig.newClient().inspect("nobody"))).isEqualTo(Problem.UNKNOWN_AGENT);
    }

    @Test
    void aRosterThatHasLostAnOrderIsHalted() {
        Images images = new Images(rig.cluster, ClusterMap.ROSTER);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke("host:nobody")));
        rig.runSeconds(2);
        images.putBack();
        rig.runSeconds(10);

        assertThat(halt(ClusterMap.ROSTER)).contains("saw it commit");
        assertThatThrownBy(() -> rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.ReadMap())))
                .hasFieldOrPropertyWithValue("problem", Problem.HALTED);
    }

    @Test
    void hostsNoticeWhenEveryServerHasLostNothingButAChangeOfTheMap() {
        rig.runSeconds(5);
        List<Folder> images = servers.stream().map(each -> each.folder().copy()).toList();
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke("host:nobody")));
        rig.runSeconds(2);
        rebootOn(images);
        rig.runSeconds(10);

        assertThat(halt(depot)).startsWith("host-1");
    }

    @Test
    void aHostThatHasMovedSinceTheImagesIsStillAWitnessOfItsFormerDepot() {
        saveFirstMail();
        List<Folder> images = servers.stream().map(each -> each.folder().copy()).toList();
        saveSecondMail();
        rig.await(rig.client.call(
                ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of("host-1"), rig.depotOf("host-2"))));
        rig.runSeconds(5);
        rebootOn(images);
        rig.runSeconds(15);

        assertThat(halt(depot)).startsWith("host-1");
    }

    @Test
    void nothingIsAcknowledgedWhileTheHaltIsOnItsWayToTheFollowers() {
        putImagesBack(0);
        Runnable rejoin = rig.isolate(rig.machine("host-1"));
        growTheLog(1, 1);
        SimServer leader = rig.leaderOf(depot);
        rig.onDisksOf(depot, disk -> disk.syncDelay(500_000_000, 500_000_000));
        boolean[] heard = {false};
        rig.network.tap((from, to, frame, _) -> {
            heard[0] |= from.name().equals("host-1") && to.equals(leader.machine()) && frame instanceof Testimony;
            return true;
        });
        rejoin.run();
        rig.world.runUntil(() -> heard[0], 10_000_000_000L);
        rig.runSeconds(0.01);

        assertThat(halt(depot)).isEmpty();
        assertThat(rig.cluster.leader(depot)).isEmpty();
    }

    @Test
    void aDeposedLeaderThatMeetsItsSuccessorsWitnessHaltsNothing() {
        saveFirstMail();
        SimServer deposed = rig.leaderOf(depot);
        List<SimMachine> others =
                new ArrayList<>(servers.stream().map(SimServer::machine).toList());
        others.remove(deposed.machine());
        Runnable rejoin = rig.network.partition(List.of(deposed.machine()), others, true);
        Objects.requireNonNull(deposed.machine().process()).pause(6_000_000_000L);
        rig.runSeconds(7);
        assertThat(deposed.members().get(depot).member().logStatus().lastIndex())
                .isGreaterThan(deposed.members().get(depot).member().logStatus().appliedIndex());

        assertThat(halt(depot)).isEmpty();

        rejoin.run();
        rig.runSeconds(15);
        expectService();
    }

    /** One follower passes for a leader of the lost future, whose term is in use again. */
    @Test
    void aLeaderThatMeetsAnotherOfItsTermHaltsAndBearsWitnessToIt() {
        saveFirstMail();
        SimServer leader = rig.leaderOf(depot);
        Member<?> member = leader.members().get(depot).member();
        List<Landmark> shown = new ArrayList<>();
        rig.network.forge((_, frame) -> {
            if (frame instanceof LogFrame.Contradicted word) {
                shown.add(word.seen());
            }
            return frame instanceof LogFrame.Ack ack
                            && ack.applied() == member.logStatus().appliedIndex()
                            && member.leading()
                    ? new LogFrame.Heartbeat(ack.term(), 0)
                    : frame;
        });
        long boot = member.landmark().boot();
        expectHaltBy(leader.machine().name() + " and ");
        assertThat(shown).extracting(Landmark::boot).contains(boot);
    }

    @Test
    void aHostThatLiesStopsNothing() {
        saveFirstMail();
        SimHost liar = rig.cluster.host("host-1");
        long seal = liar.seen().get(depot).landmark().seal();
        liar.machine().kill();
        Landmark never = new Landmark(new LogPosition(1_000_000, 1_000_000), 1, seal);
        liar.seen().put(depot, new Seen.Kept(liar.era().number(), never));
        rig.cluster.restart(liar.machine());
        cutPower();

        expectService();
        assertThat(liar.seen().get(depot).landmark()).isEqualTo(never);
    }

    @Test
    void aLandmarkOfAnotherEraIsVoid() {
        saveFirstMail();
        Landmark never = new Landmark(new LogPosition(1_000_000, 1_000_000), 1, 1);
        long era = rig.cluster.founding().map().era();
        servers.forEach(server -> server.folder().seen().put(depot, new Seen.Kept(era - 1, never)));
        rig.drop(frame -> frame instanceof GroupFrame.Remember);
        cutPower();

        expectService();
    }

    @Test
    void aServerThatGoesBackBySecondsAndALaggardDoNotServeWithoutWhatWasAcknowledged() {
        resumeFromASnapshot(true);
        rig.cluster.hosts().forEach(host -> host.machine().kill());
        rig.runSeconds(10);

        assertThat(rig.cluster.leader(depot)).isEmpty();
    }

    @KnownIssue
    void norDoTheyIfItsClockIsSetForward() {
        resumeFromASnapshot(false);
        rig.cluster.hosts().forEach(host -> host.machine().kill());
        rig.runSeconds(10);

        ExpectedFailure.rightBehaviour(
                () -> assertThat(rig.cluster.leader(depot)).isEmpty());
    }

    @Test
    void aWitnessThatMissedManyElectionsIsStillJudged() {
        putImagesBack(0);
        rig.cluster.hosts().forEach(host -> host.machine().kill());
        for (int i = 0; i < 130; i++) {
            cutPower();
        }
        rig.cluster.hosts().forEach(host -> rig.cluster.restart(host.machine()));
        rig.runSeconds(10);

        assertThat(halt(depot)).isNotEmpty();
    }
}
