package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.ApprovalRequest;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that requires approval acts only on a command that two people stand behind. */
class ApprovalsTest extends GrantedGrid {
    private final ClientNode ana = person("ana", "desk");
    private final ClientNode bob = person("bob", "desk");

    @BeforeEach
    void requireApproval() {
        grant("group:desk", "send,approve", "", "");
        changePolicy(new RosterRequest.RequireApproval(List.of("Tie"), true));
    }

    private void anaAsks(Consumer<Turn> turn) {
        grid.await(ana.sender("user:ana/desk").send(CREW, grid.script(turn)));
        grid.runSeconds(3);
    }

    private List<ApprovalRequest> waiting() {
        return grid.await(bob.approvals()).requests();
    }

    private void approve(ClientNode by, ApprovalRequest request) {
        grid.await(by.approve(request.agent(), request.effect()));
        grid.runSeconds(1);
    }

    @Test
    void anotherPersonsApprovalSendsJustThatCommand() {
        anaAsks(turn -> {
            turn.effect(close("host-1"));
            turn.effect(Effect.at("host-1", GATEWAY, "tie", "open"));
            turn.effect(Effect.at("host-1", GATEWAY, "tap", "raise"));
        });
        ApprovalRequest first = waiting().getFirst();

        assertThat(first.requester()).isEqualTo("user:ana");
        assertThatThrownBy(() -> approve(ana, first)).hasMessageContaining("another person must approve");
        assertThat(grid.operated).containsExactly("raise@host-1");
        approve(bob, first);
        grid.runSeconds(70);

        assertThat(grid.operated).containsExactly("raise@host-1", "close@host-1");
        assertThat(List.copyOf(grid.outcomes).getLast())
                .matches(end ->
                        end.status() == Outcome.Status.EXPIRED && end.detail().contains("approval"));
        assertThat(grid.await(grid.client.audit()))
                .filteredOn(entry -> entry.action().equals("approve"))
                .map(AuditEntry::operator)
                .containsExactly("user:bob");
    }

    @ParameterizedTest
    @CsvSource({"ana, Ana", "ana@grid.example, ana", "ana@grid.example, ana@grid.example"})
    void aCertificateInTheSendersOwnNameIsNoSecondPerson(String signedOn, String certified) {
        int close = grid.script(turn -> turn.effect(close("host-1")));
        grid.await(person(signedOn, "desk").sender("user:" + signedOn).send(CREW, close));
        grid.runSeconds(1);
        ClientNode certificate = grid.cluster.connect(
                grid.cluster.addClientMachine(), Duration.ofSeconds(10), new Identity(Identity.Role.ADMIN, certified));

        assertThatThrownBy(() -> approve(certificate, waiting().getFirst())).hasMessageContaining("another person");
        assertThat(grid.attempts).isEmpty();
        approve(person("anabel", "desk"), waiting().getFirst());
        assertThat(grid.operated).containsExactly("close@host-1");
    }

    @Test
    void aCommandThatNobodyAskedForDirectlyNeedsTwoApprovals() {
        grid.on("timer", turn -> turn.effect(close("host-1")));
        anaAsks(turn -> turn.setTimer("timer", Duration.ofSeconds(1)));
        ApprovalRequest request = waiting().getFirst();

        approve(ana, request);
        assertThatThrownBy(() -> approve(ana, request)).hasMessageContaining("needs another person");
        assertThat(grid.attempts).isEmpty();
        approve(bob, request);
        assertThat(grid.operated).containsExactly("close@host-1");
    }

    @Test
    void aSourceIsNoPerson() {
        // Ana could have asked the agent to switch on its next reading, or have published the record herself.
        int reading = grid.script(turn -> turn.effect(close("host-1")));
        grid.await(grid.client
                .source("ops/meters", grid.cluster.topology().map().era())
                .neverRestarts()
                .send(CREW, 1, reading));
        grid.runSeconds(1);

        assertNeedsBoth();
    }

    @Test
    void norIsOneThatWasForgottenWhileItsRecordWaited() {
        grid.await(grid.client.pause(CREW));
        grid.await(grid.client
                .source("ops/meters", grid.cluster.topology().map().era())
                .neverRestarts()
                .send(CREW, 1, grid.script(turn -> turn.effect(close("host-1")))));
        grid.await(grid.client.forgetSourcesAcceptingRepeats(CREW, "ops/meters"));
        assertThat(grid.await(grid.client.sources(CREW))).isEmpty();
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(1);

        assertNeedsBoth();
    }

    @Test
    void whoeverSendsSkippedMailAgainCannotApproveItAlone() {
        AtomicBoolean broken = new AtomicBoolean(true);
        grid.await(grid.client.sender("ops/old").send(CREW, grid.script(turn -> {
            if (broken.get()) {
                throw new IllegalStateException("broken");
            }
            turn.effect(close("host-1"));
        })));
        grid.runSeconds(60);
        String skipped = grid.await(grid.client.diagnose(CREW)).failure().id();
        grid.await(grid.client.skip(CREW, skipped));
        broken.set(false);
        grant("user:ana", "operate", "", "");

        grid.await(ana.resend(CREW, skipped));
        grid.runSeconds(1);

        assertNeedsBoth();
    }

