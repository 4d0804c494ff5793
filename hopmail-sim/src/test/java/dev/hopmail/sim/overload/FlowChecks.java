package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Watches a {@link Fleet} from the start of its load, and holds it to the rules of flow control. */
final class FlowChecks {
    /** About a second of one node's work, were it all small frames. */
    private static final long MOST_QUEUED_BYTES = 2 << 20;

    private static final double MOST_REPEATS = 0.05;

    private final Fleet fleet;
    private final IdentityHashMap<Object, Map<String, Long>> atStart = new IdentityHashMap<>();
    private final long terms;
    private long mostQueuedBytes;
    private long mostUnderWay;

    FlowChecks(Fleet fleet) {
        this.fleet = fleet;
        fleet.members().forEach(running -> atStart.put(running, running.member().counters()));
        terms = terms();
        fleet.world.repeat(50 * World.MILLI, () -> true, this::sample);
    }

    private void sample() {
        mostUnderWay = Math.max(mostUnderWay, fleet.traffic.underWay());
        fleet.cluster.machines().stream()
                .map(SimMachine::process)
                .filter(Objects::nonNull)
                .mapToLong(SimProcess::queuedBytes)
                .forEach(bytes -> mostQueuedBytes = Math.max(mostQueuedBytes, bytes));
    }

    private long terms() {
        return fleet.members().mapToLong(running -> running.member().term()).sum();
    }

    private long count(Counter counter) {
        return fleet.members()
                .mapToLong(running -> running.member().counters().getOrDefault(counter.name(), 0L)
                        - atStart.getOrDefault(running, Map.of()).getOrDefault(counter.name(), 0L))
                .sum();
    }

    private double repeats() {
        return (double) (count(Counter.MESSAGES_RESENT) + count(Counter.MESSAGES_REFUSED)) / fleet.traffic.applied();
    }

    /** Runs until every message that fell due has been applied, which must be by that second. */
    FlowChecks drainsBy(int second) {
        while (!fleet.traffic.drained(fleet.agents()) && fleet.now() < second * World.SECOND) {
            fleet.world.runFor(100 * World.MILLI);
        }
        assertThat(fleet.traffic.drained(fleet.agents()))
                .as(() -> "drained by second " + second + "; " + this)
                .isTrue();
        return this;
    }

    /** No process gathers frames, however deep the backlog. */
    FlowChecks queuesAreBounded() {
        assertThat(mostQueuedBytes).as(() -> "bytes queued; " + this).isLessThan(MOST_QUEUED_BYTES);
        return this;
    }

    FlowChecks repeatsAreBounded() {
        assertThat(repeats())
                .as(() -> "repeats and refusals a message; " + this)
                .isLessThan(MOST_REPEATS);
        return this;
    }

    /** Load alone deposes no leader, fails no host and cuts no link. */
    FlowChecks nothingFails() {
        assertThat(List.of(terms() - terms, count(Counter.HOSTS_FAILED), count(Counter.LINKS_ENDED)))
                .as(() -> "new terms, hosts down and links cut; " + this)
                .containsOnly(0L);
        return this;
    }

    /** In every three seconds between the two. */
    FlowChecks goodputIsAtLeast(double perSecond, int from, int to) {
        for (int second = from; second + 3 <= to; second++) {
            assertThat(fleet.traffic.goodput(second, second + 3))
                    .as(() -> "goodput; " + this)
                    .isGreaterThanOrEqualTo(perSecond);
        }
        return this;
    }

    FlowChecks p99IsAtMost(double millis, Team team, int from, int to) {
        assertThat(fleet.traffic.p99(team, from, to))
                .as(() -> "p99 of " + team.name + " in ms; " + this)
                .isLessThanOrEqualTo(millis);
        return this;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%d applied, %.3f repeats and refusals each, %d new terms, %d hosts down, at most %d under way and %d KiB queued, goodput %s",
                fleet.traffic.applied(),
                repeats(),
                terms() - terms,
                count(Counter.HOSTS_FAILED),
                mostUnderWay,
                mostQueuedBytes >> 10,
                IntStream.range(0, (int) (fleet.now() / World.SECOND))
                        .mapToObj(second -> Long.toString(Math.round(fleet.traffic.goodput(second, second + 1))))
                        .collect(Collectors.joining(" ")));
    }
}
