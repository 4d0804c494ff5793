package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** A leader spends its spare time on shorter gaps, and on nothing that a line, a host or the planner would regret. */
final class ShortGapsTest {
    private static final int HOSTS_EACH = 12;
    private static final int OFF = 100;
    private static final int ON = Tuning.DEFAULT.leastGapPercent();

    private static final class Run {
        final Fleet fleet;
        final Team all;
        /** What each host was last told for its timers. */
        final Map<String, Long> gaps = new HashMap<>();

        int reportedBusy;

        /** Its leaders have the gaps of the grid's, however small their districts. */
        Run(int depots, int hostsEach, int leastPercent) {
            fleet = new Fleet(
                    Math.max(3, depots),
                    1,
                    depots * hostsEach,
                    hostsEach,
                    Capacity.UNLIMITED,
                    SimServer.AMPLE_MEMORY,
                    Tuning.DEFAULT.withGathering(80, 21 * hostsEach, leastPercent));
            all = fleet.team("all", 4 * fleet.hosts.size(), fleet.hosts);
            all.rate(0, 50 * fleet.hosts.size());
            fleet.cluster.network().tap((_, to, frame, _) -> {
                if (frame instanceof DepotFrame.Pulse pulse && pulse.term() > 0) {
                    gaps.put(to.name(), pulse.gatherNanos());
                } else if (frame instanceof DistrictFrame.Work work) {
                    reportedBusy = work.busy();
                }
                return true;
            });
        }

        /** At 100, a leader with the usual gaps is about 60% busy. */
        void limitLeaders(int percent) {
            long micros = World.MICRO * percent * 36 / (100 * fleet.cluster.founding().map().hosts().size() / depots());
            fleet.cluster.topology().depots().forEach(depot -> fleet.members(depot)
                    .forEach(member -> member.thread().limit(new Capacity(12 * micros, 0, 70 * micros))));
        }

        int depots() {
            return fleet.cluster.topology().depots().size();
        }

        long gapOf(int host) {
            return Objects.requireNonNull(gaps.get(fleet.hosts.get(host)));
        }

        long busyNanos() {
            return fleet.cluster.leader(fleet.depotOf(fleet.hosts.getFirst())).orElseThrow().thread().busyNanos();
        }
    }

    /** It prints the journal's figures. */
    @Test
    @EnabledIfSystemProperty(named = "gaps.table", matches = "true")
    void latencyAgainstPackets() {
        for (int[] row : new int[][] {{0, 100}, {0, 70}, {0, 50}, {0, 33}, {50, 100}, {50, 33}, {100, 100}, {100, 33}, {130, 100}, {130, 33}}) {
            Run run = new Run(16, 24, row[1]);
            run.all.rate(18, 0);
            run.fleet.start();
            run.limitLeaders(row[0]);
            run.fleet.runTo(14);
            long packets = run.fleet.cluster.network().packets();
            long applied = run.fleet.traffic.applied();
            long busy = run.busyNanos();
            LongSummaryStatistics gaps = new LongSummaryStatistics();
            for (int i = 0; i < 15; i++) {
                run.fleet.world.runFor(World.SECOND / 5);
                gaps.accept(run.gapOf(0) / 1000);
            }
            double each = (double) (run.fleet.cluster.network().packets() - packets) / (run.fleet.traffic.applied() - applied);
            long took = (run.busyNanos() - busy) / 30_000_000;
            int reported = run.reportedBusy;
            run.fleet.runTo(19);
            System.out.printf(
                    "cost %d%%, least %d%%: %.2f packets a message; p50 %.1f, p99 %.1f; busy %d%%, reported %d%%; timers' gap %d to %d us%n",
                    row[0], row[1], each,
                    run.fleet.traffic.perMille(500, run.all, 14, 17),
                    run.fleet.traffic.p99(run.all, 14, 17), took, reported, gaps.getMin(), gaps.getMax());
        }
    }
}
