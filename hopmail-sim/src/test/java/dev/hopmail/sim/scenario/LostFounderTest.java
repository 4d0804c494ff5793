package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hopmail.client.AgentFilter;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** An added server is lost before the depot that was founded for it has formed. */
class LostFounderTest {
    private static final String ADDED = "server-4";

    private final Rig rig = new Rig();
    private final SimServer added = addServer();
    private final int depot = group().id();

    private SimServer addServer() {
        rig.create("a", "host-1");
        rig.cluster.administrator().addBeside(rig.leaderOf(rig.depotOf("host-1")));
        rig.world.runUntil(() -> rig.cluster.topology().depots().size() == 4, 30 * World.SECOND);
        return rig.cluster.servers().getLast();
    }

    private ClusterMap.Group group() {
        return rig.cluster.topology().map().groups().getLast();
    }

    private void order(RosterRequest.Change change) {
        rig.await(rig.client.call(ClusterMap.ROSTER, change));
    }

    private void assertItServesHosts() {
        rig.until(() -> !rig.cluster.topology().district(depot).isEmpty()
                && rig.cluster.topology().movingHosts().isEmpty());
        rig.move("a", rig.cluster.topology().district(depot).getFirst().name());
        rig.send("a", "hello");
        assertThat(rig.awaitDiary("a", 1)).containsExactly("hello");
        rig.await(rig.newClient().audit());
    }

    @Test
    void aQueryThatWaitsIsAnsweredAndTheServerCanBeRemoved() {
        added.machine().cutPower();
        rig.runSeconds(1);
        rig.await(rig.newClient().audit());
        rig.await(rig.newClient().call(depot, new ServerRequest.GetAudit()));

        order(new RosterRequest.RemoveServer(ADDED, ""));
        rig.until(() -> rig.cluster.topology().server(ADDED) == null);
        assertItServesHosts();
    }

    @Test
    void aServerThatReturnsLaterStillGetsADepotToLead() {
        added.machine().cutPower();
        assertItServesHosts();

        rig.cluster.restart(added.machine());
        rig.until(rig.cluster.administrator()::idle);
        assertThat(rig.cluster.topology().depots())
                .anyMatch(
                        each -> rig.cluster.topology().members(each).getFirst().equals(ADDED));
    }

    @Test
    void aFounderWhoseDiskFailsIsReplacedToo() {
        rig.network.tap((from, to, frame, _) ->
                !(frame instanceof LogFrame && List.of(from, to).contains(added.machine())));
        rig.network.forge((from, frame) -> frame instanceof RosterFrame.Watch watch && from.equals(added.machine())
                ? new RosterFrame.Watch(watch.have(), watch.settled(), watch.formed(), watch.seen(), true)
                : frame);

        assertItServesHosts();
        assertThat(group().members()).doesNotContain(ADDED);
    }

    @Test
    void aReplacedFounderWithAnOldMapIsNotElected() {
        Runnable passPolls = rig.drop(LogFrame.Poll.class::isInstance);
        rig.until(() -> added.members().containsKey(depot));
        rig.network.tap((from, to, frame, _) ->
                !(frame instanceof RosterFrame && List.of(from, to).contains(added.machine())));
        rig.until(() -> !group().runsOn(ADDED));
        rig.runSeconds(1);

        Network.Tap onlyItsPolls =
                (from, _, frame, _) -> !(frame instanceof LogFrame.Poll) || from.equals(added.machine());
        rig.network.tap(onlyItsPolls);
        passPolls.run();
        rig.runSeconds(5);
        assertThat(added.members().get(depot).member().term()).isZero();

        rig.network.untap(onlyItsPolls);
        assertItServesHosts();
    }

