package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.overload.Successions.Cost;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large cluster's depot goes to the server that the roster has chosen. See journal/briefing.md. */
final class BriefingTest {
    private static final int HINTS = 200_000;
    private static final int LOAD_SECONDS = 9;

    private final Successions grid = new Successions(18, 36, 100, 500, LOAD_SECONDS);
    private final Network network = grid.fleet.cluster.network();
    private final int depot = grid.depots().getFirst();

    @BeforeEach
    void fillItsTables() {
        grid.runFor(3);
        grid.addHints(depot, HINTS);
    }

    private void lose(Predicate<Frame> which) {
        network.tap((_, _, frame, _) -> !which.test(frame));
    }

    @Test
    void aStarvedLeaderBriefsItsHeirInFullAndIsGoneInHalfASecond() {
        SimServer heir = grid.member(depot, 1);

        Cost cost = grid.cost(depot, 1, () -> {
            grid.leader(depot).machine().withhold(80);
            grid.promote(depot, 1);
        });

        assertThat(grid.leader(depot)).isSameAs(heir);
        assertThat(cost.toLead()).isLessThan(500);
        assertThat(cost.briefedKib()).isGreaterThan(14L * HINTS / 1_024);
        assertThat(cost.pages()).isZero();
        assertThat(cost.late()).isZero();
    }

    @Test
    void aNewcomerIsBriefedTooAndLeadsOnlyOnceItHasItsHosts() {
        List<SimServer> newcomer = new ArrayList<>();

        Cost cost = grid.cost(depot, 2, () -> newcomer.add(grid.bringIn(depot)));

        assertThat(newcomer).containsExactly(grid.leader(depot));
        assertThat(cost.toLead()).isLessThan(1_000);
        assertThat(cost.briefedKib()).isGreaterThan(14L * HINTS / 1_024);
        assertThat(cost.late()).isZero();
    }

    @Test
    void aNewcomerGetsNoLeadWhileMostOfItsTimeIsWithheld() {
        SimServer leader = grid.leader(depot);
        SimServer newcomer = grid.bringIn(depot);
        newcomer.machine().withhold(60);
        grid.runFor(2);
        assertThat(grid.leader(depot)).isSameAs(leader);

        newcomer.machine().withhold(0);
        grid.runFor(2);
        assertThat(grid.leader(depot)).isSameAs(newcomer);
    }

    @Test
    void aHandoverThatStillWaitsGivesWayToTheRostersNextChoice() {
        SimServer heir = grid.member(depot, 1);
        SimServer newcomer = grid.bringIn(depot);
        newcomer.machine().withhold(60);
        grid.runFor(1);

        Cost cost = grid.cost(depot, 1, () -> grid.promote(depot, 1));

        assertThat(grid.leader(depot)).isSameAs(heir);
        assertThat(cost.toLead()).isLessThan(500);
    }

    @Test
    void aLeaderThatIsPutLastDoesNotGiveWayToAServerWithADepotOfItsOwn() {
        SimServer leader = grid.leader(depot);
        grid.member(depot, 1).machine().withhold(60);
        // Until the others have been fit for long enough.
        grid.runFor(4);

        grid.relieve(depot);
        grid.runFor(2);

        assertThat(grid.leader(depot)).isSameAs(leader);
    }

    @Test
    void onAThinLineItIsCutShortAndHoldsNoMailUp() {
        network.bandwidth(List.of(grid.leader(depot).machine()), 10_000_000);

        Cost cost = grid.cost(depot, 2, () -> grid.promote(depot, 1));

        assertThat(cost.toLead()).isLessThan(1_000);
        assertThat(cost.briefedKib()).isGreaterThan(400);
        assertThat(cost.late()).isZero();
    }

    @Test
    void lostPiecesAndAnswersCostOnlyTime() {
        SimServer heir = grid.member(depot, 1);
        lose(frame -> (frame instanceof GroupFrame.Briefing
                        || frame instanceof GroupFrame.AskBriefed
                        || frame instanceof GroupFrame.Briefed)
                && grid.fleet.world.dice().chance(0.5));

        grid.cost(depot, 2, () -> grid.promote(depot, 1));

        assertThat(grid.leader(depot)).isSameAs(heir);
        grid.fleet.runTo(LOAD_SECONDS + 1);
        assertThat(grid.fleet.traffic.underWay()).isZero();
    }

    @Test
    void hostsAreNotStoppedForASuccessorThatDoesNotAnswer() {
        SimServer leader = grid.leader(depot);
        List<Frame> answers = new ArrayList<>();
        lose(frame -> frame instanceof GroupFrame.Briefed && answers.add(frame));
        List<Frame> stops = new ArrayList<>();
        network.tap((_, _, frame, _) ->
                !(frame instanceof DepotFrame.Pulse pulse && pulse.term() > 0 && pulse.turnWindow() == 0)
                        || stops.add(frame));

        grid.promote(depot, 1);
        grid.runFor(4);

        assertThat(answers).isNotEmpty();
        assertThat(grid.leader(depot)).isSameAs(leader);
        assertThat(stops).isEmpty();
    }

    @Test
    void aNewServerShakesHandsWithTheOtherLeadersBeforeItLeads() {
        SimServer newcomer = grid.addServerBeside(depot);
        grid.fleet.cluster.servers().stream()
                .filter(server -> server != newcomer && !server.members().containsKey(depot))
                .forEach(server -> network.slowHandshakes(server.machine(), 150 * World.MILLI));

        Cost cost = grid.cost(depot, 2, () -> grid.bringIn(depot, newcomer));

        assertThat(grid.leader(depot)).isSameAs(newcomer);
        assertThat(cost.late()).isZero();
    }

    @Test
    void aLeadThatHasStrayedToAnotherDepotsServerSoonGoesBack() {
        SimServer first = grid.leader(depot);
        SimServer busy = grid.member(depot, 2);
        assertThat(grid.fleet.depotsLed()).containsKey(busy);

        grid.handOverUnasked(depot, 2);
        grid.fleet.world.runFor(500 * World.MILLI);
        assertThat(grid.leader(depot)).isSameAs(busy);

        grid.runFor(2);
        assertThat(grid.leader(depot)).isSameAs(first);
    }

    /** As after elections, the map is no guide and nobody has been briefed. */
    @Test
    void aLeaderThatGuessesWrongIsToldWhoLeads() {
        lose(frame -> frame instanceof GroupFrame.Prepare);
        grid.depots().subList(1, 5).forEach(other -> grid.handOverUnasked(other, 1));

        Cost cost = grid.cost(depot, 1, () -> grid.handOverUnasked(depot, 2));

        assertThat(cost.toLead()).isLessThan(500);
        assertThat(cost.late()).isZero();
    }
}
