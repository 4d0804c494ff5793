package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.SourcePosition;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.Restorer;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.StagingRequest;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.SimMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that was founded on the previous release. */
class RollingUpgradeTest {
    private static final Release OLD = RollingUpgrade.PREVIOUS;
    private static final Release NEW = Release.CURRENT;

    private final Rig rig = new Rig(3, 3, 4, 2, Tuning.DEFAULT, cluster -> {
        cluster.machines().forEach(machine -> machine.install(OLD));
        cluster.hosts().forEach(SimHost::reportRelease);
    });

    private Answer ask(Request request) {
        return rig.await(rig.client.call(ClusterMap.ROSTER, request));
    }

    private RosterAnswer.Upgrade progress() {
        return (RosterAnswer.Upgrade) ask(new RosterRequest.ReadUpgrade());
    }

    private SimMachine machine(String name) {
        return rig.cluster.machines().stream()
                .filter(each -> each.name().equals(name))
                .findAny()
                .orElseThrow();
    }

    private void install(SimMachine machine, Release release) {
        machine.kill();
        machine.install(release);
        rig.cluster.restart(machine);
        rig.runSeconds(4);
    }

    private void upgradeAllBut(String... left) {
        rig.cluster.machines().stream()
                .filter(machine -> !rig.cluster.clientMachines().contains(machine))
                .filter(machine ->
                        machine.release().equals(OLD) && !List.of(left).contains(machine.name()))
                .forEach(machine -> install(machine, NEW));
    }

    private void finalise(String... without) {
        ask(new RosterRequest.Finalize(NEW.newest(), List.of(without)));
        rig.runSeconds(1);
    }

    private void createRejecter(String host) {
        rig.on("bad", (turn, _) -> turn.reject("it is bad"));
        rig.create("a", host);
    }

    private void assertRejects(ClientNode client, Problem told) {
        assertThatThrownBy(() -> rig.await(client.sender("ops/" + told).ask("a", "bad")))
                .hasMessageContaining("it is bad")
                .isInstanceOfSatisfying(
                        HopmailException.class, e -> assertThat(e.problem()).isEqualTo(told));
    }

    private MemoryStore backUp() {
        MemoryStore store = new MemoryStore();
        var _ = rig.await(
                BackupJob.start(rig.newClient(), store, BackupJob.Settings.once("ours"), BackupJob.Listener.NONE));
        return store;
    }

    private void restore(MemoryStore store) {
        var _ = new SimRestore(rig.cluster).run(Remains.of(Backup.open(store)));
        // The first call of a client that was idle fails, as it hears of the new era.
        var _ = rig.client.call(ClusterMap.ROSTER, new RosterRequest.ReadUpgrade());
        rig.runSeconds(10);
    }

    private List<String> rosterAlerts() {
        return ((ServerAnswer.MemberStatus) rig.await(rig.client.callMember(
                        rig.leaderOf(ClusterMap.ROSTER).machine().name(),
                        ClusterMap.ROSTER,
                        new ServerRequest.GetStatus())))
                .roster().alerts().stream()
                        .map(alert -> alert.kind() + " " + alert.subject())
                        .toList();
    }

    @Test
    void finalisingWaitsForEveryoneAndThenEndsNoLinkAndNoTerm() {
        upgradeAllBut("host-2");
        assertThat(progress().behind()).isEqualTo(1);
        assertThatThrownBy(this::finalise).hasMessageContaining("host-2");
        upgradeAllBut();
        rig.runSeconds(40);
        long ended = rig.count(Counter.LINKS_ENDED);
        long term =
                rig.cluster.leader(rig.depotOf("host-1")).orElseThrow().member().term();
        assertThat(progress().level()).isEqualTo(OLD.newest());

        finalise();

        createRejecter("host-1");
        assertRejects(rig.client, Problem.REJECTED);
        assertThat(rig.alerts()).containsExactly("rejected a");
        assertThat(rig.count(Counter.LINKS_ENDED)).isEqualTo(ended);
        assertThat(rig.cluster
                        .leader(rig.depotOf("host-1"))
                        .orElseThrow()
                        .member()
                        .term())
                .isEqualTo(term);
    }

    @Test
    void aServerThatIsDownMayHaveGoneBack() {
        upgradeAllBut();
        machine("server-3").kill();
        rig.runSeconds(1);

        assertThatThrownBy(this::finalise).hasMessageContaining("do not answer").hasMessageContaining("server-3");
    }

    @Test
    void noGroupIsLeftWithoutAMajorityAndNoNameIsMisspelt() {
        upgradeAllBut("server-2", "server-3");

        assertThatThrownBy(() -> finalise("server-2", "server-3")).hasMessageContaining("no majority");
        assertThatThrownBy(() -> finalise("server-22")).hasMessageContaining("no server or host named server-22");
    }

    @Test
    void aNewServerWithAnEmptyDiskLeavesTheLevelAlone() {
        SimServer server = rig.leaderOf(ClusterMap.ROSTER);
        server.machine().kill();
        server.swapFolder(server.folder().empty());

        install(server.machine(), NEW);

        rig.until(() -> rig.leaderOf(ClusterMap.ROSTER).equals(server));
        assertThat(progress().level()).isEqualTo(OLD.newest());
    }

