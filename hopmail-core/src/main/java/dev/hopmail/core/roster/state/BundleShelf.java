package dev.hopmail.core.roster.state;

import dev.hopmail.core.roster.protocol.Bundle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The roster's code bundles, and the pieces of those still being uploaded. */
public final class BundleShelf {
    /** An abandoned upload is dropped once this many others have begun. */
    private static final int UPLOADS = 3;

    private final TreeMap<Long, Bundle> bundles = new TreeMap<>();
    private final Map<String, TreeMap<Integer, byte[]>> stored = new HashMap<>();
    private final SequencedMap<String, TreeMap<Integer, byte[]>> uploads = new LinkedHashMap<>();

    public List<Bundle> bundles() {
        return List.copyOf(bundles.values());
    }

    @Nullable
    public Bundle bundle(long version) {
        return bundles.get(version);
    }

    public Optional<Bundle> withDigest(String sha256) {
        return bundles.values().stream()
                .filter(bundle -> bundle.sha256().equals(sha256))
                .findFirst();
    }

    /** The newest version is never dropped, so no number is used twice. */
    long nextVersion() {
        return bundles.isEmpty() ? 1 : bundles.lastKey() + 1;
    }

    public byte @Nullable [] piece(Bundle bundle, int index) {
        return Objects.requireNonNull(stored.get(bundle.sha256())).get(index);
    }

    /** Whether the pieces uploaded under that digest are exactly a jar of that size with that digest. */
    public boolean isWhole(String sha256, int bytes) {
        TreeMap<Integer, byte[]> pieces = uploads.get(sha256);
        int count = Math.ceilDiv(bytes, Bundle.PIECE_BYTES);
        if (pieces == null || pieces.size() != count) {
            return false;
        }

        for (int index = 0; index < count; index++) {
            byte[] piece = pieces.get(index);
            if (piece == null || piece.length != Math.min(Bundle.PIECE_BYTES, bytes - index * Bundle.PIECE_BYTES)) {
                return false;
            }
        }
        return Bundle.digestOf(pieces.values()).equals(sha256);
    }

    void put(RosterRecord.Uploaded piece) {
        uploads.computeIfAbsent(piece.sha256(), _ -> new TreeMap<>()).put(piece.index(), piece.bytes());
        if (uploads.size() > UPLOADS) {
            uploads.pollFirstEntry();
        }
    }

    void store(Bundle bundle) {
        bundles.put(bundle.version(), bundle);
        stored.put(bundle.sha256(), Objects.requireNonNull(uploads.remove(bundle.sha256())));
    }

    /** Drops the oldest versions beyond {@link Bundle#KEPT}, other than those two. */
    void trim(long active, long previous) {
        for (Bundle bundle : bundles()) {
            if (bundles.size() > Bundle.KEPT && bundle.version() != active && bundle.version() != previous) {
                bundles.remove(bundle.version());
                stored.remove(bundle.sha256());
            }
        }
    }

    /** Drops all but that upload, those two versions and the newest. */
    void clear(String upload, long active, long previous) {
        for (Bundle bundle : droppable(active, previous)) {
            bundles.remove(bundle.version());
            stored.remove(bundle.sha256());
        }
        uploads.keySet().retainAll(Set.of(upload));
    }

    /** What {@link #clear} would free. */
    public long clearable(String upload, long active, long previous) {
        return droppable(active, previous).stream().mapToLong(Bundle::bytes).sum()
                + uploads.keySet().stream().mapToLong(this::uploaded).sum()
                - uploaded(upload);
    }

    private List<Bundle> droppable(long active, long previous) {
        return bundles.values().stream()
                .filter(bundle -> bundle.version() != active
                        && bundle.version() != previous
                        && bundle.version() != bundles.lastKey())
                .toList();
    }

    /** About how many bytes of that upload are here. */
    public long uploaded(String sha256) {
        TreeMap<Integer, byte[]> pieces = uploads.get(sha256);
        return pieces == null ? 0 : (long) Bundle.PIECE_BYTES * pieces.size();
    }

    List<RosterRecord> asRecords() {
        List<RosterRecord> records = new ArrayList<>();
        BiConsumer<String, TreeMap<Integer, byte[]>> upload = (sha256, pieces) ->
                pieces.forEach((index, bytes) -> records.add(new RosterRecord.Uploaded(sha256, index, bytes)));
        for (Bundle bundle : bundles.values()) {
            upload.accept(bundle.sha256(), Objects.requireNonNull(stored.get(bundle.sha256())));
            records.add(new RosterRecord.Stored(bundle));
        }
        uploads.forEach(upload);
        return records;
    }

    long footprint() {
        // Asked twice in each tick, where a stream took a hundredth of a light server's time.
        long pieces = 0;
        for (var bundle : stored.values()) {
            pieces += bundle.size();
        }
        for (var upload : uploads.values()) {
            pieces += upload.size();
        }
        return Bundle.PIECE_BYTES * pieces;
    }
}
