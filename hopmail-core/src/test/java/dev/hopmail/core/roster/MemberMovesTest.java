package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where members may move, when their moves end, and what the roster remembers of them. */
class MemberMovesTest {
    private static final long MIB = 1 << 20;
    private static final Answer DONE = new ServerAnswer.Done();

    private final LoneLeader leader = new LoneLeader(Planner.across(
            "grid",
            IntStream.range(0, 4)
                    .mapToObj(i -> new Machine("m" + i, "m" + i, "north", i < 3 ? 0 : 6, i < 3 ? 1 : 0))
                    .toList(),
            7400,
            new Layout(2, 3, 1, 0, 0),
            List.of()));

    private List<Integer> groups() {
        return leader.map().groups().stream().map(Group::id).toList();
    }

    private void addSpare(String name, long budgetMib) {
        leader.memories.put(name, new RosterFrame.Memory(budgetMib * MIB, Map.of()));
        leader.ask(new RosterRequest.AddServer(new Server(name, name + ":7400", "north", name)));
        leader.up(name);
        leader.pass(4);
    }

    private void eachGroupHolds(long mib, long budgetMib) {
        Map<Integer, Long> held = groups().stream().collect(Collectors.toMap(id -> id, _ -> mib * MIB));
        leader.map()
                .servers()
                .forEach(server -> leader.memories.put(server.name(), new RosterFrame.Memory(budgetMib * MIB, held)));
    }

    private void settle() {
        leader.beat("server-0", groups(), leader.version());
    }

    private void lag(String weak, int seconds) {
        for (int second = 0; second < seconds; second++) {
            ClusterMap map = leader.map();
            map.groups().stream().filter(group -> group.runsOn(weak)).forEach(group -> leader.lags(weak, group.id()));
            settle();
            leader.pass(1);
        }
    }

    private long groupsOn(String server) {
        return leader.map().groups().stream()
                .filter(group -> group.runsOn(server))
                .count();
    }

    @Test
    void aServerIsNotReplacedByOneThatCannotHoldAllItsGroups() {
        eachGroupHolds(100, 1_000);
        addSpare("small", 100L * groups().size() - 1);
        long version = leader.version();

        assertThat(leader.ask(new RosterRequest.RemoveServer("server-1", "small")))
                .isInstanceOfSatisfying(
                        ServerAnswer.Refused.class,
                        refusal -> assertThat(refusal.detail()).contains("small has no memory for"));
        assertThat(leader.version()).isEqualTo(version);

        addSpare("large", 1_000);
        assertThat(leader.ask(new RosterRequest.RemoveServer("server-1", ""))).isEqualTo(DONE);
        assertThat(groupsOn("small")).isLessThan(groups().size());
    }

    @Test
    void norByOneThatLacksTheDiskForTheirBacklog() {
        var backlog = new RosterFrame.Backlog(9_000 * MIB, Map.of(groups().getLast(), 5_000 * MIB));
        leader.map()
                .servers()
                .forEach(server ->
                        leader.memories.put(server.name(), new RosterFrame.Memory(1_000 * MIB, Map.of(), backlog)));
        addSpare("small", 1_000);
        leader.memories.put(
                "small", new RosterFrame.Memory(1_000 * MIB, Map.of(), new RosterFrame.Backlog(4_000 * MIB, Map.of())));
        leader.pass(1);

        assertThat(leader.ask(new RosterRequest.RemoveServer("server-1", "small")))
                .isInstanceOfSatisfying(
                        ServerAnswer.Refused.class,
                        refusal -> assertThat(refusal.detail()).contains("small has no disk for"));
        lag("server-1", 30);
        assertThat(leader.map().groups().getLast().runsOn("small")).isFalse();
        assertThat(groupsOn("small")).isPositive();
    }

    @Test
    void aDeadServerOfAFullClusterCanBeReplacedByItsEqual() {
        eachGroupHolds(100, 99L * groups().size());
        addSpare("equal", 99L * groups().size());
        leader.down("server-1");

        assertThat(leader.ask(new RosterRequest.RemoveServer("server-1", "equal")))
                .isEqualTo(DONE);
    }

    @Test
    void thePlannerLeavesNoServerShortOfMemory() {
        eachGroupHolds(100, 1_000);
        addSpare("small", 300);

        lag("server-1", 30);

        assertThat(groupsOn("small")).isEqualTo(2);
    }

