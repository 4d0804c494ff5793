package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a hold counts as in force, and that it stays so. */
class HoldInForceTest extends HeldGrid {
    private Connector.Command waitInConnector() {
        grid.nextAttempt = _ -> new CompletableFuture<>();
        order(turn -> turn.effect(close("host-1").withoutDeadline()));
        return grid.attempts.getLast();
    }

    private Runnable cutOff(String host) {
        return grid.cluster
                .network()
                .partition(List.of(grid.cluster.host(host).machine()), grid.cluster.machines(), true);
    }

    @Test
    void aHostThatIsCutOffIsWaitedForUntilItsLeaseIsOver() {
        Connector.Command waiting = waitInConnector();
        var _ = cutOff("host-1");

        HoldStatus pending = holdBriefly(TIE);
        assertThat(pending.inForce()).isFalse();
        assertThat(pending.pendingHosts()).containsExactly("host-1");
        assertThat(waiting.late()).isFalse();

        HoldStatus held = hold(TIE);
        assertThat(held.inForce()).isTrue();
        assertThat(waiting.late()).isTrue();
        assertThat(held.attempts()).map(HoldStatus.OpenAttempt::command).containsExactly(waiting.id());
    }

    @Test
    void anAttemptIsListedOnceThoughItsAgentWasRescuedToAnotherDepot() {
        List<String> neighbours = grid.cluster.shape().hosts().stream()
                .filter(host -> !host.equals("host-1") && depotOf(host) == depotOf("host-1"))
                .toList();
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(neighbours, true)));
        grid.runSeconds(2);
        waitInConnector();
        var _ = cutOff("host-1");
        grid.runSeconds(15);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);

        assertThat(hold(TIE).attempts())
                .singleElement()
                .matches(open -> open.why().contains("frozen"));
    }

    @Test
    void aHostThatLacksTheHoldGetsNoFurtherLease() {
        Connector.Command waiting = waitInConnector();
        var _ = drop(frame -> frame instanceof DepotFrame.HoldsChanged);

        assertThat(hold(TIE).inForce()).isTrue();

        assertThat(waiting.late()).isTrue();
    }

    @Test
    void aLongerLeaseIsWaitedForToo() {
        // The first attempt finds no lease, so the second has one of 12 s.
        Runnable mend = drop(frame -> frame instanceof DepotFrame.Time);
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.run(turn -> turn.effect(close("host-1").withoutDeadline()));
        grid.runSeconds(3);
        mend.run();
        grid.runSeconds(15);
        Connector.Command waiting = grid.attempts.getLast();
        var _ = drop(frame -> frame instanceof DepotFrame.HoldsChanged || frame instanceof DepotFrame.Perform);

        assertThat(hold(TIE).pendingHosts()).containsExactly("host-1");
        assertThat(waiting.late()).isFalse();
        grid.world.runUntil(waiting::late, 10 * World.SECOND);
        grid.runSeconds(2);
        assertThat(holds()).singleElement().matches(HoldStatus::inForce);
    }

    @Test
    void anOrderThatWasOnItsWayIsRefusedByTheHost() {
        Runnable arrive = grid.cluster.network().hold(frame -> frame instanceof DepotFrame.Perform);
        grid.run(turn -> turn.effect(close("host-1")));
        grid.runSeconds(0.3);

        HoldStatus held = hold(TIE);
        arrive.run();
        grid.runSeconds(3);

        assertThat(held.inForce()).isTrue();
        assertThat(grid.attempts).isEmpty();
        assertStopped(grid.outcomes.iterator().next(), held.hold().id());
    }

    @Test
    void itOutlastsTheRestartOfEveryMachineAndTheLossOfAHostsDisk() {
        HoldStatus held = hold(TIE);
        List<SimMachine> all = Stream.concat(
                        grid.cluster.servers().stream().map(SimServer::machine),
                        grid.cluster.hosts().stream().map(SimHost::machine))
                .toList();
        all.forEach(SimMachine::kill);
        disk().wipe();
        all.forEach(grid.cluster::restart);
        grid.runSeconds(15);

        assertStopped(closeAt("host-1"), held.hold().id());
        assertThat(holds()).containsExactly(held);
    }

    @Test
    void depotsStopTheirHostsWithoutTheRosterWhichAloneReleases() {
        Runnable mend = takeMajorityFrom(ClusterMap.ROSTER);

        HoldStatus stop = hold(HoldScope.EVERYTHING);
        assertThat(stop.inForce()).isTrue();
        assertThat(stop.rosterHasIt()).isFalse();
        assertStopped(closeAt("host-1"), stop.hold().id());
        assertThatThrownBy(() -> release(stop)).isInstanceOf(HopmailException.class);

        mend.run();
        assertThat(holds()).singleElement().matches(HoldStatus::rosterHasIt);
        release(stop);
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void aDepotThatLacksItIsNamedAndGetsItFromTheOthers() {
        String far = farHost();
        var _ = drop(frame -> frame instanceof HoldFrame.Book);
        Runnable mend = takeMajorityFrom(depotOf(far));

        HoldStatus stop = hold(HoldScope.EVERYTHING);
        assertThat(stop.inForce()).isFalse();
        assertThat(stop.depotsLacking()).containsExactly(depotOf(far));
        assertThat(stop.pendingHosts()).contains(far).doesNotContain("host-1");
        assertThat(hold(HoldScope.ofHost("host-1")).inForce()).isTrue();

        var _ = drop(frame -> frame instanceof CallFrame.Call call && call.request() instanceof HoldRequest.Place);
        mend.run();
        assertThat(holds())
                .hasSize(2)
                .allMatch(held -> held.inForce() && held.depotsLacking().isEmpty());
    }

    @Test
    void aHostTakesItsHoldsToADepotThatHasHeardOfNone() {
        var _ = drop(frame -> frame instanceof HoldFrame);
        HoldRequest.Place place = new HoldRequest.Place("key", HoldScope.ofHost("host-1"), "Ana", "work");
        grid.await(grid.client.call(depotOf("host-1"), place));
        int heir = depotOf(farHost());

        change(new RosterRequest.MoveHosts(List.of("host-1"), heir));
        grid.runSeconds(10);

        assertThat(grid.inspect().location().depot()).isEqualTo(heir);
        assertStopped(closeAt("host-1"), place.id());
    }

    @Test
    void aNewDepotReleasesNothingBeforeItHasTheRostersHolds() {
        HoldStatus stop = hold(HoldScope.EVERYTHING);
        Runnable mend = drop(frame -> frame instanceof HoldFrame);
        change(new RosterRequest.AddHosts(List.of(new ClusterMap.Host("new", "north", "new", 0, false)), true));
        grid.cluster.startAdded(grid.await(grid.client.confirmedTopology()).host("new"));
        grid.runSeconds(10);
        grid.await(grid.client.move(CREW, "new"));

        order(turn -> turn.effect(close("new")));
        mend.run();
        grid.runSeconds(3);

        assertThat(grid.attempts).isEmpty();
        assertStopped(grid.outcomes.iterator().next(), stop.hold().id());
    }
}
