package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.core.broadcast.Courier;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.AuditPage;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.PolicyRuns;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What grants allow, and where they stop. */
class RightsTest extends GrantedGrid {
    @Test
    void aRegionsGrantFollowsTheAgentsHost() {
        grant("group:control-room", "read,send,operate", near, "");
        ClientNode ana = person("ana", "canteen", "control-room");

        grid.await(ana.pause(CREW));
        grid.await(ana.resume(CREW));
        grid.await(ana.sender("user:ana").send(CREW, grid.script(_ -> {})));
        assertDenied(ana.move(CREW, elsewhere), "lacks the right to operate crew in region");
        assertThat(grid.await(ana.find(new AgentFilter("", "", "", near, Map.of()))))
                .containsExactly(CREW);
        assertDenied(ana.find(new AgentFilter("", "", "", "", Map.of())), "read everywhere");

        grid.await(grid.client.move(CREW, elsewhere));
        assertDenied(ana.pause(CREW), "operate in region " + near);
        assertDenied(ana.peek(CREW), "read crew");
        assertThatThrownBy(() -> grid.await(ana.sender("user:ana").send(CREW, grid.script(RestoredGrid::stepTap))))
                .hasMessageContaining("send crew");
        grid.runSeconds(3);
        assertThat(grid.attempts).isEmpty();
        assertThat(grid.await(grid.client.audit()))
                .filteredOn(entry -> entry.operator().equals("user:ana"))
                .map(AuditEntry::action)
                .containsExactly("pause", "resume");
    }

    @Test
    void aPrefixReachesNoOtherAgentByABroadcastEither() {
        grant("user:ana", "read,send,operate", "", "b");
        ClientNode ana = person("ana");

        grid.await(ana.create("b1", "Crew"));
        assertDenied(ana.create("c1", "Crew"), "operate c1");
        assertDenied(ana.inspect(CREW), "read crew");
        assertDenied(ana.create("b2", Courier.TYPE), "operate everywhere");
        assertDenied(ana.create("broadcast/7", "Crew"), "operate broadcast/7");
        assertDenied(ana.audit(), "read everywhere");
    }

    @Test
    void aCreationsMessageNeedsTheRightToSend() {
        grant("user:ana", "operate", near, "");
        ClientNode ana = person("ana");

        assertDenied(ana.create("new", "Crew", "host-1", grid.script(RestoredGrid::stepTap)), "send new");
        assertDenied(ana.create("new", "Crew"), "operate new");
        grid.await(ana.create("new", "Crew", "host-1", null));
    }

    @Test
    void aRegionsHolderReleasesNoWiderHold() {
        grant("user:ana", "hold", near, "");
        ClientNode ana = person("ana");
        HoldStatus wide = hold(TIE);

        assertDenied(ana.releaseHold(wide.hold().id()), "hold everywhere");
        assertDenied(ana.hold(HoldScope.EVERYTHING, "", "fire"), "hold everywhere");
        assertDenied(ana.hold(HoldScope.ofHost(elsewhere), "", "work"), "lacks the right to hold in region");
        HoldStatus own = grid.await(ana.hold(HoldScope.ofHost("host-1"), "", "work"));
        assertThat(own.inForce()).isTrue();
        grid.await(ana.releaseHold(own.hold().id()));
        assertThat(holds()).map(HoldStatus::hold).containsExactly(wide.hold());
    }

    @Test
    void norOneThatStopsASharedDeviceElsewhereButAColleaguesOwn() {
        grant("group:desk", "hold", near, "");
        ClientNode ana = person("ana", "desk");
        HoldScope tie = new HoldScope(near, "", "tie");
        HoldStatus wide = hold(tie);
        HoldStatus bobs = grid.await(person("bob", "desk").hold(tie, "", "work"));

        assertDenied(ana.releaseHold(wide.hold().id()), "hold everywhere");
        grid.await(ana.releaseHold(bobs.hold().id()));
        assertThat(holds()).map(HoldStatus::hold).containsExactly(wide.hold());
    }

