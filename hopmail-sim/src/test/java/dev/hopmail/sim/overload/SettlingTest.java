package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The planner's moves come to an end, and end well, when servers are slow and operators act meanwhile. */
final class SettlingTest {
    /** Too little for a leader to leave by itself. */
    private static final double MILDLY = 0.33;

    private Fleet fleet = new Fleet(3);

    private void load(double perSecond) {
        fleet.team("all", 72, fleet.hosts).rate(0, perSecond).rate(1_000, 0);
    }

    private static Runnable starve(SimServer server) {
        return Objects.requireNonNull(server.machine().process()).starve(MILDLY);
    }

    private SimServer leaderOf(int group) {
        return fleet.cluster.leadingServer(group).orElseThrow();
    }

    private SimServer addAServer() {
        int before = fleet.cluster.servers().size();
        fleet.cluster.administrator().addBeside(fleet.cluster.servers().getFirst());
        fleet.world.runUntil(() -> fleet.cluster.servers().size() > before, 10 * World.SECOND);
        return fleet.cluster.servers().getLast();
    }

    @Test
    void anAddedServerThatIsSlowIsGivenOneDepotAndLeadsItOnceItIsWell() {
        int servers = 6;
        fleet = new Fleet(servers, 12 * servers, 12, Capacity.UNLIMITED);
        load(10);
        fleet.start();
        SimServer added = addAServer();
        Runnable mend = starve(added);
        fleet.runTo(40);

        assertThat(fleet.cluster.topology().depots()).hasSize(servers + 1);
        assertThat(fleet.depotsLed()).doesNotContainKey(added);
        mend.run();
        fleet.runTo(80);
        assertThat(fleet.depotsLed().values()).hasSize(servers + 1);
    }

    @Test
    void aServerThatReplacesASlowOneLeadsItsDepot() {
        load(10);
        fleet.start();
        int depot = fleet.depotOf("host-3");
        SimServer slow = leaderOf(depot);
        starve(slow);
        fleet.runTo(25);
        assertThat(leaderOf(depot)).isNotSameAs(slow);

        fleet.cluster.administrator().replace(slow, () -> {});
        fleet.runTo(80);

        assertThat(leaderOf(depot)).isSameAs(fleet.cluster.servers().getLast());
    }

    /** The roster's leader remembers who has proved slow, and forgets it when the roster's own lead moves. */
    @Test
    void aServerThatCannotBearItsDepotIsSeldomTriedThoughItLedTheRosterToo() {
        load(10);
        fleet.start();
        SimServer feeble = leaderOf(ClusterMap.ROSTER);
        int depot = fleet.cluster.topology().depots().stream()
                .filter(each -> leaderOf(each) == feeble)
                .findAny()
                .orElseThrow();
        long term = fleet.cluster.leader(depot).orElseThrow().member().term();

        for (int second = 1; second <= 300; second++) {
            Optional<Runnable> mend =
                    fleet.cluster.leadingServer(depot).filter(feeble::equals).map(SettlingTest::starve);
            fleet.runTo(second);
            mend.ifPresent(Runnable::run);
        }

        assertThat(fleet.cluster.leader(depot).orElseThrow().member().term() - term)
                .isBetween(1L, 5L);
    }

    @Test
    void aDepotIsNotMovedFarFromItsHostsForLessThanThatCosts() {
        fleet.cluster
                .servers()
                .forEach(server ->
                        fleet.cluster.network().lengthen(server.machine().region(), 15 * World.MILLI));
        fleet.team("local", 20, List.of("host-1", "host-2")).rate(0, 100).rate(60, 0);
        fleet.start();
        fleet.runTo(10);
        int depot = fleet.depotOf("host-1");
        SimServer near = leaderOf(depot);

        starve(near);
        fleet.runTo(35);

        assertThat(leaderOf(depot)).isSameAs(near);
    }
}
