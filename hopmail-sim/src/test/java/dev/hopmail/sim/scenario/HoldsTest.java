package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What a hold stops, and what it leaves alone. */
class HoldsTest extends HeldGrid {
    @Test
    void aHeldDeviceRefusesCommandsAtEveryHostUntilTheLastHoldIsReleased() {
        HoldStatus first = hold(TIE);
        HoldStatus second = hold(TIE);
        assertThat(first.inForce()).isTrue();
        assertThat(first.hold().person()).isEqualTo("Ana");

        assertStopped(closeAt("host-1"), first.hold().id());
        release(first);
        assertStopped(closeAt(farHost()), second.hold().id());
        assertThat(grid.attempts).isEmpty();

        release(second);
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
        assertThat(grid.operated).containsExactly("close@host-1");
        assertThat(holds()).isEmpty();
        assertThat(grid.await(grid.client.audit()))
                .map(AuditEntry::action)
                .containsSubsequence("hold", "hold", "release hold", "release hold");
    }

    @Test
    void readsOtherDevicesAndOtherHostsGoOn() {
        hold(new HoldScope("", "host-1", "tie"));
        order(turn -> {
            turn.read(DeviceRead.at("host-1", GATEWAY, "tie"));
            turn.effect(Effect.at("host-1", GATEWAY, "tap", "raise"));
        });

        assertThat(grid.readings).singleElement().matches(DeviceReading::answered);
        assertThat(closeAt("host-2").status()).isEqualTo(Outcome.Status.CONFIRMED);
        assertThat(grid.operated).containsExactly("raise@host-1", "close@host-2");
    }

    @Test
    void aRegionsHoldCoversItsHostsOnly() {
        Topology map = grid.cluster.topology();
        String region = map.regionOfHost("host-1");
        HoldStatus held = hold(HoldScope.ofRegion(region));

        for (String host : grid.cluster.shape().hosts()) {
            if (map.regionOfHost(host).equals(region)) {
                assertStopped(closeAt(host), held.hold().id());
            } else {
                assertThat(closeAt(host).status()).isEqualTo(Outcome.Status.CONFIRMED);
            }
        }
        assertThat(grid.operated).isNotEmpty();
    }