    @Test
    void aRemovalIsPendingUntilEveryGroupHasIt() {
        grant("user:ana", "read,operate", "", "");
        ClientNode ana = person("ana");
        grid.await(ana.inspect(CREW));
        SimServer behind = grid.cluster.leadingServer(depotOf("host-1")).orElseThrow();
        Network.Tap tap = (_, to, frame, _) ->
                !(frame instanceof RosterFrame.Pulse pulse && pulse.map() != null && to.equals(behind.machine()));
        grid.cluster.network().tap(tap);

        assertThatThrownBy(() -> remove("user:ana", "operate", "", "")).hasMessageContaining("pending");
        grid.cluster.network().untap(tap);
        assertThatThrownBy(() -> remove("user:ana", "operate", "", "")).hasMessageContaining("has no grant");
        assertDenied(ana.pause(CREW), "lacks the right to operate");
    }

    @Test
    void anOrderOnItsWayBetweenGroupsMeetsTheRemoval() {
        grant("user:ana", "read,operate", "", "");
        ClientNode ana = person("ana");
        Runnable heal = drop(frame -> frame instanceof Envelope);
        CompletableFuture<Void> pause = ana.pause(CREW);
        grid.runSeconds(1);

        remove("user:ana", "operate", "", "");
        heal.run();

        assertThatThrownBy(() -> grid.await(pause)).hasMessageContaining("lacks the right to operate");
        assertThat(grid.inspect().phase()).isEqualTo(AgentInfo.Phase.RUNNING);
    }

    @Test
    void aSessionThatHasEndedIsRefusedWhicheverServerLetItIn() {
        SignOn provider = new SignOn("https://id.example", "grid", "grid", "sub", "groups", "openid", "");
        changePolicy(new RosterRequest.SetSignOn(provider));
        grant("user:ana", "operate", "", "");
        // No server of the simulator ends a session at its door, so each is like one whose map is old.
        ClientNode ana = grid.cluster.connect(
                grid.cluster.addClientMachine(),
                Duration.ofSeconds(10),
                new Identity(Identity.Role.GRANTED, "user:ana").signedOnBy(fingerprint()));
        grid.await(ana.pause(CREW));

        changePolicy(new RosterRequest.SetSignOn(null));

        assertDenied(ana.resume(CREW), "has been ended");

        grid.runSeconds(1);
        changePolicy(new RosterRequest.SetSignOn(provider));
        assertDenied(ana.resume(CREW), "has been ended");
    }

    @Test
    void otherScopesEndNoSession() {
        changePolicy(new RosterRequest.SetSignOn(new SignOn("https://id.example", "a", "a", "sub", "g", "openid", "")));
        String before = fingerprint();
        grid.runSeconds(2);

        changePolicy(
                new RosterRequest.SetSignOn(new SignOn("https://id.example", "a", "a", "sub", "g", "openid g", "")));

        assertThat(fingerprint()).isEqualTo(before);
    }

    private String fingerprint() {
        return Objects.requireNonNull(grid.await(grid.client.confirmedTopology())
                        .map()
                        .rules()
                        .signOn())
                .fingerprint();
    }

    @Test
    void aCreationThatWaitsForTheMapMeetsTheRemoval() {
        grant("user:ana", "operate", "", "");
        ClientNode ana = person("ana");
        grid.await(ana.create("early", "Crew"));
        Runnable heal = drop(frame ->
                frame instanceof CallFrame.Call call && call.request() instanceof SupervisorRequest.ReadVersion);
        // Its home asks the roster before it refuses a host that it does not know.
        CompletableFuture<Void> creation = ana.create("late", "Crew", "host-9", null);
        grid.runSeconds(0.1);

        remove("user:ana", "operate", "", "");
        addHost("host-9");
        heal.run();

        assertThatThrownBy(() -> grid.await(creation)).hasMessageContaining("lacks the right to operate");
        assertThatThrownBy(() -> grid.await(grid.client.locate("late"))).hasMessageContaining("no agent is named");
    }

