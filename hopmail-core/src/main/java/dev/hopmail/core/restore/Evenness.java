package dev.hopmail.core.restore;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.parcel.ChannelEnds;
import dev.hopmail.core.parcel.Inbound;
import dev.hopmail.core.parcel.Parcel;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds proof that groups' logs end at different moments. Parcels show it in any release's logs. Mail shows it only in
 * those of 0.4.0, which say which entries of other groups they rest on.
 */
final class Evenness {
    private final ClusterMap map;
    private final Remains remains;
    private final ChannelEnds ends = new ChannelEnds();
    private final Set<String> found = new LinkedHashSet<>();

    Evenness(ClusterMap map, Remains remains) {
        this.map = map;
        this.remains = remains;
    }

    void sent(int source, Map<Integer, Long> numbers, Collection<Parcel> parcels) {
        ends.issued(source, numbers);
        parcels.forEach(parcel -> ends.kept(source, parcel.id()));
    }

    void landed(int target, List<Inbound.Landed> channels) {
        ends.landed(target, channels);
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
        ends.withUnsent().forEach(channel -> later(channel.target(), channel.source()));
        ends.withDropped().forEach(channel -> later(channel.source(), channel.target()));
        ends.used().stream()
                .filter(channel -> !inMap(channel.target()))
                .forEach(channel -> later(channel.source(), channel.target()));
        remains.undone().forEach(found::add);
        return found.stream().sorted().toList();
    }

    /** Whether a group has let go of a parcel that its target does not have. */
    boolean lacksParcels() {
        return !ends.withDropped().isEmpty() || ends.used().stream().anyMatch(channel -> !inMap(channel.target()));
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
