package dev.hopmail.gateway.status;

import dev.hopmail.runtime.operate.ClusterStatus.Host;
import java.util.List;
import java.util.function.Predicate;

/**
 * Counts of some hosts. Agents are counted only on hosts that are not {@code unknown}.
 *
 * @param drainKnown those that drain, and whose depot has confirmed that it knows
 * @param agentsToDrain still on draining hosts, without the parked
 * @param parked on draining hosts
 */
record HostTally(
        int hosts,
        int up,
        int down,
        int unknown,
        int moving,
        int draining,
        int drainKnown,
        long agents,
        long agentsToDrain,
        long parked) {
    static HostTally of(List<Host> hosts) {
        List<Host> known = hosts.stream().filter(Host::known).toList();
        List<Host> draining = known.stream().filter(Host::draining).toList();
        int up = count(known, Host::up);
        return new HostTally(
                hosts.size(),
                up,
                known.size() - up,
                hosts.size() - known.size(),
                count(hosts, host -> host.movingFrom() != 0),
                count(hosts, Host::draining),
                count(draining, Host::drainKnown),
                known.stream().mapToLong(Host::agents).sum(),
                draining.stream().mapToLong(Host::agents).sum(),
                draining.stream().mapToLong(Host::parked).sum());
    }

    private static int count(List<Host> hosts, Predicate<Host> which) {
        return (int) hosts.stream().filter(which).count();
    }
}
