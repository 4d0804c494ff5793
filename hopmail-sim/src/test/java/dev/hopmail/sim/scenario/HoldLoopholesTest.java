package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ways round a hold that is in force. */
class HoldLoopholesTest extends HeldGrid {
    @ParameterizedTest
    @CsvSource({
        "tie-4, TIE-4",
        "'tie-4 ', tie-4",
        "tie-4, '\u00a0tie-4'",
        "tie\u20134, tie-4",
        "s\u00fcd, su\u0308d",
        "'tie\u200b', tie"
    })
    void aNameThatLooksTheSameIsHeldToo(String held, String commanded) {
        HoldStatus status = hold(HoldScope.ofDevice(held));

        order(turn -> turn.effect(Effect.at("host-1", GATEWAY, commanded, "close")));

        assertThat(grid.attempts).isEmpty();
        assertStopped(grid.outcomes.iterator().next(), status.hold().id());
    }

    @Test
    void aBlankNameIsRefusedAndAnEndlessWaitIsNot() {
        assertThatThrownBy(() -> hold(HoldScope.ofDevice(" "))).hasMessageContaining("must not be blank");

        assertThat(grid.await(grid.client.hold(null, TIE, "Ana", "work", Duration.ofDays(1_000_000))))
                .matches(HoldStatus::inForce);
    }

    @Test
    void aDeviceThatAHeldHostOnlyReportsIsNotAssignedAwayFromIt() {
        grid.profiles.put("host-1", new HostProfile(List.of(), List.of("tie")));
        restartHost(() -> {});
        hold(HoldScope.ofHost("host-1"));

        assertThatThrownBy(() -> change(new RosterRequest.AssignDevices("host-2", List.of("tie"), false)))
                .hasMessageContaining("Hold the device itself first");
        change(new RosterRequest.AssignDevices("host-1", List.of("tie"), false));
    }

    @Test
    void aRepeatOfAReleasedHoldIsRefusedThoughADepotHasYetToHear() {
        Supplier<HoldStatus> place = () ->
                grid.await(grid.client.hold("permit", HoldScope.ofHost("host-1"), "", "work", Duration.ofSeconds(5)));
        String id = place.get().hold().id();
        grid.runSeconds(1);
        var _ = drop(frame -> frame instanceof HoldFrame.Book);
        assertThat(grid.await(grid.client.releaseHold(id))).isNotEmpty();

        assertThatThrownBy(place::get).hasMessageContaining("has been released");
    }

