package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimRestore;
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

    @KnownIssue
    void aReleaseFiresNoCommandWhoseAgentWasBetweenDepots() {
        String far = farHost();
        Runnable mend = drop(frame -> frame instanceof ParcelFrame);
        order(turn -> {
            turn.hop(far);
            turn.effect(close(far));
        });

        HoldStatus held = hold(TIE);
        assertThat(held.inForce()).isTrue();
        grid.runSeconds(10);
        release(held);
        mend.run();
        grid.runSeconds(15);

        assertThat(grid.outcomes).hasSize(1);
        rightBehaviour(() -> assertThat(grid.operated).isEmpty());
    }

    @KnownIssue
    void anUnknownOutcomeFollowsARewiredDevice() {
        change(new RosterRequest.AssignDevices("host-1", List.of("tie"), false));
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        order(turn -> turn.effect(Effect.at("host-1", UNIT, "tie", "open")));
        change(new RosterRequest.AssignDevices("host-2", List.of("tie"), true));

        Outcome outcome = closeAt("host-2");

        rightBehaviour(() -> assertThat(outcome.status()).isEqualTo(Outcome.Status.REFUSED));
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
}
