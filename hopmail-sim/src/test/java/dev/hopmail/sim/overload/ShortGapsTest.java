package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader spends its spare time on shorter gaps, and on nothing that a line, a host or the planner would regret. */
final class ShortGapsTest {
    private static final int OFF = 100;
    private static final int ON = Tuning.DEFAULT.leastGapPercent();
    private static final long USUAL_GAP = 28_800_000;

    private static final class Run {
        final Fleet fleet;
        final Team all;
        final int hostsEach;
        /** What each host was last told for its timers. */
        final Map<String, Long> gaps = new HashMap<>();

        int reportedBusy;

        Run(int leastPercent) {
            this(2, 12, leastPercent);
        }

        /** Its leaders have the gaps of the grid's, however small their districts. */
        Run(int depots, int hostsEach, int leastPercent) {
            this.hostsEach = hostsEach;
            fleet = new Fleet(
                    Math.max(3, depots),
                    1,
                    depots * hostsEach,
                    hostsEach,
                    Capacity.UNLIMITED,
                    SimServer.AMPLE_MEMORY,
                    Tuning.DEFAULT.withGathering(80, 15 * hostsEach, leastPercent));
            all = fleet.team("all", 4 * fleet.hosts.size(), fleet.hosts);
            all.rate(0, 50 * fleet.hosts.size()).rate(20, 0);
            fleet.cluster.network().tap((_, to, frame, _) -> {
                if (frame instanceof DepotFrame.Pulse pulse && pulse.term() > 0) {
                    gaps.put(to.name(), pulse.gatherNanos());
                } else if (frame instanceof DistrictFrame.Work work) {
                    reportedBusy = work.busy();
                }
                return true;
            });
            fleet.start();
        }

        /** At 100, a leader with the usual gaps is about half busy. */
        Run costing(int percent) {
            long unit = World.MICRO * percent * 36 / (100L * hostsEach);
            for (int depot : fleet.cluster.topology().depots()) {
                fleet.members(depot).forEach(member -> member.thread().limit(new Capacity(12 * unit, 0, 70 * unit)));
            }
            return this;
        }

        long gapOf(int host) {
            return Objects.requireNonNull(gaps.get(fleet.hosts.get(host)));
        }

        LongSummaryStatistics gapsUntil(int second) {
            LongSummaryStatistics seen = new LongSummaryStatistics();
            while (fleet.now() < second * World.SECOND) {
                fleet.world.runFor(World.SECOND / 5);
                seen.accept(gapOf(0));
            }
            return seen;
        }

        double median(int from, int to) {
            return fleet.traffic.perMille(500, all, from, to);
        }
    }

    /** The first leader can afford the shortest gaps, and the second settles halfway. */
    @ParameterizedTest
    @CsvSource({"70, 0.55", "100, 0.75"})
    void spareTimeShortensWaitsAndIsNotReportedAsLoad(int cost, double share) {
        Run usual = new Run(OFF).costing(cost);
        Run brisk = new Run(ON).costing(cost);
        usual.fleet.runTo(13);
        brisk.fleet.runTo(10);
        LongSummaryStatistics gaps = brisk.gapsUntil(13);

        assertThat(brisk.median(10, 12)).isLessThan(share * usual.median(10, 12));
        assertThat(brisk.reportedBusy).isCloseTo(usual.reportedBusy, within(6));
        assertThat(gaps.getMax()).isLessThan(gaps.getMin() * 3 / 2);
    }

    @Test
    void aLeaderThatTurnsSlowBacksOffWithinASecond() {
        Run run = new Run(ON).costing(50);
        run.fleet.runTo(12);
        assertThat(run.gapOf(0)).isLessThan(USUAL_GAP / 2);

        run.costing(200).fleet.runTo(13);
        assertThat(run.gapsUntil(15).getMin()).isGreaterThanOrEqualTo(USUAL_GAP);
        assertThat(run.fleet.traffic.worst(run.all, 12, 14)).isLessThan(250);
    }

    @Test
    void meteredDistantAndFullHostsKeepTheUsualGaps() {
        Run run = new Run(ON);
        List<SimHost> hosts = run.fleet.cluster.hosts();
        hosts.get(1).meter();
        run.fleet.cluster.network().lengthen(hosts.get(2).machine(), 20 * World.MILLI);
        while (run.fleet.now() < 13 * World.SECOND) {
            Objects.requireNonNull(hosts.get(3).machine().process()).pause(45 * World.MILLI);
            run.fleet.world.runFor(47 * World.MILLI);
        }

        assertThat(run.gapOf(0)).isLessThan(USUAL_GAP / 2);
        assertThat(List.of(run.gapOf(1), run.gapOf(2), run.gapOf(3))).containsOnly(USUAL_GAP);
    }

    /** It prints a row of the journal's table. */
    @ParameterizedTest
    @CsvSource({"50, 100", "50, 70", "50, 50", "50, 33", "100, 100", "100, 33", "130, 100", "130, 33"})
    @EnabledIfSystemProperty(named = "gaps.table", matches = "true")
    void latencyAgainstPackets(int cost, int leastPercent) {
        Run run = new Run(10, 16, leastPercent).costing(cost);
        Fleet fleet = run.fleet;
        SimNode leader = fleet.cluster
                .leader(fleet.depotOf(fleet.hosts.getFirst()))
                .orElseThrow()
                .thread();
        fleet.runTo(12);
        long packets = fleet.cluster.network().packets();
        long applied = fleet.traffic.applied();
        long busyNanos = leader.busyNanos();
        LongSummaryStatistics gaps = run.gapsUntil(15);

        System.out.printf(
                "cost %d%%, least %d%%: %.2f packets a message; p50 %.1f, p99 %.1f; busy %d%%, reported %d%%; timers' gap %.1f to %.1f%n",
                cost,
                leastPercent,
                (double) (fleet.cluster.network().packets() - packets) / (fleet.traffic.applied() - applied),
                run.median(12, 14),
                fleet.traffic.p99(run.all, 12, 14),
                100 * (leader.busyNanos() - busyNanos) / (3 * World.SECOND),
                run.reportedBusy,
                gaps.getMin() / 1e6,
                gaps.getMax() / 1e6);
        assertThat(fleet.traffic.worst(run.all, 12, 14)).isLessThan(250);
    }
}
