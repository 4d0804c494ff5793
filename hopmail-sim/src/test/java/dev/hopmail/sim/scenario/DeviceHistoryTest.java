package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterState;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device's holds and unknown outcomes follow it, or the order that would leave them behind is refused. */
class DeviceHistoryTest extends HeldGrid {
    private void give(RosterRequest order) {
        grid.await(grid.client.call(ClusterMap.ROSTER, order));
    }

    private void assign(String host, String device) {
        give(new RosterRequest.AssignDevices(host, List.of(device), true));
    }

    private void loseAnAnswerAtHost1(String device) {
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        order(turn -> turn.effect(Effect.at("host-1", UNIT, device, "open")));
    }

    /** Has an agent there close the tie at once. */
    private void assertBlockedAt(String host, Runnable first) {
        grid.await(grid.client.create("other", "Crew", host, null));
        grid.runSeconds(3);
        first.run();
        grid.outcomes.clear();
        grid.await(grid.client.sender("ops/other").send("other", grid.script(turn -> turn.effect(close(host)))));
        grid.runSeconds(3);
        assertThat(grid.outcomes)
                .singleElement()
                .matches(outcome -> outcome.detail().contains("unknown outcome"));
    }

    @Test
    void anUnknownOutcomeFollowsAFirstAssignmentAtOnce() {
        loseAnAnswerAtHost1("tie");
        var _ = drop(frame -> frame instanceof HoldFrame.Unknown);

        assertBlockedAt(farHost(), () -> assign(farHost(), "tie"));
    }

    @Test
    void soItDoesAfterATimeWithNoHostAndInAnotherSpelling() {
        assign("host-1", "tie");
        loseAnAnswerAtHost1("TIE");
        give(new RosterRequest.UnassignDevices(List.of("tie")));

        assertBlockedAt("host-2", () -> assign("host-2", "tie"));
    }

