package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.Administrator;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host's move to another district meets a full disk, a lost frame or a lost leader. */
class HinderedMoveTest {
    private static final String HOST = "host-1";
    private static final int MIB = 1 << 20;

    private final Rig rig = Rig.forBacklogs();
    private final int oldDepot = rig.depotOf(HOST);
    private final int newDepot = rig.depotOf("host-3");

    private void order() {
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of(HOST), newDepot)));
    }

    private List<ClusterMap.Host> moving() {
        return rig.cluster.topology().movingHosts();
    }

    private static Frame bare(Frame frame) {
        return frame instanceof GroupFrame.Marked marked ? marked.frame() : frame;
    }

    /** Its outbox has 24 MiB for names that do not exist. */
    private void createLaden(String agent, String host) {
        rig.create(agent, host);
        for (String receiver : Rig.numbered("absent-", 12)) {
            rig.on(
                    receiver,
                    (turn, _) ->
                            Rig.numbered("x".repeat(16 << 10), 128).forEach(letter -> turn.send(receiver, letter)));
            rig.await(rig.sender.ask(agent, receiver));
        }
    }

    private void leaveLittleDisk() {
        rig.cluster.servers().forEach(server -> server.quota(server.spill().usedBytes() + 16 * MIB));
    }

    private void addServer() {
        rig.cluster.administrator().addBeside(rig.leaderOf(oldDepot));
    }

    private void assertAnswers(String agent) {
        var answer = rig.sender.ask(agent, "are you there");
        rig.runSeconds(2);
        assertThat(answer).isCompleted();
    }

    @Test
    void aHostKeepsWorkingUntilItsNewDepotHasDiskForItsBacklog() {
        createLaden("a", HOST);
        leaveLittleDisk();
        rig.runSeconds(3);

        order();
        rig.runSeconds(12);
        assertAnswers("a");
        assertThat(rig.alerts()).contains("move-waits " + HOST);

        rig.cluster.servers().forEach(server -> server.quota(1L << 40));
        rig.until(() -> moving().isEmpty());
        assertAnswers("a");
    }

    @ParameterizedTest
    @CsvSource({"election", "host returns", "host stays down"})
    void aMoveThatWaitsForRoomStrandsNoAgent(String fault) {
        if (fault.equals("host returns")) {
            rig.on("arrival", (turn, _) -> turn.stay());
        }
        createLaden("a", HOST);
        leaveLittleDisk();
        rig.runSeconds(3);
        order();
        rig.runSeconds(3);

        SimMachine struck = fault.equals("election") ? rig.leaderOf(oldDepot).machine() : rig.machine(HOST);
        struck.kill();
        rig.runSeconds(5);
        if (!fault.equals("host stays down")) {
            rig.cluster.restart(struck);
        }
        rig.runSeconds(10);

        assertAnswers("a");
    }

    /** Its host-1 has died while it could not reach its new depot. */
    private static Rig withMoveWaiting() {
        Rig wide = new Rig(9, 3, 1, Tuning.DEFAULT);
        wide.on("arrival", (turn, _) -> turn.stay());
        wide.create("a", "host-1");
        SimMachine host = wide.machine("host-1");
        int target = wide.depotOf("host-3");
        wide.network.partition(
                List.of(host),
                wide.cluster.machines().stream()
                        .filter(machine ->
                                wide.cluster.founding().members(target).contains(machine.name()))
                        .toList(),
                true);
        wide.await(wide.client.call(ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of("host-1"), target)));
        wide.until(() -> wide.alerts().contains("move-waits host-1"));
        wide.await(wide.sender.ask("a", "before"));

        host.kill();
        return wide;
    }

    @Test
    void aWaitingMoveOutlastsARestartOfItsOldDepotWhileTheHostIsDown() {
        Rig wide = withMoveWaiting();
        List<String> members = wide.cluster.founding().members(wide.depotOf("host-1"));
        List<SimMachine> old = wide.cluster.machines().stream()
                .filter(machine -> members.contains(machine.name()))
                .toList();
        old.forEach(SimMachine::kill);
        old.forEach(wide.cluster::restart);
        wide.runSeconds(15);

        wide.cluster.restart(wide.machine("host-1"));
        var answer = wide.sender.ask("a", "after");
        wide.runSeconds(25);

        assertThat(answer).isCompleted();
    }

    @Test
    void aHostThatWasDownAllAlongMovesAtOnceUnderALeaderThatHasJustStarted() {
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create("a", HOST);
        rig.machine(HOST).kill();
        Runnable passClaims = rig.drop(frame -> bare(frame) instanceof DistrictFrame.Claim);
        order();
        rig.runSeconds(1);
        List<SimMachine> servers =
                rig.cluster.servers().stream().map(server -> server.machine()).toList();
        servers.forEach(SimMachine::kill);
        servers.forEach(rig.cluster::restart);
        passClaims.run();
        rig.runSeconds(20);

        assertThat(moving()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHostThatRestartsWhileItsMoveWaitsGoesOnWithItsOldDepot(boolean election) {
        Rig wide = withMoveWaiting();
        SimMachine host = wide.machine("host-1");
        if (election) {
            SimMachine leader = wide.leaderOf(wide.depotOf("host-1")).machine();
            leader.kill();
            wide.runSeconds(5);
            wide.cluster.restart(leader);
            wide.runSeconds(5);
        }
        wide.cluster.restart(host);
        var answer = wide.sender.ask("a", "after");
        wide.runSeconds(25);

        boolean served = answer.isDone();
        int old = wide.depotOf("host-1");
        wide.await(wide.client.call(ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of("host-1"), old)));
        assertThat(wide.awaitDiary("a", 2)).as("once it is moved back").containsExactly("before", "after");
        assertThat(served).isTrue();
    }

    @Test
    void anAutomaticMoveIsCalledOffIfTheDiskFillsOnceTheHostHasGone() {
        createLaden("a", HOST);
        createLaden("b", "host-2");
        rig.drop(frame -> {
            if (bare(frame) instanceof DepotFrame.Farewell) {
                leaveLittleDisk();
                return true;
            }
            return false;
        });

        addServer();
        rig.until(() -> !moving().isEmpty());
        rig.runSeconds(15);

        assertThat(moving()).isEmpty();
        assertAnswers("a");
        assertAnswers("b");
    }

    /** Leaders keep their places too, or one that does hear the hosts would take over. */
    private void cutHostsOffFrom(String server) {
        rig.network.tap((from, to, frame, _) -> !(frame instanceof GroupFrame.Hearing
                || (from.name().startsWith("host-") && to.name().equals(server))));
    }

    @Test
    void theNextLeaderOfTheRosterCallsOffAMoveThatTheLastBegan() {
        cutHostsOffFrom("server-4");
        addServer();
        rig.until(() -> !moving().isEmpty());

        SimMachine leader = rig.leaderOf(ClusterMap.ROSTER).machine();
        leader.kill();
        rig.cluster.restart(leader);
        rig.runSeconds(20);

        assertThat(rig.cluster.topology().map().hosts())
                .isEqualTo(rig.cluster.founding().map().hosts());
    }

    @Test
    void anElectionDoesNotSendAHostToALeaderThatItCannotReach() {
        rig.create("a", HOST);
        List<String> arrivals = new ArrayList<>();
        rig.on("arrival", (turn, _) -> arrivals.add(turn.host()));
        cutHostsOffFrom("server-4");
        addServer();
        rig.until(() -> !moving().isEmpty());
        assertThat(moving().getFirst().name()).isEqualTo(HOST);

        SimMachine leader = rig.leaderOf(oldDepot).machine();
        leader.kill();
        rig.cluster.restart(leader);
        rig.runSeconds(20);

        assertThat(arrivals).isEmpty();
        assertAnswers("a");
    }

    @Test
    void aHostWhoseMoveWaitsIsServedByItsOldDepotsNextLeader() {
        rig.create("a", HOST);
        rig.drop(frame -> bare(frame) instanceof DistrictFrame.Claim);
        order();
        rig.runSeconds(1);
        rig.leaderOf(oldDepot).machine().kill();
        rig.runSeconds(3);

        assertAnswers("a");
        assertThat(rig.hostOf("a")).isEqualTo(HOST);
        assertThat(moving()).extracting(ClusterMap.Host::depot).containsExactly(newDepot);
    }

    @Test
    void aDepotThatNeverHadAHostCannotTakeItOnceItsMoveIsCalledOff() {
        rig.create("a", HOST);
        Runnable passClaims = rig.drop(frame -> bare(frame) instanceof DistrictFrame.Claim);
        order();
        rig.runSeconds(1);
        Runnable passNews = rig.drop(DepotFrame.Redistricted.class::isInstance);
        List<Frame> greetings = new ArrayList<>();
        rig.network.tap((from, _, frame, _) -> {
            if (frame instanceof DepotFrame.Welcome
                    || (frame instanceof HostFrame.Offer && from.name().equals(HOST))) {
                greetings.add(frame);
            }
            return true;
        });
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of(HOST), oldDepot)));
        rig.runSeconds(1);

        assertThat(greetings).isNotEmpty().noneMatch(HostFrame.Offer.class::isInstance);
        assertAnswers("a");
        passClaims.run();
        passNews.run();
        rig.until(() -> moving().isEmpty());
        assertAnswers("a");
    }

    /** They land in the order of their sizes, so each gets the attachment number that the other had. */
    @Test
    void twoAgentsThatLandBeforeTheWelcomeDoNotSwapCopies() {
        List<String> ran = new ArrayList<>();
        rig.on("who", (turn, _) -> ran.add(turn.self()));
        rig.runSeconds(3);
        rig.create("large", HOST);
        rig.create("small", HOST);
        rig.await(rig.sender.ask("small", "x"));
        rig.await(rig.sender.ask("large", "x".repeat(MIB / 2)));
        Runnable pass = rig.drop(frame -> bare(frame) instanceof DistrictFrame.Ceded);

        order();
        rig.runSeconds(2);
        assertThat(rig.inspect("large").location().depot()).isEqualTo(newDepot);
        pass.run();
        rig.until(() -> moving().isEmpty());

        rig.await(rig.sender.ask("small", "who"));
        assertThat(ran).containsExactly("small");
    }

    @ParameterizedTest
    @CsvSource({"3, true", "4, false", "6, false"})
    void anAddedServersDepotGetsAHostAndTheShapeOfTheOthers(int groupSize, boolean near) {
        Rig wide = new Rig(6, 6, 2, Tuning.DEFAULT);
        Administrator administrator = wide.cluster.administrator();
        if (near) {
            administrator.setNear(true);
        } else {
            administrator.resize(groupSize);
        }
        wide.until(administrator::idle);

        administrator.addBeside(wide.leaderOf(wide.depotOf(HOST)));
        wide.until(administrator::idle);
        wide.runSeconds(15);

        ClusterMap map = wide.cluster.topology().map();
        ClusterMap.Group founded = map.groups().getLast();
        assertThat(wide.cluster.founding().depots()).doesNotContain(founded.id());
        assertThat(wide.cluster.topology().district(founded.id())).hasSize(1);
        assertThat(founded.members()).hasSize(groupSize);
        assertThat(new Placement(map).misplaced(founded.id(), founded.members()))
                .isZero();
    }

    @Test
    void aDepotWhoseServerDiesAsItIsFoundedFormsWhenThatReturns() {
        SimMachine added = loseAnAddedServerAsItsDepotIsFounded();
        assertAnswers("a");
        rig.create("b", "host-3");

        rig.cluster.restart(added);
        rig.until(() -> rig.cluster.topology().district(oldDepot).size() == 1 && moving().isEmpty());
        assertAnswers("a");
    }

    @Test
    void anAddedServerThatDiesAsItsDepotIsFoundedHoldsUpNoQuery() {
        loseAnAddedServerAsItsDepotIsFounded();

        var audit = rig.newClient().audit();
        rig.runSeconds(10);
        assertThat(audit).isCompleted();
    }

    private SimMachine loseAnAddedServerAsItsDepotIsFounded() {
        rig.create("a", HOST);
        addServer();
        rig.world.runUntil(() -> rig.cluster.topology().depots().size() == 4, 30 * World.SECOND);
        SimMachine added = rig.cluster.servers().getLast().machine();
        added.cutPower();
        rig.runSeconds(10);
        return added;
    }
}