    @Test
    void aDepotThatFormedUnknownToTheRosterKeepsItsLog() {
        Runnable passPolls = rig.drop(LogFrame.Poll.class::isInstance);
        rig.until(() -> added.members().containsKey(depot));
        rig.runSeconds(1);
        rig.network.tap((from, _, frame, _) -> !(frame instanceof RosterFrame.Watch && from.equals(added.machine())));
        AtomicBoolean replaced = new AtomicBoolean();
        Runnable passMaps = rig.drop(frame -> {
            boolean news = frame instanceof RosterFrame.Pulse pulse
                    && pulse.map() != null
                    && pulse.map().newest().groups().stream()
                            .anyMatch(group -> group.id() == depot && !group.runsOn(ADDED));
            replaced.compareAndSet(false, news);
            return news;
        });
        rig.until(replaced::get);
        passPolls.run();
        assertThat(rig.leaderOf(depot)).isSameAs(added);
        added.machine().cutPower();
        passMaps.run();

        assertItServesHosts();
        assertThat(rig.leaderOf(depot).members().get(depot).member().logStatus().voters())
                .containsExactlyInAnyOrderElementsOf(group().members());
    }

    @Test
    void aDepotThatHasBeenGivenAHostKeepsItsFounders() {
        added.machine().cutPower();
        order(new RosterRequest.MoveHosts(List.of("host-2"), depot));
        rig.runSeconds(20);

        assertThat(group().founders()).contains(ADDED);
    }

    private void loseItAsItsFirstEntryArrives() {
        Network.Tap cut = (from, _, frame, _) -> {
            if (frame instanceof LogFrame.Append append
                    && !append.entries().isEmpty()
                    && from.equals(added.machine())) {
                rig.world.after(0, from::cutPower);
            }
            return true;
        };
        rig.network.tap(cut);
        rig.until(() -> !added.machine().up());
        rig.network.untap(cut);
        rig.runSeconds(1);
    }

    @Test
    void aServerThatIsLostAsTheFirstEntryCommitsHoldsUpNoQuery() {
        loseItAsItsFirstEntryArrives();

        var audit = rig.newClient().audit();
        rig.runSeconds(20);
        assertThat(audit).isCompleted();
    }

    @Test
    void aDepotThatMayHaveCommittedWaitsForItsFounder() {
        loseItAsItsFirstEntryArrives();
        rig.runSeconds(20);
        assertThat(group().founders()).contains(ADDED);

        rig.cluster.restart(added.machine());
        assertItServesHosts();
    }

    @Test
    void aServerThatIsLostWhenOnlyOneOtherHasTheFirstEntryHoldsUpNoQuery() {
        String missed = group().members().getLast();
        rig.network.tap((from, to, frame, _) -> !(frame instanceof LogFrame.Append
                && from.equals(added.machine())
                && to.name().equals(missed)));
        loseItAsItsFirstEntryArrives();

        var audit = rig.newClient().audit();
        rig.runSeconds(20);
        assertThat(audit).isCompleted();
    }

    @Test
    void anHeirThatIsLostTooIsReplacedInItsTurn() {
        Runnable passPolls = rig.drop(frame -> frame instanceof LogFrame.Poll poll && poll.lastIndex() == 0);
        List<String> founders = group().founders();
        added.machine().cutPower();
        rig.until(() -> !group().runsOn(ADDED));
        String heir = group().members().stream()
                .filter(name -> !founders.contains(name))
                .findAny()
                .orElseThrow();
        rig.cluster.machines().stream()
                .filter(machine -> machine.name().equals(heir))
                .forEach(SimMachine::cutPower);
        rig.cluster.restart(added.machine());
        passPolls.run();

        rig.await(rig.newClient().audit());
        rig.await(rig.newClient().call(depot, new ServerRequest.GetAudit()));
        assertThat(group().members()).doesNotContain(heir);
    }

    private void loseTwoFounders() {
        String second = group().members().getLast();
        added.machine().cutPower();
        rig.cluster.machines().stream()
                .filter(machine -> machine.name().equals(second))
                .forEach(SimMachine::cutPower);
        rig.runSeconds(20);
    }

