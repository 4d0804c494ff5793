package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.HostFilter;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An order to the roster acts at most once, and never after a later one, however late a copy of it comes. */
class RosterOrdersTest {
    private final Rig rig = new Rig();
    private final RosterDesk roster = new RosterDesk(rig);
    private final List<Frame> copies = new ArrayList<>();

    @BeforeEach
    void start() {
        rig.runSeconds(2);
    }

    private void keepingCopies(Runnable orders) {
        Runnable stop = rig.drop(frame -> (frame instanceof RosterFrame.Relay
                        || (frame instanceof CallFrame.Call call && call.request() instanceof RosterRequest))
                && !copies.add(frame));
        orders.run();
        stop.run();
    }

    private void deliverTheCopies() {
        assertThat(copies).isNotEmpty();
        SimServer leader = rig.leaderOf(ClusterMap.ROSTER);
        ClusterMap.Server target =
                rig.cluster.founding().server(leader.machine().name());
        SimNode thread = rig.leaderOf(rig.home()).members().get(rig.home()).thread();
        thread.execute(() -> {
            Link link = thread.connect(target.name(), target.address(), ClusterMap.ROSTER);
            copies.forEach(link::send);
            thread.schedule(World.SECOND, link::close);
        });
        rig.runSeconds(2);
    }

    private Answer asHost(Request request) {
        return asHost("host-1", request);
    }

    private Answer asHost(String name, Request request) {
        SimNode thread = new SimMachine(rig.world, name, "region-0")
                .boot(rig.network, new Identity(Identity.Role.HOST, name))
                .newNode(Link.SUPERVISOR);
        SupervisorCaller caller = new SupervisorCaller(
                thread,
                rig.cluster.founding().map().servers().stream()
                        .map(ClusterMap.Server::address)
                        .toList());
        thread.run(caller);
        return rig.await(caller.call(request, Duration.ofSeconds(30)));
    }

    private void drain(boolean draining) {
        roster.ask(new RosterRequest.Drain(List.of("host-1"), draining));
    }

    private List<String> audit() {
        return rig.await(rig.client.audit()).stream().map(AuditEntry::action).toList();
    }

    @Test
    void aLateCopyUndoesNeitherADrainNorARollback() {
        roster.deploy(1, "Old");
        drain(true);
        keepingCopies(() -> {
            drain(false);
            roster.deploy(2, "Old", "New");
        });
        drain(true);
        roster.ask(new RosterRequest.Activate(1));
        rig.leaderOf(ClusterMap.ROSTER).machine().kill();
        rig.runSeconds(5);
        deliverTheCopies();

        assertThat(roster.current().host("host-1").draining()).isTrue();
        assertThat(roster.current().map().bundle()).isOne();
        assertThat(audit()).containsExactly("deploy", "drain", "undo drain", "deploy", "drain", "activate");
    }

    @Test
    void aCopyThatComesAfterItsOrderIsForgottenDoesNothing() {
        keepingCopies(() -> drain(true));
        drain(false);
        for (int i = 0; i < 300; i++) {
            roster.ask(new RosterRequest.Note("note", "", ""));
        }
        deliverTheCopies();

        assertThat(roster.current().host("host-1").draining()).isFalse();
    }

    @Test
    void aRefusedOrderStaysRefusedWhenItsCauseHasGone() {
        keepingCopies(() -> assertThatThrownBy(() -> roster.ask(new RosterRequest.RemoveHosts(List.of("host-1"))))
                .hasMessageContaining("may still run agents"));
        drain(true);
        deliverTheCopies();

        assertThat(roster.current().host("host-1")).isNotNull();
    }

    @Test
    void ordersThatComeTogetherAreEachObeyedOnce() {
        Rig.numbered("note ", 20).stream().map(this::note).toList().forEach(rig::await);

        assertThat(audit()).containsExactlyInAnyOrderElementsOf(Rig.numbered("note ", 20));
    }

    @Test
    void aBurstOfOrdersIsObeyedInTurnAndSoon() {
        rig.network.lengthen(rig.leaderOf(ClusterMap.ROSTER).machine(), 5 * World.MILLI);
        var orders = Rig.numbered("note ", 70).stream().map(this::note).toList();
        rig.runSeconds(10);

        assertThat(orders).allMatch(CompletableFuture::isDone);
        assertThat(audit()).containsExactlyElementsOf(Rig.numbered("note ", 70));
    }

    @Test
    void anOrdersWaitForItsTurnCountsAgainstItsTime() {
        Runnable mend = rig.drop(
                frame -> frame instanceof CallFrame.Call call && call.request() instanceof RosterRequest.Order);
        var first = note("first");
        var second = note("second");
        assertThatThrownBy(() -> rig.await(first)).hasMessageContaining("no answer");
        rig.runSeconds(0.1);
        mend.run();
        rig.runSeconds(5);

        assertThat(second).isCompletedExceptionally();
        assertThat(audit()).isEmpty();
    }

    private CompletableFuture<Answer> note(String text) {
        return rig.client.call(ClusterMap.ROSTER, new RosterRequest.Note(text, "", ""));
    }

    @Test
    void aHostsLateWordOfItsShutdownDoesNotDrainItsNextRun() {
        keepingCopies(() -> asHost(new SupervisorRequest.Stopping(true)));
        asHost(new SupervisorRequest.Stopping(false));
        deliverTheCopies();

        assertThat(roster.current().host("host-1").draining()).isFalse();
    }

    @Test
    void aHostsLateDescriptionDoesNotReplaceItsNewerOne() {
        keepingCopies(() -> asHost(new SupervisorRequest.Describe(new HostProfile(List.of(), List.of("old")))));
        asHost(new SupervisorRequest.Describe(new HostProfile(List.of(), List.of("new"))));
        deliverTheCopies();

        assertThat(asHost(
                        new SupervisorRequest.FindHosts(List.of(HostFilter.all().withDevice("new")))))
                .isEqualTo(new RosterAnswer.Hosts(List.of(new RosterAnswer.Found(List.of("host-1"), ""))));
    }

    @Test
    void theRosterItselfRefusesAJarThatLacksAnActiveType() {
        roster.deploy(1, "Breaker");

        assertThatThrownBy(() -> roster.deploy(2, "Meter")).hasMessageContaining("lacks Breaker");
    }

    @Test
    void anOperatorsDrainOfAHostThatIsShutDownIsAudited() {
        asHost(new SupervisorRequest.Stopping(true));
        drain(true);

        assertThat(audit()).containsExactly("drain", "drain");
    }

    @Test
    void aServerWhoseMapLacksAHostStillPassesOnItsReport() {
        rig.drop(frame -> frame instanceof RosterFrame.Pulse pulse && pulse.map() != null);
        roster.ask(new RosterRequest.AddHosts(List.of(new ClusterMap.Host("new", "region-0", "new", 0, false)), false));

        asHost("new", new SupervisorRequest.Stopping(true));
        assertThat(roster.current().host("new").draining()).isTrue();
        asHost("new", new SupervisorRequest.Stopping(false));
        assertThat(roster.current().host("new").draining()).isFalse();
        assertThatThrownBy(() -> asHost("stranger", new SupervisorRequest.Describe(HostProfile.NONE)))
                .hasMessageContaining("no host named stranger");
    }
}
