package dev.hopmail.core.roster;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.state.RosterState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Stations that a machine's own settings leave to a host which the cluster has never had, so that nobody dials them. */
final class StrayStations {
    private static final int MOST = 4;

    private StrayStations() {}

    /** The profile, with only such hosts. */
    static HostProfile sifted(HostProfile profile, Topology topology) {
        return profile.leavingStationsTo(profile.stationHosts().stream()
                .filter(host -> isUnknown(host, topology))
                .limit(MOST));
    }

    private static boolean isUnknown(String host, Topology topology) {
        return topology.host(host) == null && !topology.removedHost(host);
    }

    static void addAlerts(RosterState state, List<DepotStatus.Alert> alerts) {
        Map<String, String> namers = new TreeMap<>();
        for (String namer : state.directory.leavingStations()) {
            state.directory.profile(namer).stationHosts().stream()
                    .filter(host -> namers.size() < MOST && isUnknown(host, state.topology()))
                    .forEach(host -> namers.putIfAbsent(host, namer));
        }
        namers.forEach((host, namer) -> alerts.add(new DepotStatus.Alert(
                "stray-station",
                namer,
                "its settings leave a station to '" + host + "', which is no host, so nobody dials that station."
                        + " Correct host in its cluster.toml, and restart it")));
    }
}