    @Test
    void twoFoundersThatAreLostTogetherHoldUpNoQuery() {
        loseTwoFounders();

        var audit = rig.newClient().audit();
        rig.runSeconds(20);
        assertThat(audit).isCompleted();
        assertThat(rig.await(rig.newClient().find(AgentFilter.all()))).containsExactly("a");
    }

    @Test
    void oneOfTwoLostFoundersCanBeRemoved() {
        loseTwoFounders();
        rig.runSeconds(120);

        order(new RosterRequest.RemoveServer(ADDED, ""));
        rig.until(() -> rig.cluster.topology().server(ADDED) == null);

        rig.cluster.machines().forEach(rig.cluster::restart);
        assertItServesHosts();
    }

    @Test
    void aLostFounderOfADepotThatHasBeenGivenAHostCanBeRemoved() {
        added.machine().cutPower();
        order(new RosterRequest.MoveHosts(List.of("host-2"), depot));
        rig.runSeconds(20);

        order(new RosterRequest.RemoveServer(ADDED, ""));
        assertItServesHosts();
    }

    @Test
    void aDepotThatHasFormedIsNotFoundedAgainWhileItsServersAreSilent() {
        assertItServesHosts();
        List<String> founders = group().founders();
        rig.network.forge((_, frame) -> frame instanceof RosterFrame.Watch watch ? withoutTheDepot(watch) : frame);
        List<String> roster = rig.cluster.topology().members(ClusterMap.ROSTER);
        rig.cluster.machines().stream()
                .filter(machine -> roster.contains(machine.name()))
                .forEach(machine -> {
                    machine.kill();
                    rig.cluster.restart(machine);
                });
        rig.runSeconds(10);

        assertThat(catchThrowable(() -> order(new RosterRequest.RemoveServer(ADDED, ""))))
                .hasMessageContaining("no running server has the log of depot " + depot);
        assertThat(group().founders()).isEqualTo(founders);
    }

    private RosterFrame.Watch withoutTheDepot(RosterFrame.Watch watch) {
        List<Integer> formed = watch.formed().stream().filter(id -> id != depot).toList();
        return new RosterFrame.Watch(watch.have(), watch.settled(), formed, watch.seen(), watch.diskFails());
    }

    @Test
    void norABackupWhichRestoresWithAWorkingDepot() {
        loseTwoFounders();
        Backup backup = new Backup(rig.cluster);
        rig.cluster.machines().stream().filter(machine -> !machine.up()).forEach(rig.cluster::restart);
        assertItServesHosts();

        backup.restore();
        rig.runSeconds(3);
        assertThat(rig.diary("a")).isEmpty();
        rig.until(() -> !rig.cluster.topology().district(depot).isEmpty()
                && rig.cluster.topology().movingHosts().isEmpty());
        assertThat(rig.move(
                                "a",
                                rig.cluster
                                        .topology()
                                        .district(depot)
                                        .getFirst()
                                        .name())
                        .depot())
                .isEqualTo(depot);
    }

    @Test
    void aClientThatLastSawTheDepotUnusedListsItsAgentsAndABackupHasThem() {
        var early = rig.newClient();
        assertThat(rig.await(early.confirmedTopology()).usedDepots()).doesNotContain(depot);
        assertItServesHosts();
        // The first server that it asks has no newer map.
        AtomicBoolean asked = new AtomicBoolean();
        rig.network.forge((_, frame) -> frame instanceof CallFrame.Return answer
                        && answer.answer() instanceof ServerAnswer.MapNews
                        && !asked.getAndSet(true)
                ? new CallFrame.Return(
                        answer.id(), new ServerAnswer.MapNews(null), answer.depot(), answer.incarnation())
                : frame);

        assertThat(rig.await(early.find(AgentFilter.all()))).containsExactly("a");
        assertThat(asked).isTrue();
        new Backup(rig.cluster).restore();
        rig.runSeconds(3);
        assertThat(rig.diary("a")).containsExactly("hello");
    }
}
