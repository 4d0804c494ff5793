package dev.hopmail.core.parcel;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** Compares what copies of groups say of the two ends of each channel. In copies of one moment, the ends agree. */
public final class ChannelEnds {
    /** The parcels from one group to another. */
    public record Channel(int source, int target) {}

    private final Map<Channel, Long> issued = new HashMap<>();
    private final Map<Channel, Set<Long>> kept = new HashMap<>();
    private final Map<Channel, Inbound.Landed> landed = new HashMap<>();

    /** The last number that a group has issued for each target. */
    public void issued(int source, Map<Integer, Long> numbers) {
        numbers.forEach((target, last) -> issued.put(new Channel(source, target), last));
    }

    /** A parcel that its source still has. */
    public void kept(int source, Parcel.Id parcel) {
        kept.computeIfAbsent(new Channel(source, parcel.group()), _ -> new HashSet<>())
                .add(parcel.number());
    }

    public void landed(int target, List<Inbound.Landed> channels) {
        channels.forEach(channel -> landed.put(new Channel(channel.source(), target), channel));
    }

    public boolean hasLanded(int source, Parcel.Id parcel) {
        return landedOn(new Channel(source, parcel.group())).has(parcel.number());
    }

    /** The channels for which a source has issued numbers. */
    public List<Channel> used() {
        return List.copyOf(issued.keySet());
    }

    /** The channels whose target has a parcel that their source has not sent. */
    public List<Channel> withUnsent() {
        return landed.keySet().stream().filter(this::hasUnsent).toList();
    }

    /** The channels whose source has dropped a parcel that their target lacks. */
    public List<Channel> withDropped() {
        return issued.keySet().stream().filter(this::hasDropped).toList();
    }

    private boolean hasUnsent(Channel channel) {
        Inbound.Landed taken = landedOn(channel);
        return taken.above().stream().reduce(taken.low(), Math::max) > issued.getOrDefault(channel, 0L);
    }

    private boolean hasDropped(Channel channel) {
        Inbound.Landed taken = landedOn(channel);
        Set<Long> waiting = kept.getOrDefault(channel, Set.of());
        return !LongStream.rangeClosed(taken.low() + 1, issued.getOrDefault(channel, 0L))
                .allMatch(number -> waiting.contains(number) || taken.has(number));
    }

    private Inbound.Landed landedOn(Channel channel) {
        return landed.getOrDefault(channel, new Inbound.Landed(channel.source(), 0, List.of()));
    }
}
