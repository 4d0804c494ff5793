package dev.hopmail.sim.register;

import dev.hopmail.api.Connector;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A device acts at no later host while a hold on its earlier one is in force, or an outcome there is unknown. */
final class DevicesFollowed {
    /** What must follow a device to every host that gets it after its {@code change}. */
    private record Bar(String device, long change, String host) {}

    private final World world;
    private final Map<String, String> hosts = new HashMap<>();
    /** By device, how many orders about it have begun or ended. It is odd during one. */
    private final Map<String, Long> changes = new HashMap<>();
    /** By device and host, the change that last gave it to that host. */
    private final Map<List<String>, Long> assigned = new HashMap<>();
    /** By the id of a hold or a command. */
    private final Map<String, Set<Bar>> bars = new HashMap<>();

    private final Set<String> ended = new HashSet<>();

    DevicesFollowed(World world) {
        this.world = world;
    }

    /** Empty if it has none, or an order about it is under way. */
    String hostOf(String device) {
        return changes.getOrDefault(device, 0L) % 2 == 0 ? hosts.getOrDefault(device, "") : "";
    }

    Map<String, Long> changes() {
        return Map.copyOf(changes);
    }

    void ordering(String device) {
        changes.merge(device, 1L, Long::sum);
    }

    /** {@code host} has it after that order, which may have been refused. */
    void ordered(String device, String host) {
        ordering(device);
        if (!host.equals(hosts.put(device, host))) {
            assigned.put(List.of(device, host), changes.getOrDefault(device, 0L));
        }
    }

    /** {@code before} has the changes as the hold was asked for. A device that moved meanwhile may have left first. */
    void held(HoldStatus status, Map<String, Long> before, Topology topology) {
        before.forEach((device, change) -> {
            String host = hostOf(device);
            if (status.inForce()
                    && !host.isEmpty()
                    && change.equals(changes.get(device))
                    && topology.mayCover(status.hold().scope(), host)) {
                bar(status.hold().id(), device);
            }
        });
    }

    /** An agent at that host has heard so. */
    void unknown(String id, String device, String host) {
        if (hostOf(device).equals(host)) {
            bar(id, device);
        }
    }

    private void bar(String id, String device) {
        if (!ended.contains(id)) {
            bars.computeIfAbsent(id, _ -> new HashSet<>())
                    .add(new Bar(device, changes.getOrDefault(device, 0L), hostOf(device)));
        }
    }

    /** An operator is about to release that hold, or resolve that command. */
    void ending(String id) {
        ended.add(id);
        bars.remove(id);
    }

    boolean isBarred(String device) {
        return bars.values().stream()
                .flatMap(Set::stream)
                .anyMatch(bar -> bar.device().equals(device));
    }

    void attempted(Connector.Command command) {
        long since = assigned.getOrDefault(List.of(command.device(), command.host()), 0L);
        world.reach("a device was commanded");
        bars.forEach((id, barred) -> barred.forEach(bar -> {
            if (bar.device().equals(command.device()) && since > bar.change()) {
                world.fail(new Violation(
                        "DevicesFollowed",
                        command.id() + " was tried at " + command.host() + ", though " + id + " had barred "
                                + bar.device() + " at " + bar.host()));
            }
        }));
    }
}
