package dev.hopmail.bench.workload;

/**
 * An {@code [[agents]]} table.
 *
 * @param agents their numbers, which run on through all groups
 * @param hop the mean time between hops, or 0 for never
 * @param stay whether they wait for a host that is down or draining, and are not moved
 */
public record AgentGroup(
        String name,
        Range agents,
        Mix state,
        int dirty,
        Selector where,
        long hop,
        boolean stay,
        Real local,
        Mix work,
        Real breaker) {}
