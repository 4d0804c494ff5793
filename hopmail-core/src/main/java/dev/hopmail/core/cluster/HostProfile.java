package dev.hopmail.core.cluster;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Since;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a host says of itself, for agents to find it by. It is kept out of the map, which every server and client holds.
 *
 * @param stationHosts the other hosts that its settings leave stations to. The roster keeps only a few that it does not know
 */
public record HostProfile(
        List<String> labels, List<String> devices, @Since(9) List<String> stationHosts) {
    /** A file of 0.7.0 may have the stations of a whole fleet. */
    private static final int MOST_STATION_HOSTS = 1_024;

    public static final HostProfile NONE = new HostProfile(List.of(), List.of());

    public HostProfile(List<String> labels, List<String> devices) {
        this(labels, devices, List.of());
    }

    public HostProfile leavingStationsTo(Stream<String> hosts) {
        return new HostProfile(
                labels,
                devices,
                hosts.distinct()
                        .limit(MOST_STATION_HOSTS)
                        .map(Limits::shortenDetail)
                        .toList());
    }

    /** With the devices of those connectors that are local. */
    public static HostProfile of(Collection<String> labels, Collection<Connector> connectors) {
        return new HostProfile(
                        labels.stream().distinct().sorted().toList(),
                        connectors.stream()
                                .filter(connector -> !connector.shared())
                                .flatMap(connector -> connector.devices().stream())
                                .distinct()
                                .sorted()
                                .toList())
                .checked();
    }

    /** For each of those hosts that has any, the devices that no other reports. */
    public static Map<String, List<String>> uncontested(Map<String, HostProfile> profiles) {
        Map<String, Integer> reports = new HashMap<>();
        profiles.values()
                .forEach(profile ->
                        profile.devices.stream().distinct().forEach(device -> reports.merge(device, 1, Integer::sum)));
        Map<String, List<String>> own = new TreeMap<>();
        profiles.forEach((host, profile) -> own.put(
                host,
                profile.devices.stream()
                        .distinct()
                        .filter(device -> reports.getOrDefault(device, 0) == 1)
                        .toList()));
        own.values().removeIf(List::isEmpty);
        return own;
    }

    /** Itself, if it is within the limits. */
    public HostProfile checked() {
        check("label", labels, Limits.HOST_LABELS);
        check("device", devices, Limits.HOST_DEVICES);
        return this;
    }

    private static void check(String what, List<String> names, int most) {
        if (names.size() > most) {
            throw new IllegalArgumentException("a host may have " + most + " " + what + "s, not " + names.size());
        }
        names.forEach(name -> Limits.checkText("a " + what + "'s", name));
    }
}
