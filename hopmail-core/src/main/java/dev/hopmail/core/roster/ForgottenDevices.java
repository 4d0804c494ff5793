package dev.hopmail.core.roster;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.roster.state.RosterState;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The hosts that may have any unassigned device, since a salvage, of this era or an earlier, may have lost their part of the
 * register. A host is one until the roster knows a device of it, or it has reported and the restore is closed.
 */
final class ForgottenDevices {
    private final RosterState state;
    private final boolean salvaged;
    private final Map<String, String> oneByRegion = new HashMap<>();

    ForgottenDevices(RosterState state) {
        this.state = state;
        ClusterMap map = state.map();
        salvaged = map.statedEra().restored()
                && map.restores().stream().anyMatch(restore -> restore.source() == Restore.Source.SALVAGE);
        if (salvaged) {
            map.hosts().stream()
                    .filter(host -> at(host.name()))
                    .forEach(host -> oneByRegion.putIfAbsent(host.region(), host.name()));
        }
    }

    boolean at(String host) {
        ClusterMap map = state.map();
        return salvaged
                && state.topology().host(host) != null
                && state.register.countOf(host) == 0
                && state.directory.profile(host).devices().isEmpty()
                && state.locks.host(host).bareIn() != map.era()
                && (state.locks.restoreOpen(map) || state.locks.needsProof(host, map));
    }

    /** One such host at the place that the scope names. */
    Optional<String> under(HoldScope scope) {
        return scope.host().isEmpty()
                ? Optional.ofNullable(oneByRegion.get(scope.region()))
                : Optional.of(scope.host()).filter(this::at);
    }

    static String advice(String host) {
        return "the salvage left no record of which devices " + host
                + " has. Assign them first: hopmail devices assign " + host + " DEVICE...";
    }
}