    /** Gives the groups that are on their way there. */
    private long moveWeakMembersTo(String spare) {
        addSpare(spare, 1_000);
        for (int second = 0; second < 30 && groupsOn(spare) == 0; second++) {
            groups().forEach(group -> leader.lags("server-1", group));
            leader.pass(1);
        }
        assertThat(groupsOn(spare)).isPositive();
        return groupsOn(spare);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMoveIsCalledOffIfItsNewcomerStaysDeadOrWithoutItsDisk(boolean dies) {
        long moving = moveWeakMembersTo("spare");
        if (dies) {
            leader.down("spare");
        } else {
            leader.fullDisks.add("spare");
        }

        leader.pass(20);
        assertThat(leader.map().groups())
                .filteredOn(group -> group.joining().contains("spare"))
                .hasSize((int) moving);
        leader.pass(20);
        assertThat(leader.map().groups()).allMatch(group -> group.members().contains("server-1"));
        settle();
        assertThat(groupsOn("spare")).isZero();
    }

    @Test
    void noGroupGoesBackToAServerThatIsBeingRemoved() {
        addSpare("spare", 1_000);
        leader.ask(new RosterRequest.RemoveServer("server-1", "spare"));
        leader.down("spare");

        leader.pass(60);

        assertThat(leader.map().groups()).noneMatch(group -> group.members().contains("server-1"));
    }

    @Test
    void aMoveEndsThoughTheMapHasChangedSinceItsReport() {
        addSpare("spare", 1_000);
        leader.ask(new RosterRequest.RemoveServer("server-1", "spare"));
        long reported = leader.version();
        addSpare("another", 1_000);

        leader.beat("server-0", groups(), reported);

        assertThat(leader.map().revokedServers()).containsExactly("server-1");
    }

    @Test
    void aMoveEndsOnceABackupHasItsCopyOrTheOldServerIsDown() {
        addSpare("spare", 1_000);
        leader.ask(new RosterRequest.RemoveServer("server-1", "spare"));
        leader.backedUp.put("server-1", List.of(groups().getLast()));
        leader.pass(1);
        settle();
        assertThat(groupsOn("server-1")).isOne();

        leader.down("server-1");
        leader.pass(4);
        settle();
        assertThat(leader.map().revokedServers()).containsExactly("server-1");
    }

    @Test
    void aServerThatHasLostItsDepotsIsStillForDepots() {
        addSpare("first", 1_000);
        assertThat(new Topology(leader.map()).isSpare("first")).isTrue();
        lag("server-1", 30);
        addSpare("second", 1_000);
        lag("first", 30);

        Topology topology = new Topology(leader.map());
        assertThat(List.of("server-1", "first"))
                .allMatch(name -> groupsOn(name) == 0 && topology.isForDepots(name) && !topology.isSpare(name));
        assertThat(topology.serversWithDepots()).isEqualTo(5);
    }

    @Test
    void aClockThatWasAYearAheadBarsNoServerForThatYear() {
        addSpare("spare", 1_000);
        leader.clockAheadMicros = TimeUnit.DAYS.toMicros(365);
        lag("server-1", 30);
        leader.clockAheadMicros = 0;
        leader.pass(10);

        lag("server-2", 30);

        assertThat(groupsOn("server-1")).isEqualTo(groups().size());
    }

    @Test
    void thePlannersEntriesPushNoOperatorsOutOfTheAuditTrail() {
        addSpare("spare", 1_000);
        for (int i = 1; i < 2_000; i++) {
            leader.ask(new RosterRequest.Note("note", "", ""));
        }

        lag("server-1", 30);

        assertThat(((ServerAnswer.Audit) leader.ask(new ServerRequest.GetAudit())).entries())
                .extracting(AuditEntry::action)
                .contains("add server", "move weak member");
        assertThat(((ServerAnswer.AuditRun) leader.ask(new ServerRequest.ReadAudit(0, 2_000))).entries())
                .as("the feed")
                .extracting(AuditEntry::action)
                .contains("move weak member");
    }

    @Test
    void aBugInThePlannerRaisesAnAlertAndEndsNothing() {
        List<RuntimeException> bugs = new ArrayList<>();
        leader.bugs = bugs;
        leader.pass(4);
        Group sound = leader.map().groups().getLast();

        replace(new Group(sound.id(), sound.kind(), List.of()));
        leader.pass(5);
        assertThat(bugs).hasSizeBetween(1, 2);
        assertThat(alerts()).contains("planner-failed");

        replace(sound);
        leader.pass(2);
        assertThat(alerts()).doesNotContain("planner-failed");
    }

    private void replace(Group group) {
        leader.roster.apply(new RosterRecord.Edited(List.of(), List.of(group), List.of(), List.of(), List.of()), 0);
    }

    private List<String> alerts() {
        return Objects.requireNonNull(leader.roster.rosterStatus()).alerts().stream()
                .map(DepotStatus.Alert::kind)
                .toList();
    }
}