    @Test
    void aFrozenHostsAttemptIsListedThoughItsAgentsDepotIsSilent() {
        grid.nextAttempt = _ -> new CompletableFuture<>();
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "close")));
        String id = grid.attempts.getFirst().id();
        var _ = grid.cluster
                .network()
                .partition(List.of(grid.cluster.host("host-1").machine()), grid.cluster.machines(), true);
        grid.runSeconds(15);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
        grid.await(grid.client.move(CREW, farHost()));
        grid.runSeconds(40);
        var _ = takeMajorityFrom(depotOf(farHost()));

        HoldStatus held = hold(HoldScope.ofHost("host-1"));

        assertThat(held.inForce()).isTrue();
        assertThat(held.attempts()).map(HoldStatus.OpenAttempt::command).containsExactly(id);
    }

    @Test
    void aCommandThatPassesTheRestoresStopOnItsWayIsNotSent() {
        SimRestore restore = new SimRestore(grid.cluster);
        Plan plan = restore.plan(new Backup(grid.cluster).remains());
        Runnable tell = drop(frame -> frame instanceof HoldFrame.Book);
        Backup.tellClients(grid.cluster, restore.runUnreviewed(plan));
        settle();
        order(turn -> turn.effect(close("host-1")));
        grid.kill("host-1");
        grid.restart("host-1");
        grid.runSeconds(1);

        // A long list of holds travels as bulk, which an order may pass.
        Runnable arrive = grid.cluster.network().hold(frame -> frame instanceof DepotFrame.HoldsChanged);
        tell.run();
        grid.runSeconds(1);
        arrive.run();
        grid.runSeconds(5);

        assertThat(grid.attempts).isEmpty();
        assertStopped(grid.outcomes.iterator().next(), Hold.RESTORE);
    }

    @Test
    void anUnknownOutcomeHoldsItsDeviceBehindEverySharedConnector() {
        grid.shared = true;
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        order(turn -> turn.effect(Effect.shared(UNIT, "tie", "open")));

        order(turn -> turn.effect(Effect.shared(GATEWAY, "tie", "close")));

        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN, Outcome.Status.REFUSED);
    }

    @Test
    void aStopSpreadsToADepotThatReturnsOnceTheRosterHasGone() {
        int lacking = depotOf(farHost());
        Runnable mend = takeMajorityFrom(lacking);
        HoldStatus stop = hold(HoldScope.EVERYTHING);
        assertThat(stop.depotsLacking()).containsExactly(lacking);
        var _ = drop(frame -> frame instanceof CallFrame.Call call && call.request() instanceof HoldRequest.Place);
        var _ = drop(frame -> frame instanceof HoldFrame.Book);

        mend.run();

        assertThat(holds()).singleElement().matches(HoldStatus::inForce);
    }

    @Test
    void aHostThatStartsOnlyAfterItWasHeldSendsNothing() {
        addHost("new");
        grid.runSeconds(1);
        HoldStatus held = hold(HoldScope.ofHost("new"));
        grid.cluster.startAdded(grid.await(grid.client.confirmedTopology()).host("new"));
        grid.runSeconds(10);

        assertStopped(closeAt("new"), held.hold().id());
    }

    @Test
    void aReleaseFiresNoCommandWhoseAgentWasBetweenDepots() {
        Runnable mend = strandCommand();

        HoldStatus held = hold(TIE);
        assertThat(held.inForce()).isTrue();
        grid.runSeconds(10);
        release(held);
        mend.run();

        assertThat(grid.operated).isEmpty();
        assertStopped(grid.outcomes.iterator().next(), held.hold().id());
        assertThat(closeAt(farHost()).status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void norOneWhoseDepotNeverHeardOfTheHold() {
        grid.failure = new IllegalStateException("the gateway is down");
        order(turn -> turn.effect(close("host-1")));
        Runnable tell = drop(frame -> frame instanceof HoldFrame.Changed);
        Runnable mend = takeMajorityFrom(depotOf("host-1"));
        HoldStatus held = hold(TIE);
        grid.runSeconds(31);
        assertThat(grid.await(grid.client.releaseHold(held.hold().id()))).contains(depotOf("host-1"));
        grid.failure = null;

        // The depot is back, and has its host, before any reminder of the roster's arrives.
        mend.run();
        tell.run();
        grid.runSeconds(5);

        assertThat(grid.operated).isEmpty();
        assertThat(grid.outcomes)
                .singleElement()
                .matches(outcome -> outcome.detail().contains(held.hold().id()));
    }

    @Test
    void norOneThatWaitedForTheRosterUnderAnEarlierLeader() {
        grid.failure = new IllegalStateException("the gateway is down");
        order(turn -> turn.effect(close("host-1")));
        Runnable tell = drop(frame -> frame instanceof HoldFrame.Book);
        HoldRequest.Place place = new HoldRequest.Place("permit", TIE, "Ana", "work");
        grid.await(grid.client.call(ClusterMap.ROSTER, place));
        grid.await(grid.client.call(ClusterMap.ROSTER, new HoldRequest.Release(place.id())));

        // No leader lasts long enough to give up on the roster, but each soon leads again.
        keepHandingOver(depotOf("host-1"), 6);
        grid.runSeconds(2);
        grid.failure = null;
        grid.runSeconds(3);
        tell.run();
        grid.runSeconds(5);

        assertThat(grid.operated).isEmpty();
        assertThat(grid.outcomes)
                .singleElement()
                .matches(outcome -> outcome.detail().contains(place.id()));
    }

    private void keepHandingOver(int depot, int seconds) {
        long end = grid.world.now() + seconds * World.SECOND;
        long[] due = {0};
        grid.cluster.network().onHandled((node, link, frame) -> {
            long now = grid.world.now();
            if (frame instanceof LogFrame.Append append && link.peerGroup() == depot && now >= due[0] && now < end) {
                due[0] = now + 400 * World.MILLI;
                node.node().receive(link, new LogFrame.TakeOver(append.term(), false));
            }
        });
    }

    @Test
    void aHostThatMovesRightAfterAReleaseSendsOnlyNewCommands() {
        int from = depotOf("host-1");
        grid.await(grid.client.create("other", "Crew", farHost(), null));
        grid.runSeconds(1);
        Runnable mend = drop(frame -> frame instanceof ParcelFrame);
        grid.await(grid.client.sender("ops/far").send("other", grid.script(turn -> {
            turn.hop("host-1");
            turn.effect(close("host-1"));
        })));
        grid.runSeconds(1);
        HoldStatus held = hold(HoldScope.ofHost("host-1"));
        grid.cluster.machines().getFirst().skewClock(-3_600_000_000L);
        release(held);

        change(new RosterRequest.MoveHosts(List.of("host-1"), depotOf(farHost())));
        mend.run();
        grid.runSeconds(30);

        assertThat(depotOf("host-1")).isNotEqualTo(from);
        assertThat(grid.operated).isEmpty();
        assertThat(grid.statuses()).containsExactly(Outcome.Status.REFUSED);
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void norOneThatOutwaitedARestoresStop() {
        SimRestore restore = new SimRestore(grid.cluster);
        Backup.tellClients(grid.cluster, restore.runUnreviewed(restore.plan(new Backup(grid.cluster).remains())));
        settle();
        Runnable mend = strandCommand();

        grid.await(grid.client.releaseHold(Hold.RESTORE));
        mend.run();

        assertThat(grid.operated).isEmpty();
        assertStopped(grid.outcomes.iterator().next(), Hold.RESTORE);
        assertThat(closeAt(farHost()).status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void aReleaseNamesADepotThatHasHeardOfNeitherTheHoldNorItsEnd() {
        Runnable mend = drop(frame -> frame instanceof HoldFrame.Book);
        HoldRequest.Place place = new HoldRequest.Place("permit", TIE, "Ana", "work");
        grid.await(grid.client.call(ClusterMap.ROSTER, place));

        assertThat(grid.await(grid.client.releaseHold(place.id()))).contains(depotOf("host-1"));

        mend.run();
        assertThat(grid.await(grid.client.releaseHold(place.id()))).isEmpty();
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void aNewDepotRefusesNothingForAHoldThatEndedBeforeIt() {
        release(hold(HoldScope.EVERYTHING));
        Runnable mend = drop(frame -> frame instanceof HoldFrame);
        change(new RosterRequest.AddHosts(List.of(new ClusterMap.Host("new", "north", "new", 0, false)), true));
        grid.cluster.startAdded(grid.await(grid.client.confirmedTopology()).host("new"));
        grid.runSeconds(10);
        grid.await(grid.client.move(CREW, "new"));
        order(turn -> turn.effect(close("new")));

        mend.run();
        grid.runSeconds(3);

        assertThat(grid.outcomes).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.CONFIRMED);
    }

    @Test
    void butItRefusesForOneThatEndedSince() {
        release(hold(HoldScope.EVERYTHING));
        Runnable mend = drop(frame -> frame instanceof HoldFrame);
        change(new RosterRequest.AddHosts(List.of(new ClusterMap.Host("new", "north", "new", 0, false)), true));
        grid.cluster.startAdded(grid.await(grid.client.confirmedTopology()).host("new"));
        grid.runSeconds(10);
        grid.await(grid.client.move(CREW, "new"));
        order(turn -> turn.effect(close("new")));
        HoldRequest.Place place = new HoldRequest.Place("permit", TIE, "Ana", "work");
        grid.await(grid.client.call(ClusterMap.ROSTER, place));
        grid.await(grid.client.call(ClusterMap.ROSTER, new HoldRequest.Release(place.id())));

        mend.run();
        grid.runSeconds(3);

        assertStopped(grid.outcomes.iterator().next(), place.id());
    }

    @Test
    void aReleaseSparesWhatItsHoldDidNotCover() {
        Runnable mend = strandCommand();
        release(hold(HoldScope.ofDevice("tap")));
        release(hold(HoldScope.ofHost("host-1")));
        mend.run();
        assertThat(grid.statuses()).containsExactly(Outcome.Status.CONFIRMED);
    }

    /** Leaves a command in a parcel to the far host, which the returned action lets land. */
    private Runnable strandCommand() {
        String far = farHost();
        Runnable mend = drop(frame -> frame instanceof ParcelFrame);
        order(turn -> {
            turn.hop(far);
            turn.effect(close(far));
        });
        return () -> {
            mend.run();
            grid.runSeconds(20);
        };
    }

    @Test
    void anUnknownOutcomeFollowsARewiredDevice() {
        change(new RosterRequest.AssignDevices("host-1", List.of("tie"), false));
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "open")));
        change(new RosterRequest.AssignDevices("host-2", List.of("tie"), true));

        assertThat(closeAt("host-2").detail()).contains("stopped by the unknown outcome");
    }

    @Test
    void soItDoesToOtherDistrictsUntilItIsResolved() {
        change(new RosterRequest.AssignDevices("host-1", List.of("tie"), false));
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "open")));
        grid.await(grid.client.create("other", "Crew", farHost(), null));
        change(new RosterRequest.AssignDevices("host-2", List.of("tie"), true));
        change(new RosterRequest.UnassignDevices(List.of("tie")));
        change(new RosterRequest.AssignDevices(farHost(), List.of("tie"), false));
        grid.runSeconds(1.1);
        Runnable closeFar = () -> {
            int script = grid.script(turn -> turn.effect(close(farHost())));
            grid.await(grid.client.sender("ops/far" + script).send("other", script));
            grid.runSeconds(3);
        };

        closeFar.run();
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN, Outcome.Status.REFUSED);

        resolveAsActed();
        closeFar.run();
        assertThat(grid.operated).containsExactly("close@" + farHost());
    }

    @Test
    void soItDoesIfItBecomesUnknownOnlyAfterwardsAndForItsOwnAgentToo() {
        change(new RosterRequest.AssignDevices("host-1", List.of("tie"), false));
        grid.failure = AttemptException.notSent("no connection");
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "open")));
        change(new RosterRequest.AssignDevices("host-2", List.of("tie"), true));
        assertThat(grid.statuses()).isEmpty();
        grid.failure = null;
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        grid.runSeconds(10);

        order(turn -> {
            turn.hop("host-2");
            turn.effect(Effect.at("host-2", UNIT, "tie", "close"));
        });

        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN, Outcome.Status.REFUSED);
    }

    @Test
    void withoutTheRosterAnUnknownOutcomeDelaysNoNamesakeAtAnotherHost() {
        change(new RosterRequest.AssignDevices("host-1", List.of("tap"), false));
        change(new RosterRequest.UnassignDevices(List.of("tap")));
        grid.await(grid.client.create("other", "Crew", "host-2", null));
        grid.runSeconds(3);
        var _ = takeMajorityFrom(ClusterMap.ROSTER);
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "open")));
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);

        grid.await(grid.client.sender("ops/other").send("other", grid.script(turn -> turn.effect(close("host-2")))));
        grid.runSeconds(10);

        assertThat(grid.operated).containsExactly("close@host-2");
    }

    @Test
    void aRetiredAgentsResolvedOutcomeFreesItsDeviceThoughTheWordIsLost() {
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "open")));
        grid.await(grid.client.move(CREW, farHost()));
        Runnable mend = drop(frame -> frame instanceof HoldFrame.Resolved);
        order(turn -> turn.retire());
        resolveAsActed();
        grid.runSeconds(60);
        mend.run();
        grid.runSeconds(10);
        grid.await(grid.client.create("other", "Crew", "host-1", null));
        grid.await(grid.client.sender("ops/other").send("other", grid.script(turn -> turn.effect(close("host-1")))));
        grid.runSeconds(3);

        assertThat(grid.operated).containsExactly("close@host-1");
    }

    @Test
    void aSharedDeviceThatIsHeldAtOneHostIsNotWorkedFromAnother() {
        grid.shared = true;
        HoldStatus held = hold(new HoldScope("", "host-1", "tie"));

        assertStopped(closeAt(farHost()), held.hold().id());
    }

    @Test
    void norThroughAConnectorThatTheRecordingHostLacks() {
        grid.shared = true;
        Runnable mend = drop(frame -> frame instanceof ParcelFrame);
        order(turn -> {
            turn.hop("host-5");
            turn.effect(Effect.at("host-5", Substations.RARE, "tie", "close"));
        });
        HoldStatus held = hold(new HoldScope("", "host-1", "tie"));
        release(held);
        mend.run();
        grid.runSeconds(20);

        assertThat(grid.operated).isEmpty();
        assertStopped(grid.outcomes.iterator().next(), held.hold().id());
    }

    @Test
    void aDepotThatMissedAHoldSendsNothingStaleThoughItCannotReachTheRoster() {
        grid.failure = new IllegalStateException("the gateway is down");
        order(turn -> turn.effect(close("host-1")));
        var _ = drop(frame -> frame instanceof HoldFrame);
        HoldRequest.Place place = new HoldRequest.Place("permit", TIE, "Ana", "work");
        grid.await(grid.client.call(ClusterMap.ROSTER, place));
        grid.await(grid.client.call(ClusterMap.ROSTER, new HoldRequest.Release(place.id())));

        grid.failure = null;
        grid.runSeconds(70);

        assertThat(grid.outcomes).hasSize(1);
        assertThat(grid.operated).isEmpty();
    }
}
