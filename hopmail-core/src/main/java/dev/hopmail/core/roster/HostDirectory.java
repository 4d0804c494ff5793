package dev.hopmail.core.roster;

import dev.hopmail.api.HostFilter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The roster's record of each host's labels and devices, indexed for the questions that agents ask. */
final class HostDirectory {
    /** An answer ends with the list that takes it past this many names. The host asks again for the rest. */
    private static final int ANSWER_NAMES = 10_000;

    private final Map<String, HostProfile> profiles = new TreeMap<>();
    private final Map<String, Set<String>> byDevice = new HashMap<>();
    private final Map<String, Set<String>> byLabel = new HashMap<>();
    private final NavigableMap<String, String> regions = new TreeMap<>();
    private long indexedVersion;

    HostProfile profile(String host) {
        return profiles.getOrDefault(host, HostProfile.NONE);
    }

    void put(String host, HostProfile profile) {
        HostProfile old = profile(host);
        reindex(byLabel, host, old.labels(), profile.labels());
        reindex(byDevice, host, old.devices(), profile.devices());
        profiles.compute(host, (_, _) -> profile.equals(HostProfile.NONE) ? null : profile);
    }

    private static void reindex(Map<String, Set<String>> index, String host, List<String> before, List<String> after) {
        for (String key : before) {
            index.computeIfPresent(key, (_, hosts) -> hosts.remove(host) && hosts.isEmpty() ? null : hosts);
        }
        after.forEach(key -> index.computeIfAbsent(key, _ -> new TreeSet<>()).add(host));
    }

    /** Forgets the hosts that these entries revoke. */
    void remove(List<String> revoked) {
        if (!revoked.isEmpty()) {
            Set<String> entries = Set.copyOf(revoked);
            List.copyOf(profiles.keySet()).stream()
                    .filter(host -> entries.contains(RosterState.revocationOfHost(host)))
                    .forEach(host -> put(host, HostProfile.NONE));
        }
    }

    /** The hosts of the map that match each of the first filters: at least one, and as many as fit an answer. */
    List<List<String>> find(List<HostFilter> filters, ClusterMap map) {
        if (indexedVersion != map.version()) {
            indexedVersion = map.version();
            regions.clear();
            map.hosts().forEach(host -> regions.put(host.name(), host.region()));
        }
        List<List<String>> lists = new ArrayList<>();
        for (int names = 0;
                lists.size() < filters.size() && names < ANSWER_NAMES;
                names += lists.getLast().size()) {
            lists.add(find(filters.get(lists.size())));
        }
        return lists;
    }

    private List<String> find(HostFilter filter) {
        List<Set<String>> required = new ArrayList<>();
        if (!filter.device().isEmpty()) {
            required.add(byDevice.getOrDefault(filter.device(), Set.of()));
        }
        filter.labels().forEach(label -> required.add(byLabel.getOrDefault(label, Set.of())));
        required.add(regions.keySet());
        return required.getFirst().stream()
                .filter(host -> required.stream().skip(1).allMatch(hosts -> hosts.contains(host)))
                .filter(host -> filter.region().isEmpty() || filter.region().equals(regions.get(host)))
                .toList();
    }

    Stream<RosterRecord> asRecords() {
        return profiles.entrySet().stream().map(entry -> new RosterRecord.Described(entry.getKey(), entry.getValue()));
    }
}
