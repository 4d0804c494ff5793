package dev.hopmail.core.restore;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.parcel.Inbound;
import dev.hopmail.core.parcel.Parcel;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Finds proof that groups' logs end at different moments. Parcels show it in any release's logs. Mail shows it only in
 * those of 0.4.0, which say which entries of other groups they rest on.
 */
final class Evenness {
    private record Channel(int source, int target) {}

    private final ClusterMap map;
    private final Remains remains;
    private final Map<Channel, Long> issued = new HashMap<>();
    private final Map<Channel, Set<Long>> kept = new HashMap<>();
    private final Map<Channel, Inbound.Landed> landed = new HashMap<>();
    private final Set<String> found = new LinkedHashSet<>();

    Evenness(ClusterMap map, Remains remains) {
        this.map = map;
        this.remains = remains;
    }

    void sent(int source, Map<Integer, Long> numbers, Collection<Parcel> parcels) {
        numbers.forEach((target, last) -> issued.put(new Channel(source, target), last));
        for (Parcel parcel : parcels) {
            kept.computeIfAbsent(new Channel(source, parcel.id().group()), _ -> new HashSet<>())
                    .add(parcel.id().number());
        }
    }

    void landed(int target, List<Inbound.Landed> channels) {
        channels.forEach(channel -> landed.put(new Channel(channel.source(), target), channel));
    }

    void restsOn(int group, Map<Integer, LogPosition> positions) {
        positions.forEach((other, position) -> {
            if (remains.log(other) != null && position.after(remains.end(other))) {
                later(group, other);
            }
        });
    }

    /** Once every group has been counted. Each is a clause such as "depot 4 is later than home 1". */
    List<String> conflicts() {
        landed.forEach((channel, numbers) -> {
            long highest = numbers.above().stream().reduce(numbers.low(), Math::max);
            if (highest > issued.getOrDefault(channel, 0L)) {
                later(channel.target(), channel.source());
            }
        });
        issued.forEach((channel, last) -> {
            Inbound.Landed numbers = landed.getOrDefault(channel, new Inbound.Landed(channel.source(), 0, List.of()));
            Set<Long> waiting = kept.getOrDefault(channel, Set.of());
            if (!inMap(channel.target())
                    || !LongStream.rangeClosed(numbers.low() + 1, last)
                            .allMatch(n -> waiting.contains(n) || numbers.has(n))) {
                later(channel.source(), channel.target());
            }
        });
        return found.stream().sorted().toList();
    }

    private boolean inMap(int group) {
        return map.groups().stream().anyMatch(each -> each.id() == group);
    }

    private void later(int group, int other) {
        found.add(label(group) + " is later than " + label(inMap(other) ? other : ClusterMap.ROSTER));
    }

    private String label(int id) {
        return map.groups().stream()
                .filter(group -> group.id() == id)
                .map(ClusterMap.Group::label)
                .findAny()
                .orElse("group " + id);
    }
}
