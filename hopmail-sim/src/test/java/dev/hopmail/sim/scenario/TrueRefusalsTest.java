package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Outcome;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Revocation;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal means that nothing happened, and an answer shows only what its caller may see. */
class TrueRefusalsTest extends GrantedGrid {
    @Test
    void aChangeThatEndsItsGiversRightsIsNotCalledDenied() {
        grant("user:ana", "administer", "", "");
        ClientNode ana = person("ana");
        var leave = new RosterRequest.GrantRights(grants("user:ana", "administer", "", ""), false, false);

        assertThatThrownBy(() -> grid.await(Revocation.ofPolicy(ana, ana.call(ClusterMap.ROSTER, leave))))
                .hasMessageContaining("is recorded, but you may no longer ask");
    }

    @Test
    void aRegionsHoldStopsASharedDeviceOnlyThere() {
        grid.shared = true;
        grant("user:ana", "hold", near, "");
        HoldStatus held = grid.await(person("ana").hold(new HoldScope(near, "", "tie"), "", "work"));

        assertStopped(closeAt("host-1"), held.hold().id());
        assertThat(closeAt(elsewhere).status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void aNameThatNobodyCanHaveIsRefused() {
        for (String entry : List.of(
                "server:generation<999",
                "drill:",
                "hold:7",
                "client:a/b",
                "client:user:a/b",
                "client:user:5%",
                "client:user:ana ")) {
            assertThatThrownBy(
                            () -> grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke(entry))),
                            "%s",
                            entry)
                    .hasMessageMatching("(?s).*(must be|can be revoked|can have the name).*");
        }
        assertThatThrownBy(() -> grant("user:east/ana", "read", "", "")).hasMessageContaining("user:east%2Fana");

        grant("user:east%2Fana", "read", "", "");
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke("client:user:5%25")));
    }

    @Test
    void anAlertQuotesNothingToALimitedReader() {
        grant("user:ana", "read", "", "other/");
        grid.await(grid.client.pause(CREW));
        grid.runSeconds(3);

        assertThat(alerts(person("ana")))
                .singleElement()
                .matches(alert -> alert.detail().startsWith("it is paused;"));
        assertThat(alerts(grid.client))
                .singleElement()
                .matches(alert -> alert.detail().equals(grid.inspect().problem()));
    }

    private List<DepotStatus.Alert> alerts(ClientNode reader) {
        var status = (ServerAnswer.MemberStatus) grid.await(reader.callMember(
                grid.cluster
                        .leadingServer(depotOf("host-1"))
                        .orElseThrow()
                        .machine()
                        .name(),
                depotOf("host-1"),
                new ServerRequest.GetStatus()));
        return Objects.requireNonNull(status.depot()).alerts();
    }

    @Test
    void aServerWithAnOldMapDeniesNoNewGrant() {
        SimServer behind = grid.cluster.servers().getFirst();
        grid.cluster
                .network()
                .tap((_, to, frame, _) -> !(frame instanceof RosterFrame.Pulse && to.equals(behind.machine())));
        grid.await(grid.client.call(
                ClusterMap.ROSTER, new RosterRequest.GrantRights(grants("user:ana", "read", "", ""), true, false)));
        grid.runSeconds(1);

        for (int client = 0; client < 6; client++) {
            assertThat(grid.await(person("ana").topology()).map().rules().grants())
                    .hasSize(1);
        }
    }

    @Test
    void aLaneWhoseOpeningWasDeniedStaysShut() {
        grant("user:ana", "send", grid.cluster.topology().regionOfHost(elsewhere), "");
        ClientNode ana = person("ana");
        grid.await(ana.topology());
        // The home can then only guess who leads the depot, and keeps what it sends there.
        SimServer depot = grid.cluster.leadingServer(depotOf("host-1")).orElseThrow();
        long boot = depot.members().get(depotOf("host-1")).member().logStatus().boot();
        Runnable announce =
                grid.cluster.network().hold(frame -> frame instanceof GroupFrame.Leading word && word.boot() == boot);
        grid.runSeconds(5);
        assertDenied(ana.openLane("user:ana", CREW), "lacks the right to send crew");

        grid.await(grid.client.call(
                ClusterMap.ROSTER, new RosterRequest.GrantRights(grants("user:ana", "send", "", ""), true, false)));
        grid.runSeconds(0.3);
        announce.run();
        grid.runSeconds(3);

        assertThat(grid.await(grid.client.lanes(CREW)))
                .noneMatch(lane -> lane.sender().equals("user:ana"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldThatADepotHasTakenIsNotCalledRefused(boolean unheard) {
        Runnable tell = drop(frame -> frame instanceof HoldFrame);
        for (int fuse = 0; fuse < Hold.MOST; fuse++) {
            grid.await(grid.client.call(
                    ClusterMap.ROSTER, new HoldRequest.Place("", HoldScope.ofDevice("fuse-" + fuse), "Ana", "work")));
        }
        Runnable answer = drop(frame ->
                unheard && frame instanceof CallFrame.Return back && back.answer() instanceof HoldAnswer.Standing);

        if (unheard) {
            assertThatThrownBy(() -> hold(TIE)).hasMessageContaining("may or may not be placed");
        } else {
            assertThat(hold(TIE).inForce()).isTrue();
        }

        answer.run();
        tell.run();
        grid.runSeconds(3);
        assertThat(holds().stream().filter(status -> status.hold().scope().equals(TIE)))
                .hasSize(1);
    }
}
