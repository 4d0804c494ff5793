package dev.hopmail.core.roster.state;

import dev.hopmail.api.HostFilter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.source.SpoolLife;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The roster's record of the labels and devices that each host reports, indexed for the questions that agents ask. */
public final class HostDirectory {
    /** An answer ends with the list that takes it past this many names. The host asks again for the rest. */
    private static final int ANSWER_NAMES = 10_000;

    private static final int LISTED_REPORTS = 4;

    private final DeviceRegister register;
    private final Map<String, HostProfile> profiles = new TreeMap<>();
    private final Map<String, Long> firstLives = new TreeMap<>();
    private final NavigableMap<String, Set<String>> byDevice = new TreeMap<>();
    private final Map<String, Set<String>> byLabel = new HashMap<>();
    private final NavigableMap<String, String> regions = new TreeMap<>();
    private List<Integer> indexedSizes = List.of();
    private boolean trial;
    private final Set<String> leavingStations = new TreeSet<>();
    private long footprint;

    HostDirectory(DeviceRegister register) {
        this.register = register;
    }

    public HostProfile profile(String host) {
        return profiles.getOrDefault(host, HostProfile.NONE);
    }

    /** The first {@link SpoolLife} that the host has reported. */
    public long firstLife(String host) {
        return firstLives.getOrDefault(host, SpoolLife.NONE);
    }

    void noteLife(String host, long life) {
        if (life != SpoolLife.NONE) {
            firstLives.putIfAbsent(host, life);
        }
    }

    /** Whether that record would change nothing. */
    public boolean has(RosterRecord.Described described) {
        return profile(described.host()).equals(described.profile())
                && (described.life() == SpoolLife.NONE || firstLives.containsKey(described.host()));
    }

    void apply(RosterRecord.Described described) {
        put(described.host(), described.profile());
        noteLife(described.host(), described.life());
    }

    private void put(String host, HostProfile profile) {
        HostProfile old = profile(host);
        footprint += footprintOf(profile) - footprintOf(old);
        reindex(byLabel, host, old.labels(), profile.labels());
        reindex(byDevice, host, old.devices(), profile.devices());
        if (profile.stationHosts().isEmpty()) {
            leavingStations.remove(host);
        } else {
            leavingStations.add(host);
        }
        profiles.compute(host, (_, _) -> profile.equals(HostProfile.NONE) ? null : profile);
    }

    /** The hosts whose profiles have {@link HostProfile#stationHosts}. Only to be read. */
    public Set<String> leavingStations() {
        return leavingStations;
    }

    long footprint() {
        return footprint + (long) Footprint.ITEM * firstLives.size();
    }

    /** With a place in an index for each name. */
    private static long footprintOf(HostProfile profile) {
        return Stream.of(profile.labels(), profile.devices(), profile.stationHosts())
                .flatMap(List::stream)
                .mapToLong(name -> Footprint.ENTRY + Footprint.ofChars(name))
                .sum();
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
            firstLives.keySet().removeIf(host -> entries.contains(RosterState.revocationOfHost(host)));
        }
    }

    /** The hosts of the map that match each of the first filters: at least one, and as many as fit an answer. */
    public List<RosterAnswer.Found> find(List<HostFilter> filters, ClusterMap map) {
        index(map);
        List<RosterAnswer.Found> lists = new ArrayList<>();
        for (int names = 0;
                lists.size() < filters.size() && names < ANSWER_NAMES;
                names += lists.getLast().hosts().size()) {
            HostFilter filter = filters.get(lists.size());
            lists.add(new RosterAnswer.Found(
                    find(filter), hostOf(filter.device()), register.handovers.movesOf(filter.device())));
        }
        return lists;
    }

    private void index(ClusterMap map) {
        // Nothing changes its region or its machine, and whatever leaves the map is revoked.
        List<Integer> sizes =
                List.of(map.servers().size(), map.hosts().size(), map.revoked().size());
        if (!indexedSizes.equals(sizes)) {
            // New hosts come last.
            boolean onlyGrew = !indexedSizes.isEmpty()
                    && indexedSizes.getLast().equals(sizes.getLast())
                    && regions.size() <= map.hosts().size();
            indexedSizes = sizes;
            trial = !map.servers().isEmpty() && map.trial();
            if (!onlyGrew) {
                regions.clear();
            }
            map.hosts()
                    .subList(regions.size(), map.hosts().size())
                    .forEach(host -> regions.put(host.name(), host.region()));
        }
    }

    /** Empty if it has none. All of a trial cluster's keys are in one folder, so there a host's word is the operator's. */
    private String hostOf(String device) {
        String assigned = register.hostOf(device);
        return assigned.isEmpty() && trial && reporters(device).size() == 1
                ? reporters(device).iterator().next()
                : assigned;
    }

    public Set<String> reporters(String device) {
        return byDevice.getOrDefault(device, Set.of());
    }

    public RosterAnswer.Devices list(RosterRequest.ListDevices request, ClusterMap map) {
        index(map);
        int limit = Math.clamp(request.limit(), 1, RosterRequest.ListDevices.MOST);
        List<String> names = Stream.of(register.devices(), byDevice.navigableKeySet())
                .flatMap(all -> all.tailSet(request.after(), false).stream().limit(limit + 1))
                .distinct()
                .sorted()
                .toList();
        return new RosterAnswer.Devices(
                names.stream()
                        .limit(limit)
                        .map(name -> new RosterAnswer.Device(
                                name,
                                hostOf(name),
                                reporters(name).stream().limit(LISTED_REPORTS).toList(),
                                reporters(name).size()))
                        .toList(),
                names.size() > limit);
    }

    /** By host, the devices that it alone reports. */
    public Map<String, List<String>> uncontested() {
        return HostProfile.uncontested(profiles);
    }

    private List<String> find(HostFilter filter) {
        List<Set<String>> required = new ArrayList<>();
        if (!filter.device().isEmpty()) {
            required.add(reporters(filter.device()));
        }
        filter.labels().forEach(label -> required.add(byLabel.getOrDefault(label, Set.of())));
        required.add(regions.keySet());
        return required.getFirst().stream()
                .filter(host -> required.stream().skip(1).allMatch(hosts -> hosts.contains(host)))
                .filter(host -> filter.region().isEmpty() || filter.region().equals(regions.get(host)))
                .toList();
    }

    Stream<RosterRecord> asRecords() {
        return Stream.concat(profiles.keySet().stream(), firstLives.keySet().stream())
                .distinct()
                .map(host -> new RosterRecord.Described(host, profile(host), firstLife(host)));
    }
}
