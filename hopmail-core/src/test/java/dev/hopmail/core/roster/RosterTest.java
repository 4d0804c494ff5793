package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RosterTest {
    private static final Answer DONE = new ServerAnswer.Done();

    private final LoneLeader leader = new LoneLeader(Planner.across(
                    "grid",
                    List.of(
                            new Machine("a", "a", "north", 0, 1),
                            new Machine("b", "b", "east", 0, 1),
                            new Machine("c", "c", "west", 0, 1),
                            new Machine("x", "x", "north", 2, 0),
                            new Machine("y", "y", "east", 2, 0)),
                    7400,
                    Layout.DEFAULT,
                    List.of("BuiltIn"))
            .replacingAfter(60));

    private void giveShare(String name, String region, String machine) {
        assertThat(leader.ask(new RosterRequest.AddServer(new Server(name, name + ":7400", region, machine), true)))
                .isEqualTo(DONE);
    }

    private void addSpare(String name, String region, String machine) {
        assertThat(leader.ask(new RosterRequest.AddServer(new Server(name, name + ":7400", region, machine))))
                .isEqualTo(DONE);
        leader.up(name);
    }

    private static String refusal(Answer answer) {
        return ((ServerAnswer.Refused) answer).detail();
    }

    private List<Integer> allGroups() {
        return leader.map().groups().stream().map(Group::id).toList();
    }

    private boolean draining(String host) {
        return new Topology(leader.map()).host(host).draining();
    }

    @Test
    void tokensAreCountedAndRefusedPastTheBudget() {
        leader.budgetBytes = 8 << 20;
        for (int i = 0; i < 20; i++) {
            leader.ask(new RosterRequest.PutToken("join-" + i, "host:host-0", new byte[500_000], 10));
        }

        assertThat(leader.roster.footprint()).isBetween(4L << 20, 6L << 20);
        assertThat(refusal(leader.ask(new RosterRequest.PutToken("last", "host:host-0", new byte[500_000], 10))))
                .contains("no room");
    }

    @Test
    void aRevocationCancelsTheTokensOfThatIdentity() {
        leader.ask(new RosterRequest.PutToken("join-1", "host:host-0, host:host-1", new byte[] {7}, 10));
        leader.ask(new RosterRequest.PutToken("join-2", "host-0, host-1", new byte[] {7}, 10));
        leader.ask(new RosterRequest.PutToken("join-3", "host:host-0, client:host-1", new byte[] {7}, 10));
        leader.ask(new RosterRequest.Revoke("host:host-1"));

        assertThat(refusal(leader.relay("join-1", new SupervisorRequest.Redeem(5))))
                .contains("revoked");
        assertThat(refusal(leader.relay("join-2", new SupervisorRequest.Redeem(5))))
                .contains("revoked");
        assertThat(leader.relay("join-3", new SupervisorRequest.Redeem(5))).isInstanceOf(RosterAnswer.Joined.class);
        assertThat(refusal(leader.ask(new RosterRequest.PutToken("join-4", "host:host-1", new byte[] {7}, 10))))
                .contains("revoked");
    }

    @Test
    void aRevocationCancelsEachTokenThatDoesNotNameAllItsIdentities() {
        leader.ask(new RosterRequest.PutToken("join-1", "a, b, c, d and 2 more", new byte[] {7}, 10));
        leader.ask(new RosterRequest.Revoke("client:f"));
        leader.ask(new RosterRequest.PutToken("join-2", "a, b, c, d and 2 more", new byte[] {7}, 10));

        assertThat(refusal(leader.relay("join-1", new SupervisorRequest.Redeem(5))))
                .contains("cancelled");
        assertThat(leader.relay("join-2", new SupervisorRequest.Redeem(5))).isInstanceOf(RosterAnswer.Joined.class);
    }

    @Test
    void aRefusalKeepsLittleOfALongName() {
        assertThat(refusal(leader.ask(new RosterRequest.Drain(List.of("x".repeat(1 << 20)), true)))
                        .length())
                .isLessThan(10_000);
        leader.ask(new RosterRequest.Note("note", "x".repeat(1 << 20), "y".repeat(1 << 20)));

        leader.roster
                .snapshot(1)
                .forEachRemaining(chunk -> assertThat(chunk.length).isLessThan(20_000));
    }

    @Test
    void aReplacedServerLeavesOnlyOnceEveryGroupHasMoved() {
        addSpare("spare", "north", "d");
        long before = leader.version();
        Request replace = new RosterRequest.RemoveServer("server-0", "spare");
        assertThat(leader.ask(replace)).isEqualTo(DONE);

        assertThat(leader.map().groups()).allSatisfy(group -> {
            assertThat(group.members()).containsExactlyInAnyOrder("spare", "server-1", "server-2");
            assertThat(group.leaving()).containsExactly("server-0");
            assertThat(group.founders()).contains("server-0").doesNotContain("spare");
        });

        leader.beat("server-1", allGroups(), before);
        assertThat(leader.map().groups())
                .as("a report under an older map is ignored")
                .allMatch(group -> group.runsOn("server-0"));
        leader.beat("server-1", allGroups().subList(1, allGroups().size()), leader.version());
        assertThat(leader.map().retiring()).containsExactly("server-0");

        leader.beat("server-1", List.of(ClusterMap.ROSTER), leader.version());
        assertThat(leader.map().servers()).extracting(Server::name).containsExactly("server-1", "server-2", "spare");
        assertThat(leader.map().revokedIdentities()).containsExactly(new Identity(Identity.Role.SERVER, "server-0"));
        assertThat(leader.ask(replace)).as("a repeat").isEqualTo(DONE);
        assertThat(refusal(leader.ask(new RosterRequest.AddServer(new Server("server-0", "a:7400", "north", "a")))))
                .contains("choose a new name");
    }

    @Test
    void aGroupThatHasTheHeirAlreadyGoesToAnotherServer() {
        addSpare("spare", "north", "d");
        assertThat(leader.ask(new RosterRequest.RemoveServer("server-0", "server-1")))
                .isEqualTo(DONE);

        assertThat(leader.map().groups())
                .allSatisfy(group ->
                        assertThat(group.members()).containsExactlyInAnyOrder("spare", "server-1", "server-2"));
    }

    @Test
    void refusesMovesThatAreUnsafeOrCannotFinish() {
        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-0", "server-1"))))
                .contains("no other running server");
        addSpare("sameMachine", "north", "b");
        addSpare("sameRegion", "east", "e");
        addSpare("besideHosts", "north", "x");
        addSpare("stopped", "north", "f");
        leader.down("stopped");
        ClusterMap before = leader.map();

        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-0", "sameMachine"))))
                .contains("on one machine");
        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-0", "sameRegion"))))
                .contains("in region east");
        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-0", "besideHosts"))))
                .contains("also runs hosts");
        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-0", "stopped"))))
                .contains("not running");
        assertThat(refusal(
                        leader.ask(new RosterRequest.AddHosts(List.of(new Host("h", "north", "a", 0, false)), false))))
                .contains("also runs hosts");
        assertThat(leader.map()).isEqualTo(before);
    }

    @Test
    void aReplacementWaitsForASpareThatIsStillFindingTheRoster() {
        addSpare("spare", "north", "d");
        leader.down("spare");
        LoneLeader.Wire wire = new LoneLeader.Wire(new Identity(Identity.Role.ADMIN, "admin"), new ArrayList<>());

        leader.roster.call(wire, 1, wire.peer(), leader.order(new RosterRequest.RemoveServer("server-0", "spare")));
        leader.pass(5);
        leader.up("spare");
        leader.pass(1);

        assertThat(wire.sent()).containsExactly(CallFrame.Return.of(1, DONE));
    }

    @Test
    void aSuitableSpareReplacesAServerThatStaysDown() {
        addSpare("wrongRegion", "east", "e");
        addSpare("spare", "south", "d");
        leader.down("server-0");
        leader.pass(100);
        assertThat(leader.map().retiring()).containsExactly("server-0");
        assertThat(leader.map().groups()).allMatch(group -> group.members().contains("spare"));
    }

    @Test
    void aSpareWithAFullDiskGetsNoGroupUntilItsDiskWorks() {
        leader.fullDisks.add("spare");
        addSpare("spare", "north", "d");
        giveShare("spare", "north", "d");
        leader.pass(10);
        leader.down("server-0");
        leader.pass(100);

        assertThat(groupsOn("spare")).isEmpty();
        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-0", "spare"))))
                .contains("cannot write to its disk");
        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-0", ""))))
                .contains("no other running server with a working disk");

        leader.fullDisks.clear();
        leader.pass(3);
        assertThat(leader.map().groups()).allMatch(group -> group.members().contains("spare"));
    }

    @Test
    void noGroupIsCrowdedWhileTheDeadServersRegionHasAnotherThatRuns() {
        addSpare("wrongRegion", "east", "e");
        addSpare("besideHosts", "north", "x");
        leader.down("server-0");
        leader.pass(100);

        assertThat(groupsOn("wrongRegion")).isEmpty();
        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-0", "wrongRegion"))))
                .contains("in region east");
    }

    @Test
    void aLostRegionExcusesOnlyTheMovesThatReplaceItsServers() {
        addSpare("spare", "west", "e");
        leader.down("server-0");
        leader.pass(5);

        assertThat(refusal(leader.ask(new RosterRequest.RemoveServer("server-1", "spare"))))
                .contains("in region west");
        assertThat(leader.ask(new RosterRequest.RemoveServer("server-0", "spare")))
                .isEqualTo(DONE);
    }

    @Test
    void refusesASizeThatTheServersCannotHoldOrThatOneRegionWouldStall() {
        addSpare("n", "north", "d");
        addSpare("e", "east", "e");
        ClusterMap before = leader.map();

        assertThat(refusal(leader.ask(new RosterRequest.SetGroupSize(4)))).contains("one of 3 regions");
        assertThat(refusal(leader.ask(new RosterRequest.SetGroupSize(6)))).contains("only 5 running servers");
        assertThat(refusal(leader.ask(new RosterRequest.SetGroupSize(2)))).contains("3 to 6");
        assertThat(leader.map()).isEqualTo(before);

        addSpare("e2", "east", "f");
        assertThat(refusal(leader.ask(new RosterRequest.SetGroupSize(6)))).contains("in region east");
    }

    @Test
    void groupsChangeSizeAFewAtATime() {
        addSpare("s", "south", "d");
        assertThat(leader.ask(new RosterRequest.SetGroupSize(4))).isEqualTo(DONE);
        leader.pass(30);
        assertThat(groupsOn("s")).hasSize(4).allMatch(Group::moving);

        finishMoves();
        assertThat(groupsOn("s")).hasSameSizeAs(allGroups()).noneMatch(Group::moving);
    }

    @Test
    void nothingIsReplacedEarlyOrWhileAnotherMemberIsDown() {
        addSpare("spare", "north", "d");
        leader.down("server-0");
        leader.pass(55);
        assertThat(leader.map().retiring()).isEmpty();

        leader.down("server-1");
        leader.pass(100);
        assertThat(leader.map().retiring()).isEmpty();
    }

    /** Lets each move finish, and checks that no two overlap. */
    private void finishMoves() {
        for (int second = 0; second < 30; second++) {
            leader.pass(1);
            assertThat(leader.map().groups().stream().flatMap(group -> group.leaving().stream()))
                    .hasSizeLessThan(2);
            leader.beat("server-1", allGroups(), leader.version());
        }
    }

    private List<Group> groupsOn(String server) {
        return leader.map().groups().stream()
                .filter(group -> group.runsOn(server))
                .toList();
    }

    @Test
    void anAddedServerTakesItsShareFromWhereThatIsSafeAndASpareTakesNone() {
        addSpare("spare", "east", "e");
        addSpare("added", "north", "d");
        addSpare("besideHosts", "north", "x");
        giveShare("added", "north", "d");
        giveShare("besideHosts", "north", "x");
        Iterator<byte[]> chunks = leader.roster.snapshot(1);
        leader.roster.clear();
        chunks.forEachRemaining(leader.roster::restore);

        finishMoves();

        assertThat(groupsOn("server-1")).hasSize(7);
        assertThat(groupsOn("server-2")).hasSize(7);
        assertThat(groupsOn("spare")).isEmpty();
        assertThat(groupsOn("besideHosts")).noneMatch(group -> group.kind() == ClusterMap.Kind.DEPOT);
        assertThat(Stream.of("server-0", "added", "besideHosts"))
                .allSatisfy(server -> assertThat(groupsOn(server)).hasSizeBetween(2, 3));
        assertThat(groupsOn("added"))
                .anyMatch(group -> group.members().getFirst().equals("added"));
    }

    @Test
    void aShareWaitsWhileAnyMemberIsDown() {
        addSpare("added", "north", "d");
        leader.down("server-2");
        giveShare("added", "north", "d");
        finishMoves();
        assertThat(groupsOn("added")).isEmpty();

        leader.up("server-2");
        finishMoves();
        assertThat(groupsOn("added")).hasSize(3);
    }

    @Test
    void foundersThatGaveAGroupAwayDoNotAllReturnAtOnce() {
        Group away = new Group(1, ClusterMap.Kind.HOME, List.of("server-0", "server-1", "server-2"))
                .movingTo(List.of("n", "e", "w"))
                .settled();
        addSpare("n", "north", "n");
        addSpare("e", "east", "e");
        addSpare("w", "west", "w");
        leader.roster.apply(new RosterRecord.Edited(List.of(), List.of(away), List.of(), List.of(), List.of()), 0);

        assertThat(leader.ask(new RosterRequest.RemoveServer("n", "server-0"))).isEqualTo(DONE);
        assertThat(leader.ask(new RosterRequest.RemoveServer("e", "server-1"))).isEqualTo(DONE);
        Request last = new RosterRequest.RemoveServer("w", "server-2");
        assertThat(refusal(leader.ask(last))).contains("still moving");

        leader.beat("server-1", allGroups(), leader.version());
        assertThat(leader.ask(last)).isEqualTo(DONE);
    }

    @Test
    void neighboursThatJoinAreStripedEvenOverUnevenDistricts() {
        leader.ask(new RosterRequest.AddHosts(List.of(new Host("alone", "east", "y", 0, false)), true));

        List<String> names = List.of("n0", "n1", "n2", "n3");
        names.forEach(
                name -> leader.ask(new RosterRequest.AddHosts(List.of(new Host(name, "east", "y", 0, false)), false)));

        Topology topology = new Topology(leader.map());
        int first = topology.host("host-2").depot();
        int second = topology.host("alone").depot();
        assertThat(names.stream().map(name -> topology.host(name).depot()))
                .containsExactly(first, second, first, second);
    }

    @Test
    void hostsJoinADistrictOfTheirRegionOrANewOne() {
        Request add = new RosterRequest.AddHosts(
                List.of(new Host("h1", "east", "y", 0, false), new Host("h2", "west", "z", 0, false)), false);
        int depots = new Topology(leader.map()).depots().size();

        assertThat(leader.ask(add)).isEqualTo(DONE);
        assertThat(leader.ask(add)).as("a repeat").isEqualTo(DONE);

        Topology topology = new Topology(leader.map());
        assertThat(topology.depots()).hasSize(depots + 1);
        assertThat(topology.host("h1").depot())
                .isEqualTo(topology.host("host-2").depot());
        assertThat(topology.members(topology.host("h2").depot())).startsWith("server-2");
    }

    @Test
    void hostsThatStopTogetherShareAChangeOfTheMapAndLeaveOneInService() {
        leader.ask(new RosterRequest.AddHosts(
                IntStream.range(0, 4_000)
                        .mapToObj(i -> new Host("sub-" + i, "north", "sub-" + i, 0, false))
                        .toList(),
                false));
        long before = leader.version();

        List<Answer> answers = leader.stopTogether(
                leader.map().hosts().stream().map(Host::name).toList());

        assertThat(leader.version() - before).isEqualTo(2);
        assertThat(answers.subList(0, 4_003)).containsOnly(DONE);
        assertThat(refusal(answers.getLast())).contains("every other host is draining");
        assertThat(new Topology(leader.map()).hostsInService()).isEqualTo(1);
    }

    @Test
    void aRestartEndsAHostsOwnDrainButNotAnOperators() {
        leader.relay("host-0", new SupervisorRequest.Stopping(true));
        leader.relay("host-1", new SupervisorRequest.Stopping(true));
        leader.ask(new RosterRequest.Drain(List.of("host-1", "host-2"), true));
        leader.relay("host-2", new SupervisorRequest.Stopping(true));
        assertThat(draining("host-0")).isTrue();
        assertThat(refusal(leader.ask(new RosterRequest.Drain(List.of("host-3"), true))))
                .contains("nowhere to go");

        Stream.of("host-0", "host-1", "host-2")
                .forEach(host -> leader.relay(host, new SupervisorRequest.Stopping(false)));

        assertThat(leader.map().hosts()).extracting(Host::draining).containsExactly(false, true, true, false);
    }

    @Test
    void aHostThatTogglesItsOwnDrainErasesNobodyElsesAuditEntries() {
        leader.ask(new RosterRequest.Note("issue", "ops", ""));
        leader.relay("host-1", new SupervisorRequest.Stopping(true));
        for (int i = 0; i < 1_100; i++) {
            assertThat(leader.relay("host-0", new SupervisorRequest.Stopping(true)))
                    .isInstanceOf(ServerAnswer.Done.class);
            leader.relay("host-0", new SupervisorRequest.Stopping(false));
            leader.pass(7);
        }

        assertThat(((ServerAnswer.Audit) leader.ask(new ServerRequest.GetAudit())).entries())
                .extracting(entry -> entry.action() + " " + entry.subject())
                .containsExactly("issue ops", "drain host-1", "drain host-0", "undo drain host-0");
    }

    @Test
    void aHostChangesTheMapOnlySoOften() {
        long before = leader.version();
        for (int i = 0; i < 100; i++) {
            leader.relay("host-0", new SupervisorRequest.Stopping(true));
            leader.relay("host-0", new SupervisorRequest.Stopping(false));
        }

        assertThat(leader.version() - before).isEqualTo(20);
        assertThat(refusal(leader.relay("host-0", new SupervisorRequest.Stopping(true))))
                .contains("10 times in a minute");
        assertThat(draining("host-0")).isFalse();
        leader.relay("host-1", new SupervisorRequest.Stopping(true));
        assertThat(draining("host-1")).isTrue();
    }

    @Test
    void aHostsLimitOfDrainsHoldsForEveryMinute() {
        leader.relay("host-1", new SupervisorRequest.Stopping(true));
        leader.pass(58);
        long before = leader.version();
        for (int second = 0; second < 30; second++) {
            for (int i = 0; i < 10; i++) {
                leader.relay("host-0", new SupervisorRequest.Stopping(true));
                leader.relay("host-0", new SupervisorRequest.Stopping(false));
            }
            leader.pass(1);
        }
        assertThat(leader.version() - before).isEqualTo(20);

        leader.pass(31);
        leader.relay("host-0", new SupervisorRequest.Stopping(true));
        assertThat(draining("host-0")).isTrue();
    }

    @Test
    void aTokenWorksOnceAndExpires() {
        leader.ask(new RosterRequest.PutToken("join-1", "host-0", new byte[] {7}, 10));
        leader.ask(new RosterRequest.PutToken("join-2", "host-1", new byte[] {8}, 10));

        assertThat(((RosterAnswer.Joined) leader.relay("join-1", new SupervisorRequest.Redeem(5))).sealed())
                .containsExactly(7);
        assertThat(leader.relay("join-1", new SupervisorRequest.Redeem(5)))
                .as("a repeat")
                .isInstanceOf(RosterAnswer.Joined.class);
        assertThat(refusal(leader.relay("join-1", new SupervisorRequest.Redeem(6))))
                .contains("has been used");
        leader.pass(11);
        assertThat(refusal(leader.relay("join-2", new SupervisorRequest.Redeem(5))))
                .contains("expired");
    }

    @Test
    void aRestoreEndsEarlierTokensButNotLaterOnes() {
        leader.ask(new RosterRequest.PutToken("join-1", "host-0", new byte[] {7}, 10));
        leader.roster.apply(new RosterRecord.Resumed(1), 0);
        leader.ask(new RosterRequest.PutToken("join-2", "host-1", new byte[] {8}, 10));
        Iterator<byte[]> chunks = leader.roster.snapshot(1);
        leader.roster.clear();
        chunks.forEachRemaining(leader.roster::restore);

        assertThat(leader.relay("join-1", new SupervisorRequest.Redeem(5))).isNotInstanceOf(RosterAnswer.Joined.class);
        assertThat(leader.relay("join-2", new SupervisorRequest.Redeem(5))).isInstanceOf(RosterAnswer.Joined.class);
    }

    private Answer deploy(int number, int piecesToSend) throws NoSuchAlgorithmException {
        byte[] jar = jar(number);
        String sha256 =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(jar));
        for (int i = 0; i < piecesToSend; i++) {
            int from = i * Bundle.PIECE_BYTES;
            Answer put = leader.ask(new RosterRequest.PutPiece(
                    sha256,
                    jar.length,
                    i,
                    Arrays.copyOfRange(jar, from, Math.min(jar.length, from + Bundle.PIECE_BYTES))));
            if (put instanceof ServerAnswer.Refused) {
                return put;
            }
        }
        return leader.ask(new RosterRequest.Deploy(sha256, jar.length, "app.jar", List.of("Type" + number), true));
    }

    private static byte[] jar(int number) {
        byte[] jar = new byte[Bundle.PIECE_BYTES + 10];
        new SplittableRandom(number).nextBytes(jar);
        return jar;
    }

    @Test
    void oldVersionsAndAbandonedUploadsMakeRoomForAJar() throws NoSuchAlgorithmException {
        leader.budgetBytes = 10L * Bundle.PIECE_BYTES;
        deploy(99, 1);

        for (int number = 1; number <= 6; number++) {
            assertThat(deploy(number, 2)).isInstanceOf(RosterAnswer.Bundles.class);
            assertThat(leader.headroom().spare()).isPositive();
        }

        assertThat(((RosterAnswer.Bundles) leader.ask(new RosterRequest.ListBundles())).bundles())
                .extracting(Bundle::version)
                .containsExactly(4L, 5L, 6L);
    }

    @Test
    void aJarThatDoesNotFitIsRefusedAtItsFirstPieceAndDropsNothing() throws NoSuchAlgorithmException {
        for (int number = 1; number <= 3; number++) {
            deploy(number, 2);
        }
        leader.budgetBytes = 8L * Bundle.PIECE_BYTES / 2;
        long held = leader.roster.footprint();

        assertThat(refusal(deploy(4, 1))).contains("larger heap");
        assertThat(leader.roster.footprint()).isEqualTo(held);
    }

    @Test
    void aSmallJarGetsInThoughAgentsHaveFilledTheMemory() throws NoSuchAlgorithmException {
        leader.agentsBytes = leader.budgetBytes;

        assertThat(deploy(1, 2)).isInstanceOf(RosterAnswer.Bundles.class);
    }

    @Test
    void bundlesAreCheckedVersionedAndRolledBack() throws NoSuchAlgorithmException {
        assertThat(refusal(deploy(1, 1))).contains("do not make up");
        for (int number = 1; number <= 7; number++) {
            deploy(number, 2);
        }
        assertThat(leader.map().agentTypes()).containsExactly("BuiltIn", "Type7");

        RosterAnswer.Bundles back = (RosterAnswer.Bundles) leader.ask(new RosterRequest.Activate(3));

        assertThat(back.bundles()).extracting(Bundle::version).containsExactly(3L, 4L, 5L, 6L, 7L);
        assertThat(List.of(back.active(), back.previous())).containsExactly(3L, 7L);
        assertThat(leader.map().agentTypes()).containsExactly("BuiltIn", "Type3");
        assertThat(refusal(leader.ask(new RosterRequest.Activate(2)))).contains("not among the stored");
    }

    @Test
    void aSnapshotRestoresEverything() throws NoSuchAlgorithmException {
        deploy(1, 2);
        deploy(2, 1);
        leader.ask(new RosterRequest.PutToken("join-1", "host-0", new byte[] {7}, 10));
        leader.relay("host-0", new SupervisorRequest.Stopping(true));
        ClusterMap map = leader.map();
        Answer audit = leader.ask(new ServerRequest.GetAudit());

        Iterator<byte[]> chunks = leader.roster.snapshot(1);
        leader.roster.clear();
        chunks.forEachRemaining(leader.roster::restore);

        assertThat(leader.map()).isEqualTo(map);
        assertThat(leader.ask(new ServerRequest.GetAudit())).isEqualTo(audit);
        assertThat(((RosterAnswer.Piece) leader.relay("host-1", new SupervisorRequest.FetchPiece(1, 0))).bytes())
                .isEqualTo(Arrays.copyOf(jar(1), Bundle.PIECE_BYTES));
        assertThat(leader.relay("join-1", new SupervisorRequest.Redeem(5))).isInstanceOf(RosterAnswer.Joined.class);
        leader.relay("host-0", new SupervisorRequest.Stopping(false));
        assertThat(draining("host-0")).isFalse();
    }

    @Test
    void aBurstOfChangesCostsEachStewardOneMap() {
        for (int i = 0; i < 100; i++) {
            leader.ask(new RosterRequest.Drain(List.of("host-0"), i % 2 == 0));
        }
        leader.pass(30);

        assertThat(leader.mapsSentTo("server-1")).isEqualTo(1);
    }
}
