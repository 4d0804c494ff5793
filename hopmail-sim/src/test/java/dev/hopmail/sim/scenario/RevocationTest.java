package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.OpenLane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Revocation;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The simulator's links know nothing of revocation, so each caller here is as one behind a gateway that has not heard. */
class RevocationTest {
    private static final CreationGrant GRANT = new CreationGrant("leaver", Rig.TYPE, "");

    private final Rig rig = new Rig();

    @Test
    void aRevocationIsPendingUntilEveryGroupHasIt() {
        rig.create("crew", "host-1");
        ClientNode leaver = admin("leaver");
        rig.await(leaver.inspect("crew"));
        Runnable heal = withholdMapsFrom(rig.leaderOf(rig.depotOf("host-1")));

        assertThatThrownBy(this::revokeLeaver).hasMessageContaining("pending");
        assertThatThrownBy(this::revokeLeaver).as("a repeat").hasMessageContaining("pending");
        heal.run();
        revokeLeaver();

        assertThatThrownBy(() -> rig.await(leaver.pause("crew"))).hasMessageContaining("revoked");
    }

    @Test
    void aNewLeaderWithAnOldMapObeysNoRevokedCaller() {
        rig.create("crew", "host-1");
        int depot = rig.depotOf("host-1");
        ClientNode leaver = admin("leaver");
        rig.await(leaver.inspect("crew"));
        // Such a member is given the lead only while the others hear no host either.
        List.of("host-1", "host-2").forEach(host -> rig.machine(host).kill());
        SimServer behind = rig.leaderOf(depot);
        Runnable heal = withholdMapsFrom(behind);
        Runnable rejoin = rig.isolate(behind.machine());
        revokeLeaver();
        rejoin.run();
        rig.runSeconds(2);
        rig.until(() -> rig.cluster.leadingServer(depot).filter(behind::equals).isPresent());

        assertThatThrownBy(() -> rig.await(leaver.call(depot, new ServerRequest.GetAudit())));
        assertThat(behind.map().revoked()).isEmpty();
        heal.run();
        assertThat(rig.await(rig.client.call(depot, new ServerRequest.GetAudit())))
                .isInstanceOf(ServerAnswer.Audit.class);
    }

    @Test
    void aGroupObeysNoRevokedCaller() {
        rig.create("crew", "host-1");
        ClientNode leaver = admin("leaver");
        rig.await(leaver.inspect("crew"));

        rig.await(revoke(rig.client, "leaver"));
        rig.runSeconds(1);

        assertThatThrownBy(() -> rig.await(leaver.pause("crew"))).hasMessageContaining("revoked");
        assertThatThrownBy(() -> rig.await(leaver.peek("crew"))).hasMessageContaining("revoked");
        assertThat(rig.inspect("crew").phase()).isNotEqualTo(AgentInfo.Phase.PAUSED);
    }

    @Test
    void ofTwoAdminsWhoRevokeEachOtherOneRemains() {
        ClientNode ann = admin("ann");
        ClientNode bob = admin("bob");
        rig.await(revoke(ann, "first"));
        rig.await(revoke(bob, "second"));

        List<CompletableFuture<Answer>> both = List.of(revoke(ann, "bob"), revoke(bob, "ann"));
        rig.until(() -> both.stream().allMatch(CompletableFuture::isDone));
        rig.runSeconds(1);

        assertThat(rig.cluster.servers().getFirst().map().revoked())
                .filteredOn(List.of("client:ann", "client:bob")::contains)
                .hasSize(1);
    }

    @Test
    void aRevokedSendersLanesCloseAndItsSavedMailIsHandled() {
        rig.create("crew", "host-1");
        rig.await(rig.client.pause("crew"));
        rig.send("crew", "kept");
        rig.await(admin("leaver").sender("leaver/job").send("crew", "saved"));

        rig.await(revoke(rig.client, "leaver"));
        rig.runSeconds(2);

        assertThat(rig.await(rig.client.lanes("crew"))).map(OpenLane::sender).containsExactly("ops/test");
        rig.await(rig.client.resume("crew"));
        assertThat(rig.awaitDiary("crew", 2)).containsExactly("kept", "saved");
    }

    @Test
    void aGrantsRemovalIsPendingUntilEveryHomeHasIt() {
        Source source = grantedSource();
        Runnable heal = withholdMapsFrom(rig.leaderOf(rig.home()));
        ClientNode boss = admin("boss");
        Runnable remove = () -> rig.await(
                Revocation.ofGrant(boss, boss.call(ClusterMap.ROSTER, new RosterRequest.Allow(GRANT, false))));

        assertThatThrownBy(remove::run).hasMessageContaining("pending");
        assertThatThrownBy(remove::run).as("a repeat").hasMessageContaining("pending");
        heal.run();
        assertThatThrownBy(remove::run).hasMessageContaining("no such grant");

        assertThat(rig.await(source.send("late", 1, "trip")).problem()).isEqualTo(Problem.DENIED);
    }

