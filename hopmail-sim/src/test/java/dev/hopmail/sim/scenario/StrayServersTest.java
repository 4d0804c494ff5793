package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Fence;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Restorer;
import dev.hopmail.core.restore.ServerLogs;
import dev.hopmail.core.restore.Site;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.StagingRequest;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No restore begins an era while servers that it cannot reach could serve the old one. */
class StrayServersTest {
    private final Rig rig = new Rig(9, 6, 2, Tuning.DEFAULT);
    private final Backup backup = new Backup(rig.cluster);

    private final List<SimMachine> silent = new ArrayList<>();

    private Runnable heal = () -> {};

    private void silence(int members) {
        rig.cluster.servers().stream()
                .filter(server -> server.members().containsKey(rig.depotOf("host-1")))
                .map(SimServer::machine)
                .limit(members)
                .forEach(silent::add);
        rig.network.tap((from, _, frame, _) -> !(frame instanceof CallFrame.Return && silent.contains(from)));
    }

    @Test
    void aDepotsSilentMajorityMustBeSwitchedOffFirst() {
        silence(2);

        assertThatThrownBy(backup::restore)
                .hasMessageContaining("--switched-off " + silent.getFirst().name() + ","
                        + silent.getLast().name() + ".");

        silent.forEach(SimMachine::kill);
        assertThat(backup.restore().servers()).hasSize(7);
    }

    private Runnable cutOffTheSilent() {
        return rig.network.partition(
                silent,
                rig.cluster.servers().stream()
                        .map(SimServer::machine)
                        .filter(machine -> !silent.contains(machine))
                        .toList(),
                true);
    }

    private void expectTheOldEraToEnd(Plan plan) {
        rig.runSeconds(20);
        assertThat(oldMembers(plan)).noneMatch(running -> running.member().leading());
    }

    private List<SimServer.Running> oldMembers(Plan plan) {
        return rig.cluster.servers().stream()
                .filter(server -> server.era().number() < plan.map().era())
                .flatMap(server -> server.members().values().stream())
                .toList();
    }

    private Plan restoreBesideACutOffMajority() {
        silence(2);
        silent.forEach(SimMachine::kill);
        SimRestore toldThatTheyAreOff = new SimRestore(rig.cluster);
        heal = cutOffTheSilent();
        silent.forEach(rig.cluster::restart);
        Plan plan = toldThatTheyAreOff.plan(backup.remains());
        Restorer restorer = toldThatTheyAreOff.restorer(plan);
        restorer.stage();
        restorer.announce();
        rig.runSeconds(20);
        return plan;
    }

    @KnownIssue
    void aMajorityStopsServingWhileItIsStillCutOff() {
        Plan plan = restoreBesideACutOffMajority();

        ExpectedFailure.rightBehaviour(() -> assertThat(oldMembers(plan))
                .noneMatch(running -> running.member().leading()));
    }

    @Test
    void itStopsOnceARestoredServerReachesIt() {
        Plan plan = restoreBesideACutOffMajority();

        // As after a take-over, they know no address of the restored servers.
        silent.forEach(machine -> machine.process().misdial());
        heal.run();

        expectTheOldEraToEnd(plan);
        assertThat(rig.cluster.servers())
                .allMatch(server -> server.era().number() == plan.map().era());
    }