    @Test
    void notAfterManyOtherSkipsEither() {
        AtomicBoolean broken = new AtomicBoolean(true);
        Consumer<Turn> failing = _ -> {
            throw new IllegalStateException("broken");
        };
        grid.await(grid.client.sender("ops/old").send(CREW, grid.script(turn -> {
            if (broken.get()) {
                failing.accept(turn);
            }
            turn.effect(close("host-1"));
        })));
        String skipped = skipNext();
        broken.set(false);
        for (int i = 0; i < Limits.SKIPPED_MESSAGES; i++) {
            grid.run(failing);
        }
        grid.runSeconds(1);

        grid.await(grid.client.resend(CREW, skipped));
        for (int i = 0; i < Limits.SKIPPED_MESSAGES; i++) {
            skipNext();
        }
        grid.runSeconds(1);

        assertNeedsBoth();
    }

    private String skipNext() {
        grid.runSeconds(60);
        String id = grid.await(grid.client.diagnose(CREW)).failure().id();
        grid.await(grid.client.skip(CREW, id));
        return id;
    }

    @ParameterizedTest
    @CsvSource({"client:user:bob, been revoked", "client:user:ana, been revoked", "'', no longer counts"})
    void aBackerWhoHasLostAllSayNoLongerCounts(String revoked, String why) {
        grid.failure = AttemptException.notSent("no connection");
        anaAsks(turn -> turn.effect(close("host-1")));
        approve(bob, waiting().getFirst());

        if (revoked.isEmpty()) {
            remove("group:desk", "approve", "", "");
        } else {
            grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke(revoked)));
            grid.runSeconds(0.5);
        }
        grid.failure = null;
        grid.runSeconds(10);

        assertThat(grid.operated).isEmpty();
        assertThat(grid.outcomes).singleElement().matches(end -> end.detail().contains(why));
    }

    private void assertNeedsBoth() {
        ApprovalRequest request = waiting().getFirst();
        approve(ana, request);
        assertThat(grid.attempts).isEmpty();
        approve(bob, request);
        assertThat(grid.operated).containsExactly("close@host-1");
    }

    @Test
    void anApprovalPassesNeitherTheDeadlineNorAHold() {
        anaAsks(turn -> turn.effect(close("host-1").within(Duration.ofSeconds(5))));
        ApprovalRequest late = waiting().getFirst();
        grid.runSeconds(5);
        anaAsks(turn -> turn.effect(close("host-1")));
        ApprovalRequest held = waiting().getFirst();
        hold(TIE);

        assertThatThrownBy(() -> approve(bob, late)).hasMessageContaining("may have ended");
        assertThatThrownBy(() -> approve(bob, held)).hasMessageContaining("may have ended");
        assertThat(grid.statuses()).containsExactly(Outcome.Status.EXPIRED, Outcome.Status.REFUSED);
        assertThat(grid.attempts).isEmpty();
    }

    @Test
    void aCommandWithNoDeadlineIsRefusedAndAReadGoesOn() {
        anaAsks(turn -> {
            turn.effect(close("host-1").withoutDeadline());
            turn.read(DeviceRead.at("host-1", GATEWAY, "tie"));
        });

        assertThat(grid.outcomes).singleElement().matches(end -> end.detail().contains("needs a deadline"));
        assertThat(grid.readings).singleElement().matches(reading -> reading.answered());
        assertThat(grid.operated).isEmpty();
    }

    @Test
    void approvalsOutlastAHopAndALeadersDeath() {
        String far = farHost();
        grid.on("timer", turn -> {
            turn.hop(far);
            turn.effect(close(far).within(Duration.ofMinutes(5)));
        });
        anaAsks(turn -> turn.setTimer("timer", Duration.ofSeconds(1)));
        approve(ana, waiting().getFirst());

        var leader = grid.cluster.leadingServer(depotOf(far)).orElseThrow();
        leader.machine().kill();
        grid.runSeconds(10);

        assertThat(grid.attempts).isEmpty();
        assertThat(waiting().getFirst().approvers()).containsExactly("user:ana");
        approve(bob, waiting().getFirst());
        assertThat(grid.operated).containsExactly("close@" + far);
    }

    @Test
    void aRegionsApproverSeesAndApprovesOnlyItsOwnDevices() {
        grant("user:eve", "approve,operate", near, "");
        ClientNode eve = person("eve");
        // The first keeps the agent in eve's region, with a command for another.
        anaAsks(turn -> {
            turn.effect(close("host-1"));
            turn.hop(elsewhere);
            turn.effect(close(elsewhere));
        });
        ApprovalRequest foreign = waiting().stream()
                .filter(request -> request.host().equals(elsewhere))
                .findFirst()
                .orElseThrow();

        assertThat(grid.host()).isEqualTo("host-1");
        assertThat(grid.await(eve.approvals()).requests())
                .map(ApprovalRequest::host)
                .containsExactly("host-1");
        assertDenied(eve.approve(CREW, foreign.effect()), "lacks the right to approve");
        assertDenied(eve.withdraw(CREW, foreign.effect()), "lacks the right to operate");
    }

    @Test
    void aCommandThatWaitsForARetryMeetsANewRequirement() {
        changePolicy(new RosterRequest.RequireApproval(List.of("tie"), false));
        grid.failure = AttemptException.notSent("no connection");
        anaAsks(turn -> turn.effect(close("host-1")));

        changePolicy(new RosterRequest.RequireApproval(List.of("tie"), true));
        grid.failure = null;
        grid.runSeconds(20);

        assertThat(grid.operated).isEmpty();
        approve(bob, waiting().getFirst());
        assertThat(grid.operated).containsExactly("close@host-1");
    }

    @Test
    void amidKillsAndMovesOnlyApprovedCommandsAreTried() {
        SplittableRandom random = new SplittableRandom(7);
        List<String> hosts = grid.cluster.shape().hosts();
        Set<String> approved = new HashSet<>();
        for (int round = 0; round < 24; round++) {
            String host = hosts.get(random.nextInt(hosts.size()));
            int message = grid.script(turn -> {
                if (!turn.host().equals(host)) {
                    turn.hop(host);
                }
                turn.effect(close(host).within(Duration.ofSeconds(12)));
            });
            var _ = ana.sender("user:ana/" + round).send(CREW, message);
            grid.runSeconds(random.nextDouble(2));
            for (ApprovalRequest request : waiting()) {
                boolean second = random.nextBoolean();
                if (second) {
                    approved.add(request.effect());
                }
                var _ = (second ? bob : ana).approve(CREW, request.effect());
            }
            grid.runSeconds(random.nextDouble(0.02));
            List<SimServer> servers = grid.cluster.servers();
            SimMachine victim = random.nextBoolean()
                    ? servers.get(random.nextInt(servers.size())).machine()
                    : grid.cluster.host(host).machine();
            victim.kill();
            grid.runSeconds(random.nextDouble(3));
            grid.cluster.restart(victim);
            grid.runSeconds(random.nextDouble(4, 12));
            grid.inspect().effects().stream()
                    .filter(AgentInfo.PendingEffect::unknown)
                    .forEach(effect -> grid.await(grid.client.resolve(CREW, effect.id(), true)));
        }

        assertThat(grid.attempts).isNotEmpty().map(Connector.Command::id).isSubsetOf(approved);
        assertThat(grid.statuses()).contains(Outcome.Status.CONFIRMED, Outcome.Status.EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesASenderWhoHasLostTheRightToSend(boolean creates) {
        grant("user:eve", "send,operate", "", "");
        ClientNode eve = person("eve");
        int close = grid.script(turn -> turn.effect(close("host-1")));
        if (creates) {
            grid.await(eve.create("new", "Crew", "host-1", close));
        } else {
            // Its lane has gone, and its agent has changed depot twice, before the turn.
            grid.await(grid.client.pause(CREW));
            grid.await(eve.sender("user:eve/desk").send(CREW, close));
            grid.await(grid.client.closeLanes(CREW, "user:eve"));
            grid.await(grid.client.move(CREW, farHost()));
            grid.await(grid.client.move(CREW, "host-1"));
            grid.await(grid.client.resume(CREW));
        }
        grid.runSeconds(1);
        assertThat(waiting()).map(ApprovalRequest::requester).containsExactly("user:eve");

        remove("user:eve", "send", "", "");
        waiting().forEach(request -> approve(bob, request));

        assertThat(grid.operated).isEmpty();
        assertThat(grid.outcomes).singleElement().matches(end -> end.detail().contains("lacks the right to send"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onceTheHostThatItSentToIsRemovedASenderCountsWhileItHasItsGrant(boolean keepsGrant) {
        String neighbour = grid.cluster.shape().hosts().stream()
                .filter(host -> !host.equals("host-1")
                        && grid.cluster.topology().regionOfHost(host).equals(near))
                .findFirst()
                .orElseThrow();
        grant("user:eve", "send", near, "");
        grant("user:eve", "send", grid.cluster.topology().regionOfHost(elsewhere), "");
        grid.await(person("eve").sender("user:eve").send(CREW, grid.script(turn -> {
            turn.hop(neighbour);
            turn.effect(close(neighbour));
        })));
        grid.runSeconds(3);
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-1"), true)));
        grid.runSeconds(2);
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveHosts(List.of("host-1"))));
        grid.runSeconds(2);
        if (!keepsGrant) {
            remove("user:eve", "send", near, "");
        }

        waiting().forEach(request -> approve(bob, request));

        assertThat(grid.statuses()).containsExactly(keepsGrant ? Outcome.Status.CONFIRMED : Outcome.Status.REFUSED);
    }

    @Test
    void aRegionsSenderStillCountsOnceItsAgentHasHoppedOn() {
        grant("user:eve", "send", near, "");
        grid.await(person("eve").sender("user:eve").send(CREW, grid.script(turn -> {
            turn.hop(elsewhere);
            turn.effect(close(elsewhere));
        })));
        grid.runSeconds(3);

        approve(bob, waiting().getFirst());

        assertThat(grid.operated).containsExactly("close@" + elsewhere);
    }
}
