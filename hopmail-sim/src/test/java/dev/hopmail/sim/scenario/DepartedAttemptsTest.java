package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Turn;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An attempt keeps its device until it is over, wherever its agent has gone. */
class DepartedAttemptsTest extends HeldGrid {
    private final CompletableFuture<Connector.Result> answer = new CompletableFuture<>();

    @BeforeEach
    void leaveAnAttemptUnanswered() {
        assign("host-1");
        grid.await(grid.client.create("other", "Crew", "host-1", null));
        tellOther(Turn::stay);
        grid.nextAttempt = _ -> answer;
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "open")));
    }

    private void assign(String host) {
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.AssignDevices(host, List.of("tie"), true)));
    }

    private void tellOther(Consumer<Turn> turn) {
        grid.await(grid.client.sender("ops/other").send("other", grid.script(turn)));
    }

    private void loseTheDistrict() {
        grid.cluster.topology().district(depotOf("host-1")).forEach(host -> grid.kill(host.name()));
    }

    private boolean hasLeftItsDepot() {
        return stateOf(depotOf("host-1")).agent(CREW) == null;
    }

    private void awaitRescue() {
        grid.world.runUntil(this::hasLeftItsDepot, 20 * World.SECOND);
    }

    private long commandsTried() {
        return grid.attempts.stream()
                .filter(each -> each.device().equals("tie"))
                .count();
    }

    @Test
    void anotherAgentWaitsHoweverLateWordComesAndUnderANewLeader() {
        Runnable mend = drop(frame -> frame instanceof HoldFrame.Unknown || frame instanceof ParcelFrame.Piece);
        loseTheDistrict();
        awaitRescue();
        grid.restart("host-1");
        tellOther(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "close")));
        grid.runSeconds(15);
        SimMachine leader =
                grid.cluster.leadingServer(depotOf("host-1")).orElseThrow().machine();
        leader.kill();
        grid.cluster.restart(leader);
        grid.runSeconds(10);
        assertThat(commandsTried()).isEqualTo(1);

        mend.run();
        grid.runSeconds(15);

        assertThat(commandsTried()).isEqualTo(1);
        assertThat(grid.statuses()).containsExactlyInAnyOrder(UNKNOWN, REFUSED);
    }

    @Test
    void theDeviceIsNotMovedUntilTheOutcomeCanFollowIt() {
        loseTheDistrict();
        awaitRescue();
        grid.runSeconds(1);

        assertThatThrownBy(() -> assign(farHost())).hasMessageContaining("is under way at host-1");
        grid.runSeconds(10);
        assertThat(grid.statuses()).containsExactly(UNKNOWN);
        assign(farHost());
    }

    @Test
    void noDepotOnItsWayKeepsTheAttemptOnceItsOutcomeIsUnknown() {
        loseTheDistrict();
        awaitRescue();
        grid.restart("host-1");

        grid.runSeconds(10);

        assertThat(grid.host()).isEqualTo("host-1");
        assertThat(grid.statuses()).containsExactly(UNKNOWN);
        assertThat(grid.cluster.topology().depots())
                .flatMap(depot ->
                        stateOf(depot).unknownOutcomes.underWayAt("tie").toList())
                .isEmpty();
    }

    @Test
    void theDeviceIsNotMovedWhileItsAgentFollowsItsHost() {
        Runnable mend = drop(frame -> frame instanceof ParcelFrame.Piece);
        String spare = farHost();
        change(new RosterRequest.MoveHosts(List.of("host-1"), depotOf(spare)));
        grid.runSeconds(2);

        assertThatThrownBy(() -> assign(spare)).hasMessageContaining("is under way at host-1");
        mend.run();
        grid.runSeconds(5);
        answer.complete(new Connector.Result(true, ""));
        grid.runSeconds(1);
        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assign(spare);
    }

    @Test
    void anAgentThatIsNeverIdleAtItsRefugeStillGetsItsOutcome() {
        grid.readNanos = 300 * World.MILLI;
        grid.on("meter", DepartedAttemptsTest::poll);
        grid.on("arrival", DepartedAttemptsTest::poll);
        loseTheDistrict();
        awaitRescue();
        grid.runSeconds(1);
        grid.restart("host-1");
        grid.on("arrival", _ -> {});

        grid.runSeconds(15);

        assertThat(grid.outcomes).singleElement().matches(outcome -> outcome.status() == UNKNOWN);
    }

    /** Two reads, so that one always waits. */
    private static void poll(Turn turn) {
        turn.read(DeviceRead.at(turn.host(), GATEWAY, "meter"));
        turn.read(DeviceRead.at(turn.host(), GATEWAY, "meter"));
    }
}