    @Test
    void anAttemptUnderWayKeepsItsDeviceAndNoOther() {
        assign("host-1", "tie");
        assign("host-1", "tap");
        var answer = new CompletableFuture<Connector.Result>();
        grid.nextAttempt = _ -> answer;
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "TIE", "open")));

        assertThatThrownBy(() -> assign(farHost(), "tie")).hasMessageContaining("is under way at host-1");
        assign(farHost(), "tap");
        answer.complete(new Connector.Result(true, ""));
        grid.runSeconds(1);
        assign(farHost(), "tie");
    }

    @Test
    void soItDoesAtAFirstAssignmentUnlessThatIsToItsOwnHost() {
        grid.nextAttempt = _ -> new CompletableFuture<>();
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "open")));

        assertThatThrownBy(() -> assign(farHost(), "tie")).hasMessageContaining("is under way at host-1");
        assign("host-1", "tie");
    }

    @Test
    void aSecondSpellingGoesToNoOtherHost() {
        assign("host-1", "tie");

        assertThatThrownBy(() -> assign("host-2", "Tie")).hasMessageContaining("another spelling of tie");
    }

    @Test
    void aHoldThatOnlyADepotHasKeepsItsDevice() {
        assign("host-1", "tie");
        var _ = drop(frame -> frame instanceof HoldFrame);
        grid.await(grid.client.call(
                depotOf("host-1"), new HoldRequest.Place("key", HoldScope.ofHost("host-1"), "Ana", "permit")));

        assertThatThrownBy(() -> assign(farHost(), "tie")).hasMessageContaining("only while host-1 has it");
    }

    @Test
    void aSilentDepotKeepsItsDevicesUntilTheyAreHeldByName() {
        assign("host-1", "tie");
        var _ = drop(frame -> frame instanceof PollFrame);

        assertThatThrownBy(() -> assign(farHost(), "tie")).hasMessageContaining("does not answer");
        hold(TIE);
        assign(farHost(), "tie");
    }

    @Test
    void aHostJoinsAnotherRegionsDepotOnlyWhileOneOfItsOwnAnswers() {
        String region = grid.cluster.topology().regionOfHost("host-1");
        var added =
                new RosterRequest.AddHosts(List.of(new ClusterMap.Host("new", region, "machine-new", 0, false)), true);
        Runnable mend = drop(frame -> frame instanceof PollFrame);

        assertThatThrownBy(() -> give(added)).hasMessageContaining("no depot of region");
        mend.run();
        give(added);
    }

    @Test
    void aHoldOnARemovedHostStillGuardsItsDevices() {
        assign("host-2", "tie");
        hold(HoldScope.ofHost("host-2"));
        give(new RosterRequest.Drain(List.of("host-2"), true));
        give(new RosterRequest.RemoveHosts(List.of("host-2")));

        assertThatThrownBy(() -> assign("host-1", "tie")).hasMessageContaining("has been removed");
        hold(TIE);
        assign("host-1", "tie");
    }

    @Test
    void aRegionsHoldStopsARemovalAndOutlastsARevocation() {
        assign("host-2", "tie");
        hold(HoldScope.ofRegion(grid.cluster.topology().regionOfHost("host-2")));
        give(new RosterRequest.Drain(List.of("host-2"), true));

        assertThatThrownBy(() -> give(new RosterRequest.RemoveHosts(List.of("host-2"))))
                .hasMessageContaining("by its name first");
        give(new RosterRequest.Revoke(RosterState.revocationOfHost("host-2")));
        assertThatThrownBy(() -> assign(farHost(), "tie")).hasMessageContaining("has been removed");
    }

    private String regionOf(String host) {
        return grid.cluster.topology().regionOfHost(host);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneThatOnlyItsDepotHas(boolean cutOff) {
        assign("host-2", "tie");
        Runnable mend = drop(frame -> frame instanceof HoldFrame || (cutOff && frame instanceof PollFrame));
        var place = new HoldRequest.Place("permit", HoldScope.ofRegion(regionOf("host-2")), "Ana", "work");
        grid.await(grid.client.call(depotOf("host-2"), place));

        give(new RosterRequest.Revoke(RosterState.revocationOfHost("host-2")));
        mend.run();
        grid.runSeconds(3);

        assertThatThrownBy(() -> assign("host-1", "tie")).hasMessageContaining("has been removed");
    }

    @Test
    void aRevocationWithNoHoldLeavesNone() {
        assign("host-2", "tie");

        give(new RosterRequest.Revoke(RosterState.revocationOfHost("host-2")));

        assertThat(holds()).isEmpty();
        assign("host-1", "tie");
    }

    /** To host-1's region, in a district that has no other host there. */
    private void addHostApart() {
        var host = new ClusterMap.Host("new", regionOf("host-1"), "machine-new", depotOf(hostOfAnotherRegion()), false);
        give(new RosterRequest.AddHosts(List.of(host), false));
    }

    private String hostOfAnotherRegion() {
        return grid.cluster.shape().hosts().stream()
                .filter(host -> !regionOf(host).equals(regionOf("host-1")))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aDepotThatMissesTheMapDoesNotVouchForARegionWithANewHost() {
        HoldScope region = HoldScope.ofRegion(regionOf("host-1"));
        int apart = depotOf(hostOfAnotherRegion());
        var _ = drop(frame -> frame instanceof RosterFrame.Pulse pulse && pulse.map() != null);
        addHostApart();

        var _ = takeMajorityFrom(ClusterMap.ROSTER);
        var _ = takeMajorityFrom(apart);

        assertThat(holdBriefly(region).inForce()).isFalse();
    }

    @Test
    void anAdditionIsInDoubtUntilADepotOfTheRegionHasHeardOfIt() {
        Runnable mend = drop(frame -> frame instanceof PollFrame.Question question && question.mapVersion() > 0);

        assertThatThrownBy(this::addHostApart).hasMessageContaining("may or may not");
        assertThatThrownBy(this::addHostApart).hasMessageContaining("may or may not");
        mend.run();
        addHostApart();
    }

    @Test
    void aRestoresLockCoversAnotherSpelling() {
        restore(loseATrip());
        order(turn -> turn.effect(Effect.of(GATEWAY, "Breaker-7", "trip")));

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.outcomes)
                .singleElement()
                .matches(outcome -> outcome.detail().contains("a restore has locked"));
    }

    @Test
    void aRegionHasOneSpelling() {
        String region = grid.cluster.topology().regionOfHost("host-1").toUpperCase(Locale.ROOT);
        var added =
                new RosterRequest.AddHosts(List.of(new ClusterMap.Host("new", region, "machine-new", 0, false)), false);

        assertThatThrownBy(() -> give(added)).hasMessageContaining("spells the region");
    }
}
