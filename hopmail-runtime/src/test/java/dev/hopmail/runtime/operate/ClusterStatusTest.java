package dev.hopmail.runtime.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.BacklogStatus;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.cluster.Admissions;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterStatusTest {
    private static final List<String> SERVERS = List.of("a", "b", "c");
    private static final ClusterMap MAP = new ClusterMap(
            "grid",
            2,
            SERVERS.stream()
                    .map(name -> new ClusterMap.Server(name, name + ":7400", "north", name))
                    .toList(),
            List.of(new ClusterMap.Group(1, ClusterMap.Kind.DEPOT, SERVERS)),
            List.of(new ClusterMap.Host("host", "north", "edge", 1, true)),
            List.of(),
            0);

    private static MemberStatus leader(boolean knowsOfDrain, String... unheard) {
        return leader(new DepotStatus.HostStatus("host", true, knowsOfDrain, 0, 0, 0, false, 0), List.of(), unheard);
    }

    private static MemberStatus leader(
            DepotStatus.HostStatus host, List<DepotStatus.HeldCommand> held, String... unheard) {
        return leader(host, held, List.of(), unheard);
    }

    private static MemberStatus leader(
            DepotStatus.HostStatus host,
            List<DepotStatus.HeldCommand> held,
            List<DepotStatus.Alert> alerts,
            String... unheard) {
        DepotStatus depot = new DepotStatus(
                List.of(host),
                0,
                0,
                BacklogStatus.none(0),
                0,
                0,
                0,
                0,
                0,
                List.of(),
                new byte[0],
                Map.of(),
                alerts,
                held);
        return new MemberStatus(1, "a", true, log(1, "a", "", unheard), Map.of(), 0, depot);
    }

    private static MemberStatus follower(String name, long term, String leader, String waitingFor) {
        return new MemberStatus(1, name, false, log(term, leader, waitingFor), Map.of(), 0, null);
    }

    private static MemberStatus follower(String name) {
        return follower(name, 1, "a", "");
    }

    private static LogStatus log(long term, String leader, String waitingFor, String... unheard) {
        return new LogStatus(
                term,
                leader,
                true,
                SERVERS,
                false,
                List.of(),
                1,
                9,
                9,
                0,
                waitingFor,
                "",
                List.of(unheard),
                List.of(),
                "",
                1);
    }

    private static MemberStatus knowingBehind(String name, String behind) {
        LogStatus log = new LogStatus(
                1, "a", true, SERVERS, false, List.of(), 1, 9, 9, 0, "", "", List.of(), List.of(behind), "", 1);
        return new MemberStatus(1, name, name.equals("a"), log, Map.of(), 0, null);
    }

    private static ClusterStatus status(MemberStatus... accounts) {
        return ClusterStatus.of(MAP, List.of(accounts), Set.of());
    }

    private static boolean safe(MemberStatus... accounts) {
        return status(accounts).drainProgress(List.of("host")).done();
    }

    private static void assertOut(ClusterStatus status, String why) {
        assertThat(status.healthy()).isFalse();
        assertThat(status.unwell()).hasSize(1);
        assertThat(status.alerts()).singleElement().satisfies(alert -> {
            assertThat(alert.kind()).isEqualTo("group-degraded");
            assertThat(alert.detail()).startsWith("c is out").contains(why);
        });
    }

    @Test
    void anAgentsRejectionsMakeOneAlert() {
        var alert = new DepotStatus.Alert("rejected", "crew", "it has rejected a message from a: no");
        var host = new DepotStatus.HostStatus("host", true, true, 0, 0, 0, false, 0);

        assertThat(status(leader(host, List.of(), List.of(alert, alert)), follower("b"), follower("c"))
                        .alerts())
                .singleElement()
                .satisfies(one -> assertThat(one.detail()).contains("2 messages"));
    }

    @ParameterizedTest
    @CsvSource({"false, false, false", "false, true, false", "true, true, false", "true, false, true"})
    void aHostThatMayStillSendACommandIsNotSafe(boolean up, boolean unknown, boolean safe) {
        MemberStatus leader = leader(
                new DepotStatus.HostStatus("host", up, true, 0, 0, 0, false, 0),
                List.of(new DepotStatus.HeldCommand("host", "crew", unknown)));

        assertThat(safe(leader, follower("b"), follower("c"))).isEqualTo(safe);
        assertThat(status(leader, follower("b"), follower("c")).alerts())
                .extracting(DepotStatus.Alert::kind)
                .isEqualTo(safe ? List.of() : List.of("drain-waits"));
    }

    @Test
    void aRunningHostIsNotSafeWhileAnotherDepotIsSilent() {
        ClusterMap twoDepots = new ClusterMap(
                "grid",
                2,
                MAP.servers(),
                List.of(MAP.groups().getFirst(), new ClusterMap.Group(2, ClusterMap.Kind.DEPOT, SERVERS)),
                MAP.hosts(),
                List.of(),
                0);

        ClusterStatus status =
                ClusterStatus.of(twoDepots, List.of(leader(true), follower("b"), follower("c")), Set.of());

        assertThat(status.drainProgress(List.of("host")).done()).isFalse();
        assertThat(status.alerts()).anyMatch(alert -> alert.kind().equals("drain-waits"));
    }

    @Test
    void membersThatFollowTheirLeaderAreHealthy() {
        assertThat(status(leader(true), follower("b"), follower("c")).healthy()).isTrue();
    }

    @Test
    void aLeaderWhoseCreationsWaitNamesTheDepots() {
        MemberStatus up = leader(true);
        MemberStatus waiting =
                new MemberStatus(1, "a", true, up.log(), Map.of(), 0, up.depot(), null, "", List.of(3, 4), List.of());
        ClusterStatus status = status(waiting, follower("b"), follower("c"));
        assertThat(status.healthy()).isFalse();
        assertThat(status.alerts()).singleElement().satisfies(alert -> {
            assertThat(alert.kind()).isEqualTo("creations-wait");
            assertThat(alert.detail()).contains("depot 3, depot 4");
        });
    }

    private static List<DepotStatus.Alert> alertsAfterARestore(String... laterEntries) {
        List<String> revoked = new ArrayList<>(Admissions.holding(5, "admin"));
        // As a restore by 0.6.0 held a silent server.
        revoked.add("hold:5:c");
        revoked.addAll(List.of(laterEntries));
        ClusterMap held = MAP.reseated(MAP.servers(), MAP.groups(), MAP.hosts(), revoked);
        return ClusterStatus.of(held, List.of(leader(true), follower("b")), Set.of())
                .alerts();
    }

    @Test
    void hostsAndServersThatARestoreHoldsAreNamedUntilTheyAreAdmittedOrRevoked() {
        Admissions hold = new Admissions(Admissions.holding(5, "admin"));
        assertThat(alertsAfterARestore()).singleElement().satisfies(alert -> {
            assertThat(alert.kind()).isEqualTo("not-admitted");
            assertThat(alert.detail()).contains("holds c, host.", "hopmail credentials admit");
        });
        assertThat(alertsAfterARestore(hold.admitting("c")))
                .extracting(DepotStatus.Alert::subject)
                .containsExactly("host");
        assertThat(alertsAfterARestore(hold.admitting("c"), "host:host")).isEmpty();
        assertThat(alertsAfterARestore(hold.admittingAll())).isEmpty();
    }

    @Test
    void aMemberWhoseDiskFailsIsOutAndSaysWhy() {
        assertOut(status(leader(true), follower("b"), follower("c", 1, "a", "its disk fails")), "its disk fails");
    }

    @Test
    void aGroupWithoutALeaderNamesEachFailedDiskFirst() {
        ClusterStatus status = status(
                follower("a", 1, "", "no answer from b, c"),
                follower("b", 1, "", "b has stopped until its disk works again: it is full"),
                follower("c", 1, "", "c has stopped until its disk works again: it is full"));

        assertThat(status.unwell().getFirst().waitingFor())
                .startsWith("b has stopped")
                .contains("c has stopped");
    }

    @Test
    void aMemberThatCatchesUpFromADiskIsBehindHoweverFewEntriesItLacks() {
        assertThat(List.of(
                        status(leader(true), follower("b"), knowingBehind("c", "c")),
                        status(knowingBehind("a", "c"), follower("b"), follower("c"))))
                .allSatisfy(status -> assertThat(status.unwell())
                        .map(ClusterStatus.Group::trouble)
                        .containsExactly("c is behind"));
    }

    @Test
    void aMemberThatHearsNoLeaderIsOut() {
        assertOut(status(leader(true), follower("b"), follower("c", 1, "", "")), "does not follow a");
    }

    @Test
    void aMemberThatItsLeaderDoesNotHearIsOut() {
        assertOut(status(leader(true, "c"), follower("b"), follower("c")), "a does not hear it");
    }

    @Test
    void aHostIsSafeToSwitchOffOnlyOnceItsDepotKnowsOfTheDrain() {
        assertThat(safe(leader(false), follower("b"), follower("c"))).isFalse();
        assertThat(safe(leader(true), follower("b"))).isTrue();
    }

    @Test
    void aLeaderThatMayBeDeposedCallsNoHostSafe() {
        assertThat(safe(leader(true))).isFalse();
        assertThat(safe(leader(true), follower("c", 2, "b", ""))).isFalse();
    }

    @Test
    void aHostThatTheMapLacksIsNotSafe() {
        assertThat(status(leader(true), follower("b"))
                        .drainProgress(List.of("newer"))
                        .done())
                .isFalse();
    }

    @Test
    void aHostIsNotSafeWhileEventsWaitInItsSpool() {
        MemberStatus leader = leader(new DepotStatus.HostStatus("host", true, true, 0, 0, 0, true, 0), List.of());

        assertThat(safe(leader, follower("b"), follower("c"))).isFalse();
        assertThat(status(leader, follower("b"), follower("c")).alerts())
                .singleElement()
                .matches(alert -> alert.detail().contains("spool"));
    }
}