    @Test
    void aServerThatWasShutOutIsDialledUntilItIsRemoved() {
        SimMachine lost = rig.cluster.servers().getLast().machine();
        lost.kill();
        assertThat(Fence.strays(backup.restore().map())).map(Fence.Stray::name).containsExactly(lost.name());

        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(lost.name(), "")));

        rig.until(() -> Fence.strays(rig.cluster.servers().getFirst().map()).isEmpty());
    }

    @Test
    void aCallGoesOnlyToTheServerOfThatNameWhoeverHasItsAddress() {
        SimRestore restore = new SimRestore(rig.cluster);
        ClusterMap.Server heir = restore.site().running().getFirst();
        var removed = new ClusterMap.Server("removed", heir.address(), heir.region(), heir.machine());

        assertThatThrownBy(() -> restore.await(restore.call(removed, Link.SUPERVISOR, new StagingRequest.Survey())))
                .isInstanceOf(HopmailException.class);
    }

    @Test
    void aMajorityThatIsCutOffJustBeforeTheAnnouncementStopsServing() {
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.plan(backup.remains());
        Restorer restorer = restore.restorer(plan);
        restorer.stage();
        silence(2);
        rig.network.tap((_, to, frame, _) -> !(frame instanceof CallFrame.Call && silent.contains(to)));
        var _ = cutOffTheSilent();
        restorer.announce();
        restore.end();

        expectTheOldEraToEnd(plan);
        silent.forEach(SimMachine::kill);
        silent.forEach(rig.cluster::restart);
        expectTheOldEraToEnd(plan);
    }

    private Restorer restorerOf(SimRestore restore) {
        return restore.restorer(restore.plan(backup.remains()));
    }

    private void expectTheOldEraToServe(long era) {
        rig.runSeconds(10);
        for (ClusterMap.Group group : rig.cluster.servers().getFirst().map().groups()) {
            assertThat(rig.cluster
                            .leadingServer(group.id())
                            .map(server -> server.era().number()))
                    .as(group.label())
                    .contains(era);
        }
    }

    @Test
    void serversThatHaveLostTheCommandStandStillAndSayWhyUntilAnotherRestore() {
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.plan(backup.remains());
        restore.restorer(plan).stage();
        restore.end();
        SimServer emptied = rig.cluster.servers().getFirst();
        rig.cluster.servers().forEach(server -> server.machine().cutPower());
        emptied.swapFolder(emptied.folder().empty());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(40);

        expectTheOldEraToEnd(plan);
        emptied.machine().kill();
        assertThatThrownBy(() -> rig.await(rig.client.status())).hasMessageContaining("run the restore again");
        assertThat(backup.restore().servers()).hasSize(8);
    }

    @Test
    void aServerThatIsLostInsteadOfPromisingStopsNoOther() {
        SimRestore restore = new SimRestore(rig.cluster);
        Restorer restorer = restorerOf(restore);
        SimMachine lost = rig.cluster.servers().getLast().machine();
        rig.network.tap((_, to, frame, _) -> {
            if (to == lost
                    && frame instanceof CallFrame.Call call
                    && call.request() instanceof StagingRequest.Promise) {
                rig.cluster.world().after(0, lost::kill);
                return false;
            }
            return true;
        });

        assertThatThrownBy(restorer::stage).hasMessageContaining("The cluster is as it was");
        restore.end();

        expectTheOldEraToServe(restore.site().map().era());
    }

    @Test
    void aCommandThatWakesLateStillBeginsItsEra() {
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.plan(backup.remains());
        Restorer restorer = restore.restorer(plan);
        restorer.stage();
        rig.runSeconds(35);

        restorer.announce();

        expectTheOldEraToServe(plan.map().era());
    }

    @Test
    void butNotOnceTheServersHavePromisedALaterOne() {
        SimRestore overtaken = new SimRestore(rig.cluster);
        Restorer first = restorerOf(overtaken);
        first.stage();
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.plan(backup.remains());
        Restorer second = restore.restorer(plan);
        second.stage();

        assertThatThrownBy(first::announce).hasMessageContaining("no server has confirmed");

        second.announce();
        expectTheOldEraToServe(plan.map().era());
    }

    @Test
    void anotherRestoreFreesServersThatWaitForALostOne() {
        SimRestore restore = new SimRestore(rig.cluster);
        restorerOf(restore).stage();
        rig.cluster.servers().getLast().machine().kill();
        restore.end();
        rig.runSeconds(10);

        assertThat(backup.restore().servers()).hasSize(8);
    }

    @Test
    void aSilentServerIsRevokedThoughNobodyCanTellWhetherItWasRemoved() {
        List<SimServer> servers = rig.cluster.servers();
        servers.forEach(server -> server.machine().kill());
        for (SimServer server : servers.subList(1, servers.size())) {
            server.swapFolder(server.folder().empty());
            rig.cluster.restart(server.machine());
        }
        rig.runSeconds(10);

        Topology restored = new Topology(backup.restore().map());

        assertThat(servers)
                .filteredOn(server -> restored.revokes(
                        new Identity(Identity.Role.SERVER, server.machine().name())))
                .containsExactly(servers.getFirst());
    }

    /** It lists two more servers, but not the groups that have moved to them since, and names no era. */
    @ParameterizedTest(name = "lacks a running server: {0}")
    @ValueSource(booleans = {false, true})
    void silentServersThatOnlyTheClusterFileKnowsMustBeSwitchedOffFirst(boolean lacksOne) {
        backup.restore();
        SimRestore restore = new SimRestore(rig.cluster);
        ClusterMap map = restore.site().map();
        List<ClusterMap.Server> servers = new ArrayList<>(map.servers().subList(0, lacksOne ? 8 : 9));
        List.of("x", "y").forEach(name -> servers.add(new ClusterMap.Server(name, name + ":7400", "north", name)));
        ClusterMap filed = map.reseated(servers, map.groups(), map.hosts(), List.of())
                .inEra(0, List.of())
                .numbered(1);
        Plan plan = new Plan(
                backup.remains(),
                new Site(restore, filed),
                new Plan.Order("ops", 0, new SplittableRandom(1), UnaryOperator.identity(), List.of(), List.of()),
                _ -> {});

        assertThatThrownBy(restore.restorer(plan)::stage).hasMessageContaining("--switched-off x,y.");
    }

    private void addServer(String name) {
        var server = new ClusterMap.Server(name, name + ":7400", "north", name);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.AddServer(server)));
        rig.runSeconds(2);
    }

    @Test
    void silentServersWithoutGroupsMayYetTakeSomeAndMustBeSwitchedOffFirst() {
        addServer("x");
        addServer("y");

        assertThatThrownBy(backup::restore).hasMessageContaining("--switched-off x,y.");
    }

    @Test
    void aServerThatIsAddedDuringTheRestoreStopsIt() {
        SimRestore restore = new SimRestore(rig.cluster);
        Restorer restorer = restorerOf(restore);
        addServer("x");

        assertThatThrownBy(restorer::stage).hasMessageContaining("x has been added since the restore began");
        restore.end();

        expectTheOldEraToServe(restore.site().map().era());
        assertThat(backup.restore().servers()).hasSize(9);
    }

    @Test
    void soDoesOneThatIsAddedJustBeforeThePromises() {
        SimRestore restore = new SimRestore(rig.cluster);
        Restorer restorer = restorerOf(restore);
        CompletableFuture<Void> asked = new CompletableFuture<>();
        Runnable deliver = rig.network.hold(frame -> {
            if (frame instanceof CallFrame.Call call && call.request() instanceof StagingRequest.Promise) {
                asked.complete(null);
                return true;
            }
            return false;
        });
        var _ = asked.thenRun(() -> {
            var server = new ClusterMap.Server("x", "x:7400", "north", "x");
            var _ = rig.client.call(ClusterMap.ROSTER, new RosterRequest.AddServer(server));
            rig.world.after(500 * World.MILLI, deliver);
        });

        assertThatThrownBy(restorer::stage).hasMessageContaining("x has been added since the restore began");
        restore.end();

        expectTheOldEraToServe(restore.site().map().era());
    }

    @Test
    void serversThatAreKilledAsTheyConfirmTheAnnouncementGoOnWithIt() {
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.plan(backup.remains());
        Restorer restorer = restore.restorer(plan);
        restorer.stage();
        List<SimMachine> servers =
                rig.cluster.servers().stream().map(SimServer::machine).toList();
        rig.network.tap((from, _, frame, _) -> {
            if (frame instanceof CallFrame.Return answer
                    && answer.answer() instanceof ServerAnswer.Done
                    && servers.contains(from)
                    && silent.isEmpty()) {
                silent.addAll(servers);
                rig.cluster.world().after(0, () -> servers.forEach(SimMachine::kill));
            }
            return true;
        });
        var _ = catchThrowable(restorer::announce);
        restore.end();
        servers.forEach(rig.cluster::restart);
        rig.runSeconds(20);

        assertThat(rig.cluster.servers())
                .extracting(server -> server.era().number())
                .containsOnly(plan.map().era());
    }

    private Plan planWithFastClock(SimRestore restore) {
        long micros = rig.cluster.servers().getFirst().machine().micros() + TimeUnit.HOURS.toMicros(1);
        return new Plan(
                backup.remains(),
                restore.site(),
                new Plan.Order("ops", micros, new SplittableRandom(1), UnaryOperator.identity(), List.of(), List.of()),
                _ -> {});
    }

    /** Gives the one server that has begun it. All are off. */
    private SimMachine loseARestoreAsItBegins() {
        SimRestore dead = new SimRestore(rig.cluster);
        Restorer restorer = dead.restorer(planWithFastClock(dead));
        restorer.stage();
        List<SimMachine> rest = new ArrayList<>(
                rig.cluster.servers().stream().map(SimServer::machine).toList());
        SimMachine lost = rest.removeFirst();
        rest.forEach(SimMachine::kill);
        silent.add(lost);
        rig.network.tap((from, _, frame, _) -> {
            if (silent.contains(from)
                    && frame instanceof CallFrame.Return answer
                    && answer.answer() instanceof ServerAnswer.Done) {
                rig.cluster.world().after(0, lost::kill);
            }
            return !silent.contains(from);
        });
        var _ = catchThrowable(restorer::announce);
        dead.end();
        silent.clear();
        assertThat(lost.up()).isFalse();
        return lost;
    }

    private List<SimServer> restartAllBut(SimMachine lost, boolean emptied) {
        List<SimServer> rest = rig.cluster.servers().stream()
                .filter(server -> server.machine() != lost)
                .toList();
        for (SimServer server : rest) {
            server.swapData(emptied ? server.folder().empty() : server.folder());
            rig.cluster.restart(server.machine());
        }
        rig.runSeconds(5);
        return rest;
    }

    @ParameterizedTest(name = "the others are emptied, and know nothing of it: {0}")
    @ValueSource(booleans = {false, true})
    void aRestoreThatOnlyALostServerHasBegunDoesNotReturnOverTheNext(boolean emptied) {
        SimMachine lost = loseARestoreAsItBegins();
        List<SimServer> rest = restartAllBut(lost, emptied);

        long next = backup.restore().map().era();
        rig.cluster.restart(lost);
        rig.runSeconds(20);

        assertThat(rest).extracting(server -> server.era().number()).containsOnly(next);
    }

    @Test
    void norByWayOfAServerThatHasYetToSwitchToTheNext() {
        SimMachine lost = loseARestoreAsItBegins();
        List<SimServer> rest = restartAllBut(lost, true);
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.plan(backup.remains());
        Restorer restorer = restore.restorer(plan);
        restorer.stage();

        rig.cluster.restart(lost);
        rig.runSeconds(20);
        restorer.announce();
        rig.runSeconds(20);

        assertThat(rest)
                .extracting(server -> server.era().number())
                .containsOnly(plan.map().era());
    }

    @Test
    void aServerThatHasPromisedAnEraPromisesNoLowerOne() {
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = planWithFastClock(restore);
        restore.restorer(plan).stage();
        ClusterMap.Server server = plan.servers().getFirst();
        long lower = plan.map().era() - 1;
        restore.await(restore.call(server, Link.SUPERVISOR, new StagingRequest.Draft(lower, Map.of())));

        assertThatThrownBy(
                        () -> restore.await(restore.call(server, Link.SUPERVISOR, new StagingRequest.Promise(lower))))
                .hasMessageContaining("another restore has begun there");
    }

    @Test
    void aSilentMinorityCanServeNothing() {
        silence(1);

        assertThat(backup.restore().servers()).hasSize(8);
    }

    @Test
    void aSalvageNamesSilentServersAndStopsIfTheyReturnAtItsQuestion() {
        silence(2);
        silent.forEach(SimMachine::kill);
        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.plan(new ServerLogs(restore, restore.site()).remains(null));
        assertThat(plan.losses().silentServers())
                .isEqualTo(silent.stream().map(SimMachine::name).toList());

        silent.forEach(rig.cluster::restart);
        silent.clear();

        assertThatThrownBy(restore.restorer(plan)::stage).hasMessageContaining("is not switched off");
    }

    @Test
    void aRemovalThatEndsDuringTheRestoreDoesNotStopIt() {
        Identity leaver = new Identity(Identity.Role.SERVER, "server-9");
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(leaver.name(), "")));
        rig.cluster
                .world()
                .runUntil(
                        () -> rig.cluster.servers().stream()
                                .anyMatch(server -> !server.map().retiring().isEmpty()),
                        10 * World.SECOND);
        Runnable goOn = rig.network.hold(frame -> !(frame instanceof CallFrame));
        rig.cluster.servers().getLast().machine().kill();
        SimRestore restore = new SimRestore(rig.cluster);
        assertThat(restore.site().map().retiring()).containsExactly(leaver.name());
        Plan plan = restore.plan(backup.remains());
        goOn.run();
        rig.until(() -> new Topology(rig.cluster.servers().getFirst().map()).revokes(leaver));

        assertThat(restore.run(plan).map().revokedServers()).containsExactly(leaver.name());
    }

    @Test
    void aRemovalThatHadStalledEndsWithTheRestore() {
        silence(2);
        silent.forEach(SimMachine::kill);
        String stolen = silent.getLast().name();
        rig.runSeconds(10);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(stolen, "")));
        rig.runSeconds(2);

        assertThat(backup.restore().map().revokedServers())
                .containsExactlyInAnyOrder(silent.getFirst().name(), stolen);
    }
}
