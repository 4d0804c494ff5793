package dev.hopmail.bench.workload;

import java.util.Map;

/**
 * An {@code [[expect]]} table.
 *
 * @param of a stream's or a group's name, or empty for everything
 * @param bounds in microseconds, bytes or plain numbers
 */
public record Expect(String of, long from, long to, boolean bystanders, Map<Bound, Real> bounds) {
    /** What can be bounded, by its key. */
    public enum Bound {
        P99,
        P999,
        MAX,
        SLOWDOWN,
        TAIL,
        RECOVER,
        DRAIN,
        HOPS,
        HOST_CORES,
        HOST_MEMORY,
        HOST_MBIT
    }

    public boolean covers(long time) {
        return time >= from && time < to;
    }

    /** Whether that group's hops, recovery and drain count. */
    public boolean concerns(AgentGroup group) {
        return of.isEmpty() || of.equals(group.name());
    }
}