    @Test
    void aReleaseFiresNoCommandThatWaited() {
        grid.failure = AttemptException.notSent("no connection");
        order(turn -> {
            turn.effect(close("host-1").withoutDeadline());
            turn.effect(close("host-1").withoutDeadline());
        });
        grid.runSeconds(20);

        release(hold(TIE));
        grid.failure = null;
        grid.runSeconds(60);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.REFUSED, Outcome.Status.REFUSED);
        assertThat(grid.operated).isEmpty();
    }

    @Test
    void anAttemptUnderWayIsListedAndIsItsCommandsLast() {
        CompletableFuture<Connector.Result> slow = new CompletableFuture<>();
        grid.nextAttempt = _ -> slow;
        order(turn -> {
            turn.effect(close("host-1").withoutDeadline());
            turn.effect(close("host-1").withoutDeadline());
        });
        Connector.Command sent = grid.attempts.getFirst();
        assertThat(sent.late()).isFalse();

        HoldStatus held = hold(TIE);
        assertThat(held.attempts()).map(HoldStatus.OpenAttempt::command).containsExactly(sent.id());
        assertThat(sent.late())
                .as("one that still waits in its connector is called off")
                .isTrue();
        release(held);
        slow.completeExceptionally(new TimeoutException());
        grid.runSeconds(10);

        assertThat(grid.attempts).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.REFUSED, Outcome.Status.UNKNOWN);
        assertThat(hold(TIE).attempts())
                .singleElement()
                .matches(open -> open.why().contains("gateway"));
    }

    @Test
    void aRepeatWithItsKeyIsTheSameHoldAndCannotUndoARelease() {
        Supplier<HoldStatus> place = () -> grid.await(grid.client.hold("key", TIE, "", "work", Duration.ofSeconds(5)));
        HoldStatus held = place.get();
        assertThat(place.get().hold()).isEqualTo(held.hold());
        release(held);
        release(held);

        assertThatThrownBy(place::get).hasMessageContaining("has been released");
        assertThat(holds()).isEmpty();
    }

    @Test
    void slipsAreRefused() {
        assertThatThrownBy(() -> hold(HoldScope.ofHost("host-9"))).hasMessageContaining("no host named host-9");
        assertThatThrownBy(() -> hold(HoldScope.ofRegion("nort"))).hasMessageContaining("no host in region nort");
        assertThatThrownBy(() -> grid.await(grid.client.hold(TIE, "Ana", " "))).hasMessageContaining("a reason");
        assertThatThrownBy(() -> grid.await(grid.client.releaseHold("h-1"))).hasMessageContaining("has no hold h-1");
        assertThat(holds()).isEmpty();
    }

    @Test
    void onlyAnAdminHoldsAndReleases() {
        HoldStatus held = hold(TIE);
        ClientNode sender = grid.cluster.connect(
                grid.cluster.addClientMachine(), Duration.ofSeconds(5), new Identity(Identity.Role.SEND, "scada"));

        assertThatThrownBy(() -> grid.await(sender.hold(TIE, "", "work"))).hasMessageContaining("needs ADMIN");
        assertThatThrownBy(() -> grid.await(sender.releaseHold(held.hold().id())))
                .hasMessageContaining("needs ADMIN");
        assertThat(grid.await(sender.holds())).containsExactly(held);
    }

    @Test
    void aDeviceIsNotRewiredFromUnderItsHostsHold() {
        change(new RosterRequest.AssignDevices("host-1", List.of("tie"), false));
        hold(HoldScope.ofHost("host-1"));
        RosterRequest.Change move = new RosterRequest.AssignDevices("host-2", List.of("tie"), true);

        assertThatThrownBy(() -> change(move)).hasMessageContaining("Hold the device itself first");
        assertThatThrownBy(() -> change(new RosterRequest.UnassignDevices(List.of("tie"))))
                .hasMessageContaining("Hold the device itself first");
        HoldStatus held = hold(TIE);
        change(move);
        assertStopped(closeAt("host-2"), held.hold().id());
    }

    @Test
    void anUnknownOutcomeHoldsItsDeviceAgainstOtherAgentsWhereverItsOwnGoes() {
        String id = leaveUnknown(Effect.at("host-1", UNIT, "tie", "open"));
        grid.await(grid.client.move(CREW, farHost()));
        grid.await(grid.client.create("other", "Crew", "host-1", null));
        grid.cluster.leadingServer(depotOf("host-1")).orElseThrow().machine().kill();
        grid.runSeconds(5);

        assertThat(byOther(close("host-1")).detail()).contains("unknown outcome of " + id);
        assertThat(grid.operated).isEmpty();

        // The word of it is lost, so the host's depot has to ask.
        Runnable mend = drop(frame -> frame instanceof HoldFrame.Resolved);
        grid.await(grid.client.resolve(CREW, id, true));
        grid.runSeconds(1);
        mend.run();
        grid.runSeconds(2);
        assertThat(byOther(close("host-1")).status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void behindASharedConnectorItHoldsTheDeviceInEveryDistrict() {
        grid.shared = true;
        String id = leaveUnknown(Effect.shared(UNIT, "tie", "open"));
        grid.await(grid.client.create("other", "Crew", farHost(), null));

        assertThat(byOther(Effect.shared(UNIT, "tie", "close")).status()).isEqualTo(Outcome.Status.REFUSED);
        grid.await(grid.client.resolve(CREW, id, true));
        assertThat(byOther(Effect.shared(UNIT, "tie", "close")).status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void itGoesWithItsHostToAnotherDistrict() {
        String id = leaveUnknown(Effect.at("host-1", UNIT, "tie", "open"));
        grid.await(grid.client.move(CREW, "host-2"));
        grid.await(grid.client.create("other", "Crew", "host-1", null));
        var _ = drop(frame -> frame instanceof HoldFrame.Unknown);
        int third = grid.cluster.topology().depots().stream()
                .filter(depot -> depot != depotOf("host-1") && depot != depotOf("host-2"))
                .findFirst()
                .orElseThrow();
        change(new RosterRequest.MoveHosts(List.of("host-1"), third));
        grid.runSeconds(5);

        assertThat(byOther(close("host-1")).detail()).contains("unknown outcome of " + id);
    }

    private String leaveUnknown(Effect effect) {
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(new TimeoutException());
        order(turn -> turn.effect(effect));
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
        return grid.outcomes.iterator().next().id();
    }

    private Outcome byOther(Effect effect) {
        grid.runSeconds(0.1);
        grid.outcomes.clear();
        grid.await(
                grid.client.sender("ops/" + grid.world.now()).send("other", grid.script(turn -> turn.effect(effect))));
        grid.runSeconds(2);
        return grid.outcomes.iterator().next();
    }
}
