package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.SiteRig.EAST;
import static dev.hopmail.sim.scenario.SiteRig.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Effect;
import dev.hopmail.api.StateKey;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.ServerLogs;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.fault.SiteLoss;
import dev.hopmail.sim.fault.SiteLoss.Kind;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work and changes that meet the loss of one of two sites. */
class SiteChangesTest {
    private static final int MIB = 1 << 20;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneSiteHoldsUpNoLargeTurnOrHop(boolean rejoining) {
        SiteRig sites = new SiteRig();
        Rig rig = sites.rig;
        WaitsEndTest.limitMemory(rig, 64L * MIB);
        rig.on(
                "grow",
                (turn, _) ->
                        turn.set(StateKey.bytes("page"), new byte[turn.self().equals("hopper") ? 2 * MIB : 22 * MIB]));
        rig.create("hopper", "host-1");
        rig.create("giant", "host-1");
        rig.await(rig.sender.ask("hopper", "grow"));
        sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        if (rejoining) {
            sites.orderRejoin();
        }

        assertThat(rig.move("hopper", "host-3").host()).isEqualTo("host-3");
        rig.await(rig.sender.ask("giant", "grow"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHostThatIsAddedAtOneSiteJoinsADistrictThatServes(boolean otherSiteRuns) {
        SiteRig sites = new SiteRig(8);
        SiteLoss loss = sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        if (otherSiteRuns) {
            loss.end();
        }
        sites.rig.runSeconds(10);

        assertThatThrownBy(() -> addHost(sites.rig, true)).hasMessageContaining("hopmail rejoin");
        startHost(sites.rig, addHost(sites.rig, false));

        assertServes(sites.rig);
    }

    @Test
    void aDepotThatWasBeingFoundedNeedsTheOperatorsWord() {
        SiteRig sites = new SiteRig();
        Rig rig = sites.rig;
        Runnable allowElections = rig.drop(LogFrame.Poll.class::isInstance);
        ClusterMap.Host host = addHost(rig, true);
        rig.runSeconds(2);
        SiteLoss loss = sites.lose(WEST, Kind.POWER_CUT);
        allowElections.run();

        assertThatThrownBy(() -> sites.failOverTo(EAST)).hasMessageContaining("its log is empty");
        sites.machines(EAST).forEach(server -> rig.trustDisk(server.name(), host.depot(), true));
        sites.failOverTo(EAST);
        startHost(rig, host);
        assertServes(rig);

        loss.end();
        sites.rejoin();
        sites.lose(EAST, Kind.POWER_CUT);
        sites.failOverTo(WEST);
        assertThat(rig.diary("a")).containsExactly("hello");
    }

    private static ClusterMap.Host addHost(Rig rig, boolean newDistrict) {
        RosterDesk roster = new RosterDesk(rig);
        roster.ask(new RosterRequest.AddHosts(List.of(new ClusterMap.Host("new", EAST, "new", 0, false)), newDistrict));
        return roster.current().host("new");
    }

    private static void startHost(Rig rig, ClusterMap.Host host) {
        rig.until(rig.cluster.startAdded(host)::ready);
    }

    private static void assertServes(Rig rig) {
        rig.create("a", "new");
        rig.send("a", "hello");
        assertThat(rig.awaitDiary("a", 1)).containsExactly("hello");
    }

    @Test
    void aRestoreDropsTheLayoutAndAnotherBringsItBack() {
        SiteRig sites = new SiteRig();
        Rig rig = sites.rig;
        rig.create("a", "host-5");
        rig.send("a", "before");

        for (boolean twoSites : List.of(false, true)) {
            SimRestore restore = new SimRestore(rig.cluster);
            Remains remains = new ServerLogs(restore, restore.site()).remains(null);
            Backup.tellClients(rig.cluster, restore.run(restore.plan(remains, map -> map.asTwoSites(twoSites))));

            assertThat(new RosterDesk(rig).current().sites().exist()).isEqualTo(twoSites);
            assertThat(rig.awaitDiary("a", 1)).containsExactly("before");
        }
        sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        assertThat(rig.diary("a")).containsExactly("before");
    }

    @Test
    void aRestoreThatWouldEndTheLayoutIsRefused() {
        SiteRig sites = new SiteRig();
        sites.machines(WEST).getFirst().cutPower();
        SimRestore restore = new SimRestore(sites.rig.cluster);
        Remains remains = new ServerLogs(restore, restore.site()).remains(null);

        assertThatThrownBy(() -> restore.plan(remains)).hasMessageContaining("needs two running servers at each site");
    }

    @ParameterizedTest
    @ValueSource(strings = {EAST, WEST})
    void aReplacementDoesNotWaitForTheRestOfASiteThatRejoins(String place) {
        SiteRig sites = new SiteRig();
        sites.lose(WEST, Kind.POWER_CUT);
        sites.failOverTo(EAST);
        sites.orderRejoin();
        boolean[] replaced = {false};

        sites.rig.cluster.administrator().replace(sites.servers(place).getFirst(), () -> replaced[0] = true);

        sites.rig.until(() -> replaced[0]);
        assertThat(new RosterDesk(sites.rig).current().map().groups()).noneMatch(ClusterMap.Group::moving);
    }

    @Test
    void aMeteredHostFindsTheSurvivors() {
        SiteRig sites = new SiteRig();
        Rig rig = sites.rig;
        rig.cluster.hosts().forEach(SimHost::meter);
        rig.on("trip", (turn, _) -> turn.effect(Effect.shared("breaker", "tie", "open")));
        rig.create("a", "host-3");
        rig.runSeconds(20);
        assertThat(rig.leaderOf(rig.depotOf("host-3")).machine().region()).isEqualTo(WEST);
        long lostAt = rig.world.now();
        sites.lose(WEST, Kind.POWER_CUT);

        sites.failOverTo(EAST);
        rig.send("a", "trip");
        rig.until(() -> !rig.breakerActions.isEmpty());

        assertThat(rig.world.now() - lostAt).isLessThan(10 * World.SECOND);
        assertThat(rig.hostOf("a")).isEqualTo("host-3");
    }

    @Test
    void theSitesTakeMoreTurnsThanAreRemembered() {
        SiteRig sites = new SiteRig();
        sites.rig.create("a", "host-5");
        List<String> texts = Rig.numbered("", 19);
        for (int turn = 0; turn < texts.size(); turn++) {
            boolean toEast = turn % 3 != 0;
            SiteLoss loss = sites.lose(toEast ? WEST : EAST, Kind.CUT_BETWEEN_SITES);
            sites.failOverTo(toEast ? EAST : WEST);
            sites.rig.send("a", texts.get(turn));
            loss.end();
            sites.rejoin();
        }

        assertThat(sites.rig.awaitDiary("a", texts.size())).isEqualTo(texts);
    }

    @ParameterizedTest
    @CsvSource({EAST + ", 0.02", EAST + ", 0.5", WEST + ", 0.02", WEST + ", 0.5"})
    void aReplacementOutlastsTheLossOfEitherSite(String survivor, double secondsIn) {
        SiteRig sites = new SiteRig();
        Rig rig = sites.rig;
        rig.create("a", "host-5");
        boolean[] replaced = {false};
        rig.cluster.administrator().replace(sites.servers(EAST).getFirst(), () -> replaced[0] = true);
        rig.until(() -> rig.cluster.topology().map().groups().stream().anyMatch(ClusterMap.Group::moving));
        rig.runSeconds(secondsIn);
        rig.send("a", "before");
        SiteLoss loss = sites.lose(survivor.equals(EAST) ? WEST : EAST, Kind.POWER_CUT);

        sites.failOverTo(survivor);
        rig.send("a", "after");
        rig.runSeconds(5);
        loss.end();
        rig.runSeconds(2);
        sites.rejoin();

        rig.until(() -> replaced[0]);
        assertThat(rig.awaitDiary("a", 2)).containsExactly("before", "after");
    }
}
