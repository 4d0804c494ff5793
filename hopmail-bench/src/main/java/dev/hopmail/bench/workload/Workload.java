package dev.hopmail.bench.workload;

import java.util.List;

/**
 * A valid workload, with its defaults filled in.
 *
 * @param regions the number of hosts in each region
 */
public record Workload(
        long seed,
        long warmup,
        long duration,
        long settle,
        List<Integer> regions,
        List<AgentGroup> groups,
        List<Traffic> traffic,
        List<WorkloadEvent> events,
        List<Expect> expects) {

    public int hosts() {
        return firstHost(regions.size());
    }

    public int firstHost(int region) {
        return regions.stream().limit(region).mapToInt(Integer::intValue).sum();
    }

    /** The hosts of an {@code all}, {@code host:} or {@code region:} selector. */
    public Range hostsOf(Selector selector) {
        return switch (selector.kind()) {
            case ALL -> new Range(0, hosts());
            case HOST -> selector.range();
            case REGION ->
                new Range(
                        firstHost(selector.range().start()),
                        firstHost(selector.range().end()));
            default -> throw new IllegalArgumentException(selector.text() + " names no fixed hosts");
        };
    }

    public int agents() {
        return groups.getLast().agents().end();
    }

    public int groupOf(int agent) {
        int group = 0;
        while (agent >= groups.get(group).agents().end()) {
            group++;
        }
        return group;
    }

    /** Messages a second with every stream active. */
    public double peakRate() {
        return traffic.stream().mapToDouble(stream -> stream.rate().value()).sum();
    }

    /** The messages that the whole run is expected to bring. */
    public double messagesDue() {
        return traffic.stream()
                .mapToDouble(stream -> stream.rate().value() * stream.timing().activeMicros(-warmup, duration) / 1e6)
                .sum();
    }

    /** This workload under another seed, with every stream's rate multiplied. */
    public Workload adjusted(long newSeed, double rateScale) {
        List<Traffic> scaled =
                traffic.stream().map(stream -> stream.scaled(rateScale)).toList();
        return new Workload(newSeed, warmup, duration, settle, regions, groups, scaled, events, expects);
    }
}
