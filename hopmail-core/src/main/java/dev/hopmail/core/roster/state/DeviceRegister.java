package dev.hopmail.core.roster.state;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The operators' record of which host has each device. Nothing that a host says changes it. */
public final class DeviceRegister {
    private final NavigableMap<String, String> hosts = new TreeMap<>();
    private final Map<String, Integer> counts = new HashMap<>();

    /** By folded name, the devices that are spelt in another way. */
    private final Map<String, Set<String>> spellings = new HashMap<>();

    final Handovers handovers = new Handovers();

    private boolean opened;
    private long footprint;

    long footprint() {
        return footprint + handovers.footprint();
    }

    /** Each order brings its own copy of the host's name, and may be for one device. */
    private static long footprintOf(String device, String host) {
        long spelling = HoldScope.fold(device).equals(device) ? 0 : Footprint.ENTRY + Footprint.ofTexts(device);
        return host.isEmpty() ? 0 : Footprint.ITEM / 2 + Footprint.ofTexts(device, host) + spelling;
    }

    /** Empty if it is not assigned. */
    public String hostOf(String device) {
        return hosts.getOrDefault(device, "");
    }

    /** The devices that a hold on that name would cover. */
    public Stream<String> spellingsOf(String device) {
        String folded = HoldScope.fold(device);
        return Stream.concat(Stream.of(folded), spellings.getOrDefault(folded, Set.of()).stream())
                .filter(hosts::containsKey);
    }

    public Stream<String> hostsOfAnySpelling(String device) {
        return spellingsOf(device).map(this::hostOf);
    }

    /** It reads the whole register. */
    public Stream<String> devicesOf(String host) {
        return hosts.entrySet().stream()
                .filter(entry -> entry.getValue().equals(host))
                .map(Map.Entry::getKey);
    }

    private void index(String device, boolean assigned) {
        String folded = HoldScope.fold(device);
        if (assigned && !folded.equals(device)) {
            spellings.computeIfAbsent(folded, _ -> new TreeSet<>()).add(device);
        } else if (!assigned) {
            spellings.computeIfPresent(folded, (_, names) -> names.remove(device) && names.isEmpty() ? null : names);
        }
    }

    public NavigableSet<String> devices() {
        return hosts.navigableKeySet();
    }

    public int countOf(String host) {
        return counts.getOrDefault(host, 0);
    }

    /** False until it has its first entries: a new cluster's from its machines file, an older one's from its hosts. */
    public boolean opened() {
        return opened;
    }

    void open() {
        opened = true;
    }

    void apply(RosterRecord.Assigned assigned, boolean notesHandovers) {
        for (String device : assigned.devices()) {
            if (notesHandovers && !hosts.getOrDefault(device, assigned.host()).equals(assigned.host())) {
                handovers.add(device);
            }
            footprint += footprintOf(device, assigned.host()) - footprintOf(device, hostOf(device));
            counts.computeIfPresent(hostOf(device), (_, count) -> count == 1 ? null : count - 1);
            index(device, !assigned.host().isEmpty());
            if (assigned.host().isEmpty()) {
                hosts.remove(device);
            } else {
                hosts.put(device, assigned.host());
                counts.merge(assigned.host(), 1, Integer::sum);
            }
        }
        Invariant.atMost("only a host that has a device is counted", counts.size(), hosts.size());
    }

    /** Forgets the devices of the hosts that these entries revoke. */
    void remove(List<String> revoked, boolean notesHandovers) {
        Set<String> entries = Set.copyOf(revoked);
        Predicate<String> gone = host -> entries.contains(RosterState.revocationOfHost(host));
        if (!entries.isEmpty() && counts.keySet().removeIf(gone)) {
            hosts.forEach((device, host) -> {
                if (gone.test(host)) {
                    footprint -= footprintOf(device, host);
                    index(device, false);
                    if (notesHandovers) {
                        handovers.add(device);
                    }
                }
            });
            hosts.values().removeIf(gone);
        }
    }

    Stream<RosterRecord> asRecords() {
        Map<String, List<String>> byHost = new TreeMap<>();
        hosts.forEach((device, host) ->
                byHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(device));
        Stream<RosterRecord> entries = Stream.concat(
                byHost.entrySet().stream().map(host -> new RosterRecord.Assigned(host.getKey(), host.getValue())),
                handovers.asRecords());
        return Stream.concat(entries, opened ? Stream.of(new RosterRecord.RegisterOpened()) : Stream.empty());
    }
}
