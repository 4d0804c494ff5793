package dev.hopmail.core.host;

import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Input;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Turns that were abandoned for want of a list of hosts. What they asked for is kept fresh until they end, since a slow
 * handler would otherwise find it too old each time that it came to ask. They are known by name, which outlasts a reload.
 */
final class Reruns {
    /** For an agent that has left, or waits for something else. */
    private static final long IDLE_NANOS = 30_000_000_000L;

    private static final class Rerun {
        final Set<HostFilter> asked = new LinkedHashSet<>();
        long seenNanos;
    }

    private final Env env;
    private final FleetView fleet;
    private final Map<String, Map<Input, Rerun>> byAgent = new LinkedHashMap<>();

    Reruns(Env env, FleetView fleet) {
        this.env = env;
        this.fleet = fleet;
    }

    /** False if its runs have together asked for more than one turn may, and so might never end. */
    boolean add(Guest guest, Input input, Collection<HostFilter> filters) {
        Rerun rerun = byAgent.computeIfAbsent(guest.name, _ -> new LinkedHashMap<>())
                .computeIfAbsent(input, _ -> new Rerun());
        rerun.seenNanos = env.nanos();
        rerun.asked.addAll(filters);
        return rerun.asked.size() <= Limits.HOST_FILTERS;
    }

    void ended(Guest guest, Input input) {
        Map<Input, Rerun> reruns = byAgent.isEmpty() ? null : byAgent.get(guest.name);
        if (reruns != null) {
            reruns.remove(input);
        }
    }

    void running(Guest guest, Input input) {
        Rerun rerun = byAgent.getOrDefault(guest.name, Map.of()).get(input);
        if (rerun != null) {
            rerun.seenNanos = env.nanos();
        }
    }

    /** Called now and then. */
    void renew() {
        for (Map<Input, Rerun> reruns : byAgent.values()) {
            reruns.values().removeIf(rerun -> env.nanos() - rerun.seenNanos > IDLE_NANOS);
        }
        byAgent.values().removeIf(Map::isEmpty);
        if (!byAgent.isEmpty()) {
            fleet.renew(byAgent.values().stream()
                    .flatMap(reruns -> reruns.values().stream())
                    .flatMap(rerun -> rerun.asked.stream())
                    .toList());
        }
    }
}