    @Test
    void whoeverIsLeftOutIsCutOffAndNamedUntilItIsUpgraded() {
        upgradeAllBut("server-3", "host-1");
        rig.runSeconds(40);
        createRejecter("host-1");

        finalise("server-3", "host-1");

        assertRejects(rig.client, Problem.REJECTED);
        assertThat(rig.hostOf("a")).isNotEqualTo("host-1");
        assertThat(rosterAlerts()).containsExactly("release-too-old host-1, server-3");
        upgradeAllBut();
        assertThat(rosterAlerts()).isEmpty();
        assertThat(rig.move("a", "host-1").host()).isEqualTo("host-1");
    }

    @Test
    void aHostThatGoesBackTooLateIsNamedToo() {
        upgradeAllBut();
        finalise();

        install(machine("host-4"), OLD);

        assertThat(rig.cluster.host("host-4").ready()).isFalse();
        assertThat(rosterAlerts()).containsExactly("release-too-old host-4");
    }

    @Test
    void aClientThatIsBehindIsToldOnlyWhatItKnows() {
        SimMachine machine = rig.cluster.addClientMachine();
        machine.install(Release.firstOf(OLD.newest() - 1));
        ClientNode old = rig.cluster.connect(machine, Duration.ofSeconds(30));
        upgradeAllBut();
        rig.create("a", "host-1");
        SourceRig records = new SourceRig(rig);
        records.send(records.source("ops/log").boot("b1"), 0, 3);

        assertThat(rig.await(rig.client.sources("a")))
                .extracting(SourcePosition::position, SourcePosition::epoch)
                .containsExactly(tuple(2L, "boot b1"));
        assertThat(rig.await(old.sources("a")))
                .extracting(SourcePosition::position, SourcePosition::epoch)
                .containsExactly(tuple(2L, ""));
    }

    @Test
    void aJarThatNeedsTheNewLevelIsRefusedByNameUntilThen() {
        upgradeAllBut();

        assertThatThrownBy(() ->
                        ask(new RosterRequest.Deploy("", 1, "app.jar", List.of(), true, NEW.newest(), "Turn.novelty")))
                .hasMessageContaining("app.jar uses Turn.novelty");
    }

    @Test
    void aServerStagesNoRestoreThatItCouldNotRead() {
        ClusterMap map = rig.cluster.topology().map();
        Request begin = new StagingRequest.Begin(map.inEra(map.era() + 1, List.of()), NEW.newest());

        assertThatThrownBy(() -> rig.await(rig.client.callServer(map.servers().getFirst(), Link.SUPERVISOR, begin)))
                .hasMessageContaining("cannot read data of level " + NEW.newest());
    }

    @Test
    void aRestoreOntoEmptyServersOfTheNewReleaseFinalisesNothing() {
        upgradeAllBut("host-1");
        rig.create("a", "host-1");
        MemoryStore store = backUp();
        emptyServers();

        restore(store);

        assertThat(progress().level()).isEqualTo(OLD.newest());
        assertThat(rig.cluster.hosts()).allMatch(SimHost::ready);
    }

    @Test
    void aMajorityThatIsCutOffJustBeforeARestoreIsAnnouncedStopsServing() {
        upgradeAllBut();
        Remains remains = Remains.of(Backup.open(backUp()));
        SimRestore restore = new SimRestore(rig.cluster);
        Restorer restorer = restore.restorer(restore.plan(remains));
        restorer.stage();
        List<SimMachine> majority = List.of(machine("server-2"), machine("server-3"));
        var _ = rig.network.partition(
                majority,
                rig.cluster.machines().stream()
                        .filter(each -> !majority.contains(each))
                        .toList(),
                true);
        rig.network.tap((_, to, frame, _) -> !(frame instanceof CallFrame.Call && majority.contains(to)));

        restorer.announce();
        restore.end();
        rig.runSeconds(20);

        assertThat(rig.cluster.servers())
                .flatMap(server -> server.members().values())
                .noneMatch(running -> running.member().leading());
    }

    @Test
    void aRecallLeavesAMessageThatHasMadeItsAgent() {
        upgradeAllBut();
        rig.create("creator", "host-3");
        rig.on("write", (turn, _) -> turn.send("newborn", "early"));
        rig.on("create", (turn, _) -> turn.create("newborn", Rig.TYPE, "host-1", "first"));
        rig.send("creator", "write");
        rig.runSeconds(1);
        var _ = rig.drop(frame -> frame instanceof Envelope envelope
                && envelope.body() instanceof Body.Mail mail
                && mail.sender().equals("creator")
                && mail.spawn() == null
                && envelope.seek() != 0);
        rig.send("creator", "create");
        rig.runSeconds(3);

        rig.await(rig.client.recall("creator", "newborn", false));
        rig.send("newborn", "other");
        List<String> diary = rig.awaitDiary("newborn", 1);

        assertThat(diary).containsExactly("first", "other");
    }

    private void emptyServers() {
        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster
                .servers()
                .forEach(server -> server.swapFolder(server.folder().empty()));
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(10);
    }

    @Test
    void aRestoreFromBeforeFinalisingLetsServersGoBackUnderHostsAndClientsThatRunOn() {
        upgradeAllBut();
        MemoryStore store = backUp();
        finalise();

        restore(store);

        rig.cluster.servers().forEach(server -> install(server.machine(), OLD));
        rig.runSeconds(10);
        assertThat(progress().level()).isEqualTo(OLD.newest());
        assertThat(rig.cluster.hosts()).allMatch(SimHost::ready);
    }

    @Test
    void aRestoreFromAfterFinalisingKeepsTheLevel() {
        upgradeAllBut();
        finalise();
        createRejecter("host-1");

        restore(backUp());

        assertRejects(rig.client, Problem.REJECTED);
    }
}