    @Test
    void mailThatWasSavedIsNotCalledRefusedOnceItsAgentHasLeftTheRegion() {
        grant("user:ana", "send", near, "");
        ClientNode ana = person("ana");
        Sender lane = new ReceiptSender(ana.sender("user:ana"));
        grid.await(lane.send(CREW, grid.script(_ -> {})));
        Runnable heal =
                drop(frame -> frame instanceof CallFrame.Return back && back.answer() instanceof AgentAnswer.Posted);
        Set<String> handled = new HashSet<>();
        var message = lane.send(CREW, grid.script(_ -> handled.add("message")));
        grid.runSeconds(0.1);

        grid.await(grid.client.move(CREW, elsewhere));
        grid.runSeconds(1);
        heal.run();

        assertThat(handled).containsExactly("message");
        assertThat(grid.await(message).status()).isEqualTo(Receipt.Status.UNKNOWN);
    }

    @Test
    void aLimitedTypeCommandsOnlyWhereItIsGranted() {
        grant("type:Crew", "command", near, "");

        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
        assertThat(closeAt(elsewhere).detail()).contains("Crew has no grant to command in region");
        remove("type:Crew", "command", near, "");
        assertThat(closeAt("host-1").status())
                .as("taking its last grant does not free it")
                .isEqualTo(Outcome.Status.REFUSED);
        grant("type:Crew", "command", "", "");
        assertThat(closeAt(elsewhere).status()).isEqualTo(Outcome.Status.CONFIRMED);
        assertThat(grid.operated).containsExactly("close@host-1", "close@" + elsewhere);
    }

    @Test
    void aRegionsTypeCannotUseASharedConnector() {
        grid.shared = true;
        restartHost(() -> {});
        grid.await(grid.client.move(CREW, "host-1"));
        grant("type:Crew", "command", near, "");

        order(turn -> turn.effect(Effect.of(Substations.GATEWAY, "tie", "close")));

        assertThat(grid.attempts).isEmpty();
        assertThat(grid.outcomes).singleElement().matches(end -> end.detail().contains("any region"));
    }

    @Test
    void norOneThatOnlyItsCommandsHostKnowsToBeShared() {
        grid.shared = true;
        grant("type:Crew", "command", grid.cluster.topology().regionOfHost("host-5"), "");

        order(turn -> {
            turn.hop("host-5");
            turn.effect(Effect.at("host-5", Substations.RARE, "tie", "close"));
        });

        assertThat(grid.attempts).isEmpty();
        assertThat(grid.outcomes)
                .singleElement()
                .matches(end ->
                        end.status() == Outcome.Status.REFUSED && end.detail().contains("any region"));
    }

