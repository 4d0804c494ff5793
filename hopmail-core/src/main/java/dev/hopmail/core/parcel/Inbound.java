package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.Invariant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The replicated receiving ends of a depot's channels. It never refuses a parcel, and never takes one twice. */
public final class Inbound {
    /** Which of one channel's numbers have landed: all up to {@code low}, and a set, as small parcels overtake big ones. */
    public record Landed(int source, long low, List<Long> above) {
        public boolean has(long number) {
            return number <= low || above.contains(number);
        }
    }

    /** Consecutive pieces of a parcel. */
    public record Partial(
            Parcel.Id id,
            int count,
            List<Slice> pieces,
            @Since(3) int format) {}

    private static final class Channel {
        long low;
        final NavigableSet<Long> above = new TreeSet<>();
    }

    /** A parcel's first pieces, which lie end to end in an array with room for all, so that the last needs no joining. */
    private static final class Assembly {
        final Partial partial;
        final Out bytes;

        Assembly(Parcel.Id id, int count, int format, Slice first) {
            partial = new Partial(id, count, new ArrayList<>(), format);
            bytes = new Out(Math.multiplyExact(count, first.length()));
        }

        void add(Slice piece) {
            bytes.writeRaw(piece.array(), piece.from(), piece.length());
            partial.pieces().add(new Slice(bytes.array(), bytes.size() - piece.length(), piece.length()));
        }
    }

    private final Map<Integer, Channel> channels = new TreeMap<>();
    private final Map<Parcel.Id, Assembly> partials = new LinkedHashMap<>();

    /** As {@link ParcelFrame.Have#pieces}. */
    public int have(Parcel.Id id) {
        return have(id, Codec.FORMAT);
    }

    /** An upgraded source cuts its parcel into other bytes, so pieces of another format count for nothing. */
    private int have(Parcel.Id id, int format) {
        Channel channel = channels.get(id.group());
        if (channel != null && (id.number() <= channel.low || channel.above.contains(id.number()))) {
            return ParcelFrame.Have.ALL;
        }
        Assembly begun = partials.get(id);
        return begun == null || begun.partial.format() != format
                ? 0
                : begun.partial.pieces().size();
    }

    /** Takes a piece if it is the next, and gives the cargo if that completes it. That may borrow from the piece. */
    public @Nullable Cargo add(int source, ParcelFrame.Piece piece) {
        Parcel.Id id = new Parcel.Id(source, piece.number());
        if (piece.index() != have(id, piece.format())) {
            return null;
        }
        Slice whole = piece.count() == 1 ? piece.bytes() : join(id, piece);
        if (whole == null) {
            return null;
        }
        partials.remove(id);
        Channel channel = channels.computeIfAbsent(source, _ -> new Channel());
        channel.above.add(piece.number());
        while (channel.above.remove(channel.low + 1)) {
            channel.low++;
        }
        return Codec.of(Cargo.class).decode(whole, piece.format());
    }

    /** Keeps a piece, and gives all of them if it is the last. */
    private @Nullable Slice join(Parcel.Id id, ParcelFrame.Piece piece) {
        Assembly assembly = partials.compute(
                id,
                (_, begun) -> begun != null && piece.index() > 0
                        ? begun
                        : new Assembly(id, piece.count(), piece.format(), piece.bytes()));
        Invariant.check(assembly.partial.count() == piece.count(), "a parcel is always cut into the same pieces");
        assembly.add(piece.bytes());
        return piece.index() + 1 < piece.count() ? null : new Slice(assembly.bytes.array(), 0, assembly.bytes.size());
    }

    /** The highest number of which it has any piece. */
    public long takenFrom(int source) {
        Channel channel = channels.get(source);
        long highest = channel == null ? 0 : channel.above.isEmpty() ? channel.low : channel.above.last();
        for (Parcel.Id begun : partials.keySet()) {
            highest = begun.group() == source ? Math.max(highest, begun.number()) : highest;
        }
        return highest;
    }

    public List<Landed> landed() {
        List<Landed> all = new ArrayList<>();
        channels.forEach((source, channel) -> all.add(new Landed(source, channel.low, List.copyOf(channel.above))));
        return all;
    }

    /** One for each piece, in order, so that a snapshot need not copy a whole parcel. */
    public List<Partial> partials() {
        return partials.values().stream()
                .map(assembly -> assembly.partial)
                .flatMap(partial -> partial.pieces().stream()
                        .map(piece -> new Partial(partial.id(), partial.count(), List.of(piece), partial.format())))
                .toList();
    }

    public void clear() {
        channels.clear();
        partials.clear();
    }

    public void restore(Landed landed) {
        Channel channel = channels.computeIfAbsent(landed.source(), _ -> new Channel());
        channel.low = landed.low();
        channel.above.addAll(landed.above());
    }

    public void restore(Partial partial) {
        Assembly assembly = partials.computeIfAbsent(
                partial.id(),
                id -> new Assembly(
                        id, partial.count(), partial.format(), partial.pieces().getFirst()));
        partial.pieces().forEach(assembly::add);
    }

    /** There are few partials. */
    public long footprint() {
        long bytes = 0;
        if (!partials.isEmpty()) {
            for (Assembly assembly : partials.values()) {
                bytes += assembly.bytes.array().length;
            }
        }
        return bytes;
    }
}
