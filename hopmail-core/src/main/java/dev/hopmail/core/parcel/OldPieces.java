package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Observer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replays the parcels of formats 1 to 4, which were encoded whole and cut into numbered pieces. */
public final class OldPieces {
    /** {@code format} is that of the cargo's bytes, or 0 for any before 3. */
    public record Piece(
            long number,
            int index,
            int count,
            Slice bytes,
            Observer.@Nullable Hop hop,
            @Since(3) int format,
            @Since(4) @Nullable LastRestore restore) {}

    /** Consecutive pieces of a parcel. */
    public record Partial(
            Parcel.Id id,
            int count,
            List<Slice> pieces,
            @Since(3) int format) {}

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

    private final Map<Parcel.Id, Assembly> partials = new LinkedHashMap<>();

    /** Takes a piece if it is the next, and gives all of them if it is the last. */
    @Nullable
    Slice add(Parcel.Id id, Piece piece) {
        Assembly begun = partials.get(id);
        int have = begun == null || begun.partial.format() != piece.format()
                ? 0
                : begun.partial.pieces().size();
        if (piece.index() != have) {
            return null;
        }
        if (piece.count() == 1) {
            return piece.bytes();
        }
        Assembly assembly =
                begun != null && have > 0 ? begun : new Assembly(id, piece.count(), piece.format(), piece.bytes());
        partials.put(id, assembly);
        Invariant.check(assembly.partial.count() == piece.count(), "a parcel is always cut into the same pieces");
        assembly.add(piece.bytes());
        return piece.index() + 1 < piece.count() ? null : new Slice(assembly.bytes.array(), 0, assembly.bytes.size());
    }

    /** The parcels of which it has pieces. Removing one drops those. */
    Set<Parcel.Id> begun() {
        return partials.keySet();
    }

    /** One for each piece, in order, so that a snapshot need not copy a whole parcel. */
    public List<Partial> partials() {
        return partials.values().stream()
                .map(assembly -> assembly.partial)
                .flatMap(partial -> partial.pieces().stream()
                        .map(piece -> new Partial(partial.id(), partial.count(), List.of(piece), partial.format())))
                .toList();
    }

    public void restore(Partial partial) {
        Assembly assembly = partials.computeIfAbsent(
                partial.id(),
                id -> new Assembly(
                        id, partial.count(), partial.format(), partial.pieces().getFirst()));
        partial.pieces().forEach(assembly::add);
    }

    long footprint() {
        return partials.isEmpty()
                ? 0
                : partials.values().stream()
                        .mapToLong(assembly -> assembly.bytes.array().length)
                        .sum();
    }
}