    @Test
    void aNewLimitEndsTheCommandsThatWait() {
        grid.failure = AttemptException.notSent("no connection");
        order(turn -> turn.effect(close("host-1").withoutDeadline()));
        grid.runSeconds(40);

        remove("type:Crew", "command", "", "");
        grant("type:Crew", "command", "", "");
        grid.failure = null;
        grid.runSeconds(60);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.REFUSED);
        assertThat(grid.operated).isEmpty();
    }

    @Test
    void aRestoreKeepsLaterChangesOfRights() {
        grant("user:ana", "read", "", "");
        Backup backup = new Backup(grid.cluster);
        remove("user:ana", "read", "", "");
        grant("type:Crew", "command", near, "");

        restore(backup);

        assertDenied(person("ana").peek(CREW), "has no grant");
        assertThat(grid.await(grid.client.confirmedTopology()).map().rules().limitedTypes())
                .containsExactly("Crew");
    }

    @Test
    void theGrantsOfEmptiedServersDoNotReplaceTheBackupsLimits() {
        changePolicy(new RosterRequest.RequireApproval(List.of("tie"), true));
        Backup backup = new Backup(grid.cluster);
        long version = grid.cluster.topology().map().version();
        emptyServers();
        for (int i = 0; i < version; i++) {
            change(new RosterRequest.RequireApproval(List.of("tap-" + i), true));
        }
        grid.runSeconds(1);

        Plan plan = backup.restore();

        assertThat(plan.map().rules().approvalDevices()).contains("tie", "tap-0");
    }

    @Test
    void slipsAreRefused() {
        assertThatThrownBy(() -> grant("group:a", "read", "nort", "")).hasMessageContaining("region named nort");
        assertThatThrownBy(() -> grant("type:crew", "command", near, "")).hasMessageContaining("no deployed type");
        assertThatThrownBy(() -> grant("groups:a", "read", "", "")).hasMessageContaining("goes to client:NAME");
        assertThatThrownBy(() -> grant("group:a", "deploy", near, "")).hasMessageContaining("whole cluster");
        assertThatThrownBy(() -> grant("group:a", "hold", "", "b")).hasMessageContaining("no prefix");
        assertThatThrownBy(() -> grant("group:a", "recover", "", "")).hasMessageContaining("no right is called");
        assertThatThrownBy(() -> grant("group:a", "command", "", "")).hasMessageContaining("for a type");
    }

    @Test
    void theAuditFeedHasEachEntryOnceOrCountsItInAGap() {
        String cursor = grid.await(grid.client.auditFeed(FeedPage.START, 1_000)).cursor();
        for (int i = 0; i < 1_005; i++) {
            grid.await(grid.client.pause(CREW));
            grid.await(grid.client.resume(CREW));
        }
        List<RightGrant> many = Rig.numbered("group:", 1_002).stream()
                .flatMap(name -> grants(name, "read", "", "").stream())
                .toList();
        change(new RosterRequest.GrantRights(many, true, false));
        change(new RosterRequest.GrantRights(many, false, false));
        // So that the counts come from snapshots and logs.
        grid.cluster.servers().forEach(server -> server.machine().kill());
        grid.cluster.servers().forEach(server -> grid.cluster.restart(server.machine()));
        grid.runSeconds(10);

        List<AuditEntry> entries = new ArrayList<>();
        List<AuditPage.Gap> gaps = new ArrayList<>();
        for (boolean more = true; more; ) {
            AuditPage page = grid.await(grid.client.auditFeed(cursor, 700));
            entries.addAll(page.entries());
            gaps.addAll(page.gaps());
            cursor = page.cursor();
            more = page.more();
        }

        assertThat(entries).hasSize(4_000).doesNotHaveDuplicates();
        assertThat(gaps).map(AuditPage.Gap::missed).containsExactly(4L, 10L);
        assertThat(grid.await(grid.client.auditFeed(cursor, 700)).entries()).isEmpty();
    }

    @Test
    void theAuditFeedReportsARestore() {
        Backup backup = new Backup(grid.cluster);
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.Note("lost", "", "")));
        String cursor = grid.await(grid.client.auditFeed(FeedPage.START, 100)).cursor();

        restore(backup);

        AuditPage page = grid.await(grid.client.auditFeed(cursor, 100));
        assertThat(page.gaps()).singleElement().matches(gap -> gap.detail().contains("restore"));
        assertThat(page.entries()).map(AuditEntry::action).contains("restore").doesNotContain("lost");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsSavedJustBehindAHopOutOfTheRegion(boolean mail) {
        change(new RosterRequest.MoveHosts(List.of(elsewhere), depotOf("host-1")));
        grid.runSeconds(10);
        grant("user:ana", "send,operate", near, "");
        ClientNode ana = person("ana");
        Sender lane = new ReceiptSender(ana.sender("user:ana"));
        int nothing = grid.script(_ -> {});
        Set<Long> savedAs = new HashSet<>();
        grid.cluster.network().tap((_, _, frame, _) -> {
            if (frame instanceof CallFrame.Return back
                    && (back.answer() instanceof AgentAnswer.Posted || back.answer() instanceof ServerAnswer.Done)
                    && back.incarnation() > 0) {
                savedAs.add(back.incarnation());
            }
            return true;
        });
        Set<Long> inRegion = new HashSet<>();

        for (int head = 0; head < 40; head++) {
            inRegion.add(grid.await(grid.client.move(CREW, "host-1")).incarnation());
            grid.await(lane.send(CREW, nothing));
            grid.runSeconds(1);
            var move = grid.client.move(CREW, elsewhere);
            grid.runSeconds(head * 0.000_4);
            CompletableFuture<?> request = mail ? lane.send(CREW, nothing) : ana.resume(CREW);
            grid.await(move);
            grid.await(request.handle((_, _) -> true));
        }

        assertThat(savedAs).isNotEmpty().isSubsetOf(inRegion);
    }

    @Test
    void aRegionsHolderLeavesRoomForOtherRegionsAndCanStillStopItsOwn() {
        String far = grid.cluster.topology().regionOfHost(elsewhere);
        grant("user:ana", "hold", near, "");
        grant("user:bob", "hold", far, "");
        ClientNode ana = person("ana");

        assertThatThrownBy(() -> {
                    for (int fuse = 0; ; fuse++) {
                        grid.await(ana.hold(new HoldScope(near, "", "fuse-" + fuse), "", "work"));
                        grid.await(ana.hold(new HoldScope("", "host-1", "tap-" + fuse), "", "work"));
                    }
                })
                .hasMessageContaining("Release some");

        assertThat(holds().size()).isEqualTo(Hold.MOST / 2);
        assertThat(grid.await(person("bob").hold(new HoldScope(far, "", "tie"), "", "work")))
                .matches(HoldStatus::inForce);
        assertThat(grid.await(ana.hold(HoldScope.ofRegion(near), "", "fire"))).matches(HoldStatus::inForce);
        assertThat(hold(new HoldScope(near, "", "tie"))).matches(HoldStatus::inForce);
    }

    @Test
    void aRostersNewLeaderCannotPassOffItsChangesAsThoseOfTheLast() {
        changePolicy(new RosterRequest.RequireApproval(List.of("fuse"), true));
        List<String> shared = revoked();
        SimServer leader = grid.cluster.leadingServer(ClusterMap.ROSTER).orElseThrow();
        // What another history has, in which that leader made one more change.
        List<String> rival = List.of(PolicyRuns.next(shared.getFirst(), shared));
        leader.machine().kill();
        grid.cluster.restart(leader.machine());
        grid.runSeconds(5);

        for (int i = 0; i < 5; i++) {
            changePolicy(new RosterRequest.RequireApproval(List.of("tap-" + i), true));
        }

        assertThat(revoked()).hasSize(2);
        assertThat(PolicyRuns.count(revoked())).isEqualTo(6);
        assertThat(PolicyRuns.covers(revoked(), shared)).isTrue();
        assertThat(PolicyRuns.covers(revoked(), rival)).isFalse();
    }

    private List<String> revoked() {
        return grid.await(grid.client.confirmedTopology()).map().revoked();
    }

    @Test
    void aRegionsReaderCannotReadABroadcastsAgentThatRunsThere() {
        grant("user:ana", "read", near, "");
        grant("user:bob", "read", "", "broadcast/");
        grid.await(grid.client.create("broadcast/storm/0", "Crew", "host-1", null));
        ClientNode ana = person("ana");

        assertDenied(ana.peek("broadcast/storm/0"), "lacks the right to read");
        grid.await(person("bob").peek("broadcast/storm/0"));
        assertThat(grid.await(ana.find(new AgentFilter("", "", "", near, Map.of()))))
                .contains(CREW);
    }
}
