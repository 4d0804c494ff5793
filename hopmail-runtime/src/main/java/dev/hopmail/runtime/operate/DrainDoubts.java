package dev.hopmail.runtime.operate;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Why an empty host is not safe yet: one of its processes may be frozen just before it writes a command. */
final class DrainDoubts {
    private final Map<String, DepotStatus.HeldCommand> held = new HashMap<>();
    private final Set<String> spooling = new HashSet<>();
    private @Nullable String silentDepot;

    /** {@code status} is null if the depot has no leader that answers. */
    void add(ClusterMap.Group depot, @Nullable DepotStatus status) {
        if (status == null) {
            silentDepot = depot.label();
            return;
        }
        status.hosts().stream().filter(DepotStatus.HostStatus::spooling).forEach(host -> spooling.add(host.name()));
        for (DepotStatus.HeldCommand command : status.heldCommands()) {
            held.merge(command.host(), command, (first, second) -> first.unknown() ? first : second);
        }
    }

    /** The attempts of a host that is up keep their agents there until they have been given up. */
    Optional<DepotStatus.Alert> about(String host, boolean up) {
        DepotStatus.HeldCommand command = held.get(host);
        if (command != null && (command.unknown() || !up)) {
            return alert(
                    host,
                    "it may still send a command of " + command.agent() + ". Wait for it to answer, or make sure that"
                            + " it is off and resolve that command; see: hopmail inspect " + command.agent());
        }
        if (spooling.contains(host)) {
            return alert(
                    host, "events of its devices still wait in its spool; see its log, and any source-waits alert");
        }
        // Also if it is up, since the process that was given the command may be another.
        return silentDepot == null
                ? Optional.empty()
                : alert(host, silentDepot + " cannot say whether it still has a command");
    }

    private static Optional<DepotStatus.Alert> alert(String host, String why) {
        return Optional.of(new DepotStatus.Alert("drain-waits", host, why));
    }
}
