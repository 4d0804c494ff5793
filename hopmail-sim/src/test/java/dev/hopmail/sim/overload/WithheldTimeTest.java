package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large cluster in which a hypervisor suddenly withholds half of a leader's time. */
final class WithheldTimeTest {
    private static final int SERVERS = 18;

    private final Fleet fleet = new Fleet(SERVERS, 0, 2 * SERVERS, 0, new Capacity(700 * World.MICRO, 10));
    private int depot;
    private SimServer starved;
    private Set<SimServer> leaders;

    @BeforeEach
    void load() {
        fleet.team("all", 4 * SERVERS, fleet.hosts).rate(0, 4 * SERVERS).rate(70, 0);
        fleet.start();
        fleet.runTo(25);
        depot = fleet.depotOf("host-3");
        starved = fleet.cluster.leadingServer(depot).orElseThrow();
        leaders = new HashSet<>(fleet.depotsLed().keySet());
    }

    private List<SimServer> members() {
        List<String> names = fleet.cluster.topology().members(depot);
        return fleet.cluster.servers().stream()
                .filter(server -> names.contains(server.machine().name()))
                .toList();
    }

    /** Those that lead the depot in that time, in order. */
    private List<SimServer> successors(int seconds) {
        List<SimServer> seen = new ArrayList<>(List.of(starved));
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            fleet.world.runFor(100 * World.MILLI);
            fleet.cluster
                    .leadingServer(depot)
                    .filter(server -> server != seen.getLast())
                    .ifPresent(seen::add);
        }
        return seen.subList(1, seen.size());
    }

    @Test
    void itsDepotGoesToTheIdleHeirWithinSeconds() {
        List<SimServer> members = members();

        starved.machine().withhold(50);

        assertThat(successors(4)).singleElement().isIn(members).isNotIn(leaders);
    }

    /** For two seconds, its leader's thread stands still for the first half of each 300 ms. */
    private void makeItsMailLate() {
        SimServer.Running leader = fleet.cluster.leader(depot).orElseThrow();
        IntStream.range(0, 200)
                .filter(step -> step % 30 < 14)
                .forEach(step -> fleet.world.after(
                        step * 10L * World.MILLI, () -> leader.thread().stall(20 * World.MILLI)));
    }

    @Test
    void ifThatMakesItsMailLateItGoesWithinTwoSeconds() {
        starved.machine().withhold(50);
        makeItsMailLate();

        assertThat(successors(2)).singleElement().isNotIn(leaders);
    }

    @Test
    void aNewLeaderOfTheRosterMovesItAsSoon() {
        fleet.cluster.leader(ClusterMap.ROSTER).orElseThrow().thread().stall(10 * World.SECOND);
        starved.machine().withhold(50);

        assertThat(successors(6)).singleElement().isNotIn(leaders);
    }

    @Test
    void withoutAFitHeirItIsCopiedToAnIdleServerAndBurdensNoOtherLeader() {
        List<SimServer> members = members();
        members.stream()
                .filter(server -> !leaders.contains(server))
                .forEach(heir -> heir.machine().withhold(50));

        starved.machine().withhold(50);

        List<SimServer> successors = successors(6);
        assertThat(successors).singleElement().isNotIn(members).isNotIn(leaders);
        assertThat(successors(20)).isEqualTo(successors);
    }

    @Test
    void butIfItsMailIsLateItStopsOverAtAnotherLeaderAndGoesOnToAnIdleServer() {
        List<SimServer> members = members();
        members.stream()
                .filter(server -> !leaders.contains(server))
                .forEach(heir -> heir.machine().withhold(50));

        starved.machine().withhold(50);
        makeItsMailLate();

        List<SimServer> successors = successors(6);
        assertThat(successors).hasSize(2);
        assertThat(successors.getFirst()).isIn(members).isIn(leaders);
        assertThat(successors.getLast()).isNotIn(members).isNotIn(leaders);
        assertThat(successors(20)).containsExactly(successors.getLast());
        leaders.remove(starved);
        assertThat(fleet.depotsLed()).containsKeys(leaders.toArray(SimServer[]::new));
        assertThat(fleet.depotsLed().values()).containsOnly(1L);
    }

    @Test
    void aSpellOfTwoSecondsMovesNothing() {
        starved.machine().withhold(50);
        fleet.world.after(2 * World.SECOND, () -> starved.machine().withhold(0));

        assertThat(successors(10)).isEmpty();
    }
}
