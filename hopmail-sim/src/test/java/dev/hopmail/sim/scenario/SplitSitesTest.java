package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.SiteRig.EAST;
import static dev.hopmail.sim.scenario.SiteRig.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hopmail.api.Effect;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.SiteRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.ServerLogs;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.fault.SiteLoss;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The line between two sites is cut, and an operator at each takes the other for dead. */
class SplitSitesTest {
    private final SiteRig sites = new SiteRig();
    private final Rig rig = sites.rig;

    /** Each site keeps the hosts of its region, and east has all the other machines. Gives what mends the line. */
    private Runnable split() {
        rig.on("start", (turn, _) -> turn.setTimer("work", Duration.ofMillis(200)));
        rig.on("timer work", (turn, _) -> {
            Rig.forgetLastLine(turn);
            turn.effect(Effect.shared("breaker", "breaker of " + turn.self(), "open"));
            turn.setTimer("work", Duration.ofMillis(200));
        });
        for (String host : List.of("host-1", "host-3")) {
            rig.create("at " + host, host);
            rig.send("at " + host, "start");
        }
        List<SimMachine> west =
                new ArrayList<>(List.of(rig.machine("host-3"), rig.machine("host-4"), sites.atWest.machine()));
        west.addAll(sites.machines(WEST));
        List<SimMachine> east = new ArrayList<>(rig.cluster.machines());
        east.removeAll(west);
        east.add(sites.atEast.machine());
        Runnable mend = rig.network.partition(east, west, true);
        sites.failOverTo(EAST);
        // West's first elections fail, so the two sites share no term in which a fork would show.
        long until = rig.world.now() + 6 * World.SECOND;
        rig.network.tap((_, to, frame, _) ->
                !(frame instanceof LogFrame.Vote && to.region().equals(WEST) && rig.world.now() < until));
        sites.failOverWithoutHostsTo(WEST);
        rig.runSeconds(3);
        int before = rig.breakerActions.size();
        rig.runSeconds(1);
        assertThat(rig.breakerActions.size()).isGreaterThan(before + 5);
        return mend;
    }

    private void assertEverythingStops() {
        rig.until(() -> rig.cluster.servers().stream()
                .allMatch(server -> SiteRig.knownTo(server.machine()).split()));
        rig.runSeconds(0.5);
        int commands = rig.breakerActions.size();
        rig.runSeconds(10);
        assertThat(rig.breakerActions).hasSize(commands);
    }

