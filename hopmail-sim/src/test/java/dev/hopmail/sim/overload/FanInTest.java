package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Dozens of depots write to one, which can apply about 1,450 messages a second, and falls behind. */
final class FanInTest {
    private static final int DEPOTS = 50;
    private static final int IDLE_DEPOTS = 3;
    private static final int RATE = 900;
    private static final int BEGIN = 2;
    private static final int BACK = BEGIN + 8;
    private static final int END = BACK + 35;

    private final Fleet fleet = new Fleet(12, 2 * DEPOTS, 2, Fleet.CAPACITY);
    private final int depot = fleet.depotOf(fleet.hosts.getLast());

    @Test
    void aThreefoldBurstIsWorkedOff() {
        start(0, 3 * RATE);

        catchesUp(0, 0.2, 2L * RATE * (BACK - BEGIN));
    }

    @Test
    void alsoWhileOtherDepotsKeepChangingLeaders() {
        start(IDLE_DEPOTS, 3 * RATE);
        handOverTwiceASecond();

        catchesUp(0, 0.2, 2L * RATE * (BACK - BEGIN));
    }

    @Test
    void soIsTheBacklogOfAPausedMajority() {
        start(0, RATE);
        List<String> majority = fleet.cluster.founding().members(depot).subList(0, 2);
        fleet.cluster.servers().stream()
                .filter(server -> majority.contains(server.machine().name()))
                .forEach(server -> server.machine().process().pause((BACK - BEGIN) * World.SECOND));

        // While the depot is away, homes are asked whether each receiver has left it.
        catchesUp(1, 1, 0);
    }

    private void start(int idleDepots, int burstRate) {
        Team senders = fleet.team("senders", 800, fleet.hosts.subList(2 * idleDepots, 2 * DEPOTS - 2));
        senders.receivers = fleet.team("target", 400, fleet.hosts.subList(2 * DEPOTS - 2, 2 * DEPOTS));
        senders.payloadBytes = 1_000;
        senders.rate(0, RATE).rate(BEGIN, burstRate).rate(BACK, RATE).rate(END, 0);
        fleet.start(5 * World.SECOND);
        fleet.runTo(BEGIN);
    }

    private void handOverTwiceASecond() {
        Set<Integer> wanted = new HashSet<>();
        fleet.world.repeat(
                World.SECOND / 2,
                () -> true,
                () -> wanted.add(
                        fleet.depotOf(fleet.hosts.get(2 * fleet.world.dice().between(0, IDLE_DEPOTS - 1)))));
        fleet.cluster.network().onHandled((node, link, frame) -> {
            if (frame instanceof LogFrame.Append append && wanted.remove(link.peerGroup())) {
                node.node().receive(link, new LogFrame.TakeOver(append.term(), false));
            }
        });
    }

    private void catchesUp(int mostElections, double mostProbes, long extraMessages) {
        long termBefore = term();
        int second = BACK;
        do {
            fleet.runTo(++second);
        } while (second < END && !caughtUp((long) RATE * second + extraMessages));

        assertThat(caughtUp((long) RATE * second + extraMessages))
                .as("caught up")
                .isTrue();
        assertThat(term() - termBefore).as("elections").isLessThanOrEqualTo(mostElections);
        assertThat(fleet.count(Counter.HOSTS_FAILED))
                .as("live hosts declared down")
                .isZero();
        assertThat((double) fleet.count(Counter.MAIL_PROBES) / fleet.traffic.applied())
                .as("probes a message")
                .isLessThan(mostProbes);
    }

    private boolean caughtUp(long due) {
        return fleet.traffic.applied() > 0.98 * due && fleet.traffic.underWay() < RATE / 4;
    }

    private long term() {
        return fleet.members(depot)
                .mapToLong(running -> running.member().term())
                .max()
                .orElseThrow();
    }
}
