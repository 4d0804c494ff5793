package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.SiteRig.EAST;
import static dev.hopmail.sim.scenario.SiteRig.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.SiteRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.Link;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.SimSites;
import dev.hopmail.sim.fault.SiteLoss;
import dev.hopmail.sim.fault.SiteLoss.Kind;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwoSitesTest {
    private final SiteRig sites = new SiteRig();
    private final Rig rig = sites.rig;
    private final SimServer first = sites.servers(EAST).getFirst();
    private final SimServer second = sites.servers(EAST).getLast();

    @BeforeEach
    void createAgent() {
        rig.create("a", "host-5");
    }

    /** Has a message acknowledged that only the other of east's servers has, and then loses west. */
    private SiteLoss loseWestWhileOneLags(SimServer laggard) {
        Runnable mend = rig.isolate(laggard.machine());
        rig.send("a", "on one survivor");
        SiteLoss loss = sites.lose(WEST, Kind.POWER_CUT);
        mend.run();
        return loss;
    }

    private boolean anyGroupServes() {
        return rig.cluster.founding().map().groups().stream()
                .anyMatch(group -> rig.cluster.leader(group.id()).isPresent());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void mailThatOnlyOneSurvivorHasIsKept(int laggard) {
        loseWestWhileOneLags(sites.servers(EAST).get(laggard));

        sites.failOverTo(EAST);
        rig.send("a", "after");

        assertThat(rig.awaitDiary("a", 2)).containsExactly("on one survivor", "after");
    }

    @Test
    void itIsRefusedWithoutTheSurvivorThatHasTheMail() {
        loseWestWhileOneLags(first);
        second.machine().kill();

        assertThatThrownBy(() -> sites.failOverTo(EAST)).hasMessageContaining("server-3 does not answer");

        // A restart of the process alone proves its disk, with only its neighbour to ask.
        rig.cluster.restart(second.machine());
        sites.failOverTo(EAST);
        assertThat(rig.awaitDiary("a", 1)).containsExactly("on one survivor");
    }

    @Test
    void itIsRefusedIfASurvivorMayBeOnAnOldDiskAndTheGroupsRefuseItToo() {
        Folder old = second.folder().copy();
        SiteLoss loss = loseWestWhileOneLags(first);
        second.machine().cutPower();
        second.swapFolder(old);
        rig.cluster.restart(second.machine());

        assertThatThrownBy(() -> sites.failOverTo(EAST))
                .hasMessageContaining("server-3 has restarted")
                // The CLI shows a line break in an error as an escape.
                .hasMessageNotContaining("\n");
        order(first, new Failover(1, 1, EAST, 0, "", "", false));
        rig.runSeconds(5);
        assertThat(anyGroupServes()).isFalse();

        loss.end();
        sites.rejoin();
        assertThat(rig.awaitDiary("a", 1)).containsExactly("on one survivor");
    }

    private void order(SimServer server, Failover failover) {
        ClusterMap.Server at = rig.cluster.founding().server(server.machine().name());
        rig.await(rig.client.callServer(at, Link.SUPERVISOR, new SiteRequest.Order(failover)));
    }

    @Test
    void itIsRefusedIfASurvivorsDiskIsEmpty() {
        loseWestWhileOneLags(first);
        second.machine().kill();
        second.swapFolder(second.folder().empty());
        rig.cluster.restart(second.machine());

        assertThatThrownBy(() -> sites.failOverTo(EAST))
                .hasMessageContaining("server-3 may lack acknowledged mail, since its log is empty");
    }

    @Test
    void itIsRefusedWhileTheOperatorOrASurvivorHearsTheOtherSite() {
        assertThatThrownBy(() -> sites.failOverTo(EAST)).hasMessageContaining("region-1 is not off");

        rig.network.partition(List.of(sites.atEast.machine()), sites.machines(WEST), true);
        assertThatThrownBy(() -> sites.failOverTo(EAST)).hasMessageContaining("region-1 is not off");
        assertThat(first.folder().failovers().failovers()).isEmpty();
    }

    @Test
    void aReturningSiteStaysFencedEvenBesideASurvivorOnItsOldDisk() {
        Folder old = first.folder().copy();
        SiteLoss loss = sites.lose(WEST, Kind.CUT_OFF);
        sites.failOverTo(EAST);
        rig.send("a", "at one site");
        List<SimServer> east = sites.servers(EAST);
        east.forEach(server -> server.machine().cutPower());
        rig.cluster.hosts().forEach(host -> host.machine().kill());
        rig.cluster.clientMachines().forEach(client -> rig.isolate(client));
        first.swapFolder(old);
        loss.end();
        rig.cluster.restart(first.machine());

        // Three of the four now know nothing of the failover.
        rig.runSeconds(10);
        assertThat(anyGroupServes()).isFalse();

        rig.cluster.restart(second.machine());
        rig.cluster.hosts().forEach(host -> rig.cluster.restart(host.machine()));
        assertThat(rig.await(rig.newClient().read("a")).get(Rig.COUNT)).contains(1);
    }

    @Test
    void oneSiteOutlastsAnEmptiedDiskAndAPowerCut() {
        sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        rig.send("a", "one");
        first.machine().kill();
        first.swapFolder(first.folder().empty());
        rig.cluster.restart(first.machine());
        rig.send("a", "two");
        rig.runSeconds(3);
        sites.servers(EAST).forEach(sites::reboot);
        rig.send("a", "three");

        assertThat(rig.awaitDiary("a", 3)).containsExactly("one", "two", "three");
    }

    @Test
    void oneSiteCorrectsAHostsClockAndKeepsItsLeaders() {
        sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        rig.machine("host-6").kill();
        rig.machine("host-6").skewClock(60_000_000);
        rig.cluster.restart(rig.machine("host-6"));
        rig.runSeconds(5);
        List<Long> terms = terms();

        rig.create("b", "host-6");
        rig.send("b", "hello");
        rig.runSeconds(30);

        assertThat(rig.diary("b")).containsExactly("hello");
        assertThat(rig.hostOf("b")).isEqualTo("host-6");
        assertThat(terms()).isEqualTo(terms);
    }

    private List<Long> terms() {
        return first.members().values().stream()
                .map(running -> running.member().term())
                .toList();
    }

    @Test
    void aSiteThatHasNotCaughtUpIsNotFailedOverTo() {
        SiteLoss loss = sites.lose(WEST, Kind.CUT_OFF);
        sites.failOverTo(EAST);
        rig.send("a", "at one site");
        loss.end();
        rig.runSeconds(4);
        SiteLoss brief = sites.lose(EAST, Kind.CUT_OFF);
        assertThatThrownBy(() -> sites.failOverTo(WEST)).hasMessageContaining("region-1 has been fenced");
        brief.end();

        rig.network.tap(
                (_, to, frame, _) -> !(frame instanceof LogFrame && to.region().equals(WEST)));
        Failover failover = first.folder().failovers().latest();
        order(first, failover.asRejoined());
        rig.runSeconds(4);
        sites.lose(EAST, Kind.POWER_CUT);

        assertThatThrownBy(() -> sites.failOverTo(WEST)).hasMessageContaining("two members that had caught up");
    }

    @Test
    void aLeaderThatSleptThroughItDoesNotPassItsLogOffAsCurrent() {
        int depot = rig.depotOf("host-3");
        assertThat(rig.leaderOf(depot).machine().region()).isEqualTo(WEST);
        sites.machines(WEST).forEach(server -> server.process().pause(8 * World.SECOND));
        rig.network.tap((from, to, frame, _) ->
                !(frame instanceof LogFrame) || from.region().equals(to.region()));
        sites.failOverTo(EAST);

        order(first, first.folder().failovers().latest().asRejoined());
        rig.runSeconds(8);

        for (SimServer stale : sites.servers(WEST)) {
            assertThat(stale.folder().failovers().lastRejoined()).isEqualTo(1);
            assertThat(stale.members().get(depot).member().siteReport().log().rejoined())
                    .isZero();
        }
    }

    @Test
    void theSitesTakeTurnsAndARejoinDelaysNoMail() {
        SiteLoss loss = sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        Failover once = first.folder().failovers().latest();
        assertThat(alerts()).containsExactly("one-site");
        loss.end();
        rig.runSeconds(5);
        assertThat(alerts()).containsExactly("one-site");
        rig.send("a", "0");

        List<Long> waits = new ArrayList<>();
        List<CompletableFuture<Receipt>> sent = new ArrayList<>();
        rig.world.repeat(50 * World.MILLI, () -> sent.size() < 100, () -> {
            long began = rig.world.now();
            sent.add(rig.sender
                    .send("a", String.valueOf(sent.size() + 1))
                    .whenComplete((_, _) -> waits.add(rig.world.now() - began)));
        });
        sites.rejoin();
        rig.until(() -> waits.size() == 100);
        assertThat(waits).allMatch(nanos -> nanos < 500 * World.MILLI);
        assertThat(alerts()).isEmpty();

        order(first, once);
        sites.lose(EAST, Kind.POWER_CUT);
        sites.failOverTo(WEST);
        assertThat(rig.awaitDiary("a", 101)).isEqualTo(Rig.numbered("", 101));
    }

    private List<String> alerts() {
        return rig.await(rig.client.status()).stream()
                .flatMap(member -> member.alerts().stream())
                .map(DepotStatus.Alert::kind)
                .distinct()
                .toList();
    }

    @Test
    void aSiteThatWasDestroyedRejoinsWithEmptyDisks() {
        SiteLoss loss = sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        rig.send("a", "at one site");
        sites.servers(WEST).forEach(server -> server.swapFolder(server.folder().empty()));
        loss.end();

        sites.rejoin();
        sites.lose(EAST, Kind.POWER_CUT);
        sites.failOverTo(WEST);

        assertThat(rig.awaitDiary("a", 1)).containsExactly("at one site");
    }

    @Test
    void serversAreReplacedWithinTheirSiteWhileItIsAlone() {
        sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        boolean[] replaced = {false};

        rig.cluster.administrator().replace(second, () -> replaced[0] = true);
        rig.until(() -> replaced[0]);
        rig.send("a", "after");

        assertThat(rig.awaitDiary("a", 1)).containsExactly("after");
    }

    @Test
    void aFailoverWhoseCommandIsKilledIsInTheAuditTrailOnce() {
        sites.lose(WEST, Kind.POWER_CUT);
        SimSites operator = new SimSites(rig.cluster, EAST);
        rig.cluster.network().onHandled((_, _, frame) -> {
            if (frame instanceof CallFrame.Call call && call.request() instanceof SiteRequest.Order) {
                operator.machine().kill();
            }
        });
        assertThatThrownBy(() -> operator.failOver(EAST, false, 30 * World.SECOND))
                .hasMessageContaining("killed");
        rig.runSeconds(15);
        assertThat(rig.await(rig.client.audit())).map(AuditEntry::action).containsOnlyOnce("fail over");

        sites.failOverTo(EAST);

        assertThat(rig.await(rig.client.audit())).map(AuditEntry::action).containsOnlyOnce("fail over");
    }
}