    @Test
    void whenTheLineIsMendedBothStopUntilASalvageKeepsOneSide() {
        for (ClusterMap.Group group : rig.cluster.founding().map().groups()) {
            rig.onDisksOf(group.id(), disk -> disk.snapshotEvery(64 << 20));
        }
        Runnable mend = split();
        rig.create("east", "host-1");
        rig.send("east", "only here");
        mend.run();
        assertEverythingStops();

        // They now forget how much had committed, since their snapshots say nothing of the failovers.
        rig.cluster.servers().forEach(sites::reboot);
        assertEverythingStops();
        assertThatThrownBy(() -> rig.await(rig.client.status())).hasMessageContaining("both sites have failed over");
        assertThatThrownBy(sites::rejoin).hasMessageContaining("both sites have failed over");

        SimRestore restore = new SimRestore(rig.cluster);
        ServerLogs logs = new ServerLogs(restore, restore.site());
        assertThatThrownBy(() -> logs.remains(null)).hasMessageContaining("--prefer");
        Backup.tellClients(rig.cluster, restore.run(logs.remains(null, "server-1", "server-3")));
        assertThat(rig.diary("east")).containsExactly("only here");

        rig.until(() -> rig.cluster.hosts().stream().allMatch(SimHost::ready));
        sites.lose(EAST, SiteLoss.Kind.POWER_CUT);
        sites.failOverTo(WEST);
        assertThat(rig.diary("east")).containsExactly("only here");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3, 4, 6})
    void onlyASiteWithMostOfTheHostsGoesOn(int hostsAtWest) {
        List<SimMachine> west = new ArrayList<>(sites.machines(WEST));
        west.add(sites.atWest.machine());
        rig.cluster.hosts().stream().limit(hostsAtWest).forEach(host -> west.add(host.machine()));
        List<SimMachine> east = new ArrayList<>(rig.cluster.machines());
        east.removeAll(west);
        east.add(sites.atEast.machine());
        rig.network.partition(east, west, true);

        assertThat(goesOn(EAST)).isEqualTo(hostsAtWest <= 2);
        assertThat(goesOn(WEST)).isEqualTo(hostsAtWest >= 4);
    }

    private boolean goesOn(String site) {
        Throwable refusal = catchThrowable(() -> sites.failOverTo(site));
        if (refusal != null) {
            assertThat(refusal).hasMessageContaining("--without-hosts");
        }
        return refusal == null;
    }

    @Test
    void hostsThatHearBothSitesKeepTheirPledgeThroughARestart() {
        List<SimMachine> east = new ArrayList<>(sites.machines(EAST));
        east.add(sites.atEast.machine());
        List<SimMachine> west = new ArrayList<>(sites.machines(WEST));
        west.add(sites.atWest.machine());
        rig.network.partition(east, west, true);
        // East's order is still on its way, so that no host has heard of its failover.
        rig.drop(frame -> frame instanceof CallFrame.Call call && call.request() instanceof SiteRequest.Order);
        assertThatThrownBy(() -> sites.failOverTo(EAST)).hasMessageContaining("one may have taken it");
        rig.cluster.hosts().forEach(host -> {
            host.machine().cutPower();
            rig.cluster.restart(host.machine());
        });

        assertThatThrownBy(() -> sites.failOverTo(WEST)).hasMessageContaining("have sided with " + EAST);
    }

    @Test
    void hostsThatStillWaitForTheirCodePledgeThemselves() {
        sites.lose(WEST, SiteLoss.Kind.POWER_CUT);
        var code = new CompletableFuture<Boolean>();
        rig.cluster.hosts().forEach(host -> {
            host.machine().cutPower();
            host.holdCodeUntil(code);
            rig.cluster.restart(host.machine());
        });
        rig.runSeconds(20);

        assertThat(goesOn(EAST)).isTrue();

        code.complete(true);
        rig.until(() -> rig.cluster.hosts().stream().allMatch(SimHost::ready));
    }

    @Test
    void aFailoverThatFallsShortBindsNoHost() {
        SiteLoss loss = sites.lose(WEST, SiteLoss.Kind.CUT_OFF);
        List<SimMachine> off =
                rig.cluster.hosts().stream().limit(3).map(SimHost::machine).toList();
        off.forEach(SimMachine::cutPower);
        assertThat(goesOn(EAST)).isFalse();
        off.forEach(rig.cluster::restart);
        loss.end();
        rig.runSeconds(5);

        sites.lose(EAST, SiteLoss.Kind.POWER_CUT);

        assertThat(goesOn(WEST)).isTrue();
    }

    @Test
    void aSalvageKeepsTheChosenSidesServersAndHostsThoughTheOtherHasNumberedMoreMaps() {
        Runnable mend = split();
        ClientNode atWest = rig.cluster.connect(sites.atWest.machine(), Duration.ofSeconds(20));
        for (int drains = 0; drains < 21; drains++) {
            rig.await(atWest.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-4"), drains % 2 == 0)));
        }
        rig.runSeconds(2);
        // The new server and the administrator are on neither side of the cut.
        sites.machines(WEST).forEach(SimMachine::kill);
        boolean[] replaced = {false};
        rig.cluster.administrator().replace(sites.servers(EAST).getFirst(), () -> replaced[0] = true);
        rig.until(() -> replaced[0]);
        List<String> east = sites.machines(EAST).stream().map(SimMachine::name).toList();
        assertThat(rig.cluster.topology().host("host-4").draining())
                .as("west's map is the highest")
                .isTrue();
        sites.machines(WEST).forEach(rig.cluster::restart);
        mend.run();
        assertEverythingStops();

        SimRestore restore = new SimRestore(rig.cluster);
        Plan plan = restore.run(new ServerLogs(restore, restore.site()).remains(null, east.toArray(String[]::new)));

        assertThat(plan.map().servers())
                .extracting(ClusterMap.Server::name)
                .containsAll(east)
                .hasSize(4);
        assertThat(plan.map().hosts()).noneMatch(ClusterMap.Host::draining);
        assertThat(Sites.shortfall(plan.map())).isEmpty();
    }

    @Test
    void everyHostIsToldWithoutWaitingForItsLeaseToEnd() {
        split().run();

        rig.until(() -> rig.cluster.servers().stream()
                .anyMatch(server -> SiteRig.knownTo(server.machine()).split()));
        rig.runSeconds(0.02);

        assertThat(rig.cluster.hosts())
                .allMatch(host -> SiteRig.knownTo(host.machine()).split());
    }

    @Test
    void aHostThatReachesBothStopsBoth() {
        Runnable mend = split();
        List<SimMachine> west = new ArrayList<>(sites.machines(WEST));
        west.addAll(List.of(rig.machine("host-3"), rig.machine("host-4")));
        List<SimMachine> east = new ArrayList<>(rig.cluster.machines());
        east.removeAll(west);
        east.remove(rig.machine("host-5"));
        rig.network.partition(west, east, true);
        mend.run();

        assertEverythingStops();
    }

    @Test
    void soDoesAClientThatMayOnlyRead() {
        split();
        ClientNode reader = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(5), new Identity(Identity.Role.READ, "panel"));

        var _ = reader.status();

        assertEverythingStops();
    }

    @Test
    void aFailoverThatAHostOrAClientMakesUpStopsNothing() {
        rig.create("a", "host-1");
        tellAll(new Failover(1, 1, WEST, 0, "guess", "guess", false));
        rig.send("a", "before");
        sites.lose(WEST, SiteLoss.Kind.POWER_CUT);

        sites.failOverTo(EAST);
        rig.send("a", "after");

        assertThat(rig.awaitDiary("a", 2)).containsExactly("before", "after");
        assertThat(sites.servers(EAST))
                .noneMatch(server -> SiteRig.knownTo(server.machine()).split());
    }

    @Test
    void aFailoverFromBeforeTheClusterWasFoundedAfreshStopsNothing() {
        rig.on("trip", (turn, _) -> turn.effect(Effect.shared("breaker", "tie", "open")));
        rig.create("a", "host-6");
        tellAll(new Failover(1, 1, WEST, 0, "earlier", "earlier", true));
        sites.lose(WEST, SiteLoss.Kind.POWER_CUT);
        sites.failOverTo(EAST);

        rig.send("a", "trip");

        rig.until(() -> !rig.breakerActions.isEmpty());
        assertThat(SiteRig.knownTo(rig.machine("host-6")).history().alone()).isEqualTo(EAST);
    }

    private void tellAll(Failover claim) {
        for (SimMachine liar :
                List.of(rig.machine("host-6"), rig.cluster.clientMachines().getFirst())) {
            SiteRig.knownTo(liar).heard(Identity.Role.SERVER, new FailoverHistory(List.of(claim)));
        }
    }

    @Test
    void aSiteThatWasOffLearnsFromAHostThatTheOtherHadGoneOn() {
        SiteLoss loss = sites.lose(WEST, SiteLoss.Kind.CUT_OFF);
        sites.failOverTo(EAST);
        rig.runSeconds(2);
        sites.servers(EAST).stream().map(SimServer::machine).forEach(SimMachine::cutPower);
        loss.end();
        rig.runSeconds(3);

        assertThatThrownBy(() -> sites.failOverTo(WEST)).hasMessageContaining("has seen region-0 fail over already");
    }
}