    @Test
    void aRevokedClientLeavesNoGrantForAHostOfItsName() {
        grantedSource();
        revokeLeaver();

        assertThat(rig.leaderOf(rig.home()).map().grants()).isEmpty();
    }

    @Test
    void aGrantForAnyNameDoesNotCoverABroadcasts() {
        assertThat(rig.await(grantedSource().send("broadcast/shed-load", 1, "trip"))
                        .problem())
                .isEqualTo(Problem.DENIED);
    }

    @Test
    void anOrderThatWasOnItsWayDoesNotActAfterTheRevocation() {
        rig.create("crew", "host-1");
        ClientNode leaver = admin("leaver");
        Source source = new ReceiptSource(
                leaver.source("leaver/log", rig.await(leaver.era())).neverRestarts());
        Runnable release = rig.network.hold(frame -> Rig.carries(frame, Body.Query.class));
        var _ = source.send("crew", 1, "late");
        rig.runSeconds(0.5);

        revokeLeaver();
        release.run();
        rig.runSeconds(2);

        assertThat(rig.diary("crew")).isEmpty();
    }

    @Test
    void aNewLeaderWithAnOldMapTakesNoTurnOfARevokedHost() {
        rig.create("crew", "host-1");
        int depot = rig.depotOf("host-1");
        SimServer behind = rig.leaderOf(depot);
        Runnable heal = withholdMapsFrom(behind);
        Runnable rejoin = rig.isolate(behind.machine());
        rig.await(Revocation.of(admin("boss"), new Identity(Identity.Role.HOST, "host-1")));
        rig.on("timer roam", (turn, _) -> {
            turn.set(StateKey.of("ran on " + turn.host(), Boolean.class), true);
            turn.setTimer("roam", Duration.ofMillis(100));
            if (!turn.host().equals("host-1")) {
                turn.hop("host-1");
            }
        });
        rig.on("start", (turn, _) -> turn.setTimer("roam", Duration.ZERO));
        rig.until(() -> !rig.hostOf("crew").equals("host-1"));
        rig.send("crew", "start");
        rejoin.run();
        rig.runSeconds(20);
        heal.run();

        AgentState state = rig.await(rig.client.peek("crew"));
        assertThat(state.get(StateKey.of("ran on host-1", Boolean.class))).isEmpty();
        assertThat(state.get(Rig.COUNT).orElseThrow())
                .as("turns on sound hosts")
                .isGreaterThan(100);
    }

    @Test
    void aHostWhoseOfferCameBeforeTheLeadersMapGetsItsSession() {
        rig.create("crew", "host-1");
        SimServer behind = rig.leaderOf(rig.depotOf("host-1"));
        Runnable heal = withholdMapsFrom(behind);
        Runnable rejoin = rig.isolate(behind.machine());
        revokeLeaver();
        Runnable deliverMap =
                rig.network.hold(frame -> frame instanceof RosterFrame.Pulse pulse && pulse.map() != null);
        heal.run();
        rejoin.run();
        rig.runSeconds(3);
        AtomicBoolean offered = new AtomicBoolean();
        rig.network.tap((_, to, frame, _) -> {
            offered.compareAndSet(false, to.equals(behind.machine()) && frame instanceof HostFrame.Offer);
            return true;
        });
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        rig.until(offered::get);
        rig.runSeconds(0.05);
        assertThat(behind.map().revoked()).isEmpty();
        deliverMap.run();

        rig.send("crew", "trip");

        assertThat(rig.awaitDiary("crew", 1)).hasSize(1);
    }

    @Test
    void aClientWithAHostsNameSendsNoMailUnderIt() {
        rig.create("crew", "host-1");

        assertThat(rig.await(admin("host-2")
                                .sender("host-2/rtu")
                                .send("crew", "trip")
                                .exceptionally(Receipt::of))
                        .problem())
                .isEqualTo(Problem.DENIED);
    }

    private Source grantedSource() {
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Allow(GRANT, true)));
        ClientNode leaver = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(30), new Identity(Identity.Role.SEND, "leaver"));
        Source source = new ReceiptSource(
                        leaver.source("leaver/alarms", rig.await(leaver.era())).neverRestarts())
                .creating(Rig.TYPE);
        assertThat(rig.await(source.send("early", 1, "trip")).acknowledged()).isTrue();
        return source;
    }

    private void revokeLeaver() {
        rig.await(Revocation.of(admin("boss"), new Identity(Identity.Role.ADMIN, "leaver")));
    }

    private Runnable withholdMapsFrom(SimServer server) {
        Network.Tap tap = (_, to, frame, _) ->
                !(to.equals(server.machine()) && frame instanceof RosterFrame.Pulse pulse && pulse.map() != null);
        rig.network.tap(tap);
        return () -> rig.network.untap(tap);
    }

    private ClientNode admin(String name) {
        return rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(30), new Identity(Identity.Role.ADMIN, name));
    }

    private static CompletableFuture<Answer> revoke(ClientNode as, String client) {
        return as.call(ClusterMap.ROSTER, new RosterRequest.Revoke("client:" + client));
    }
}
