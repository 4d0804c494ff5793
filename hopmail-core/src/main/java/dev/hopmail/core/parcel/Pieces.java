package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Labelled;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;

/** An encoded value, cut up so that a large one shares its link and its log with mail. */
public final class Pieces {
    private final Slice encoded;
    private final int pieceBytes;

    public <T> Pieces(Class<T> type, T value, long weight, int pieceBytes) {
        this.encoded = encode(type, value, weight);
        this.pieceBytes = pieceBytes;
    }

    /** {@code weight} is about the result's length, which spares copies. */
    public static <T> Slice encode(Class<T> type, T value, long weight) {
        Out out = new Out((int) weight + 512);
        Labelled.write(Codec.of(type), out, value, Codec.FORMAT);
        return new Slice(out.array(), 0, out.size());
    }

    public int count() {
        return Math.ceilDiv(encoded.length(), pieceBytes);
    }

    public Slice slice(int index) {
        return slice(index * pieceBytes, pieceBytes);
    }

    public Slice slice(int from, int mostBytes) {
        return new Slice(encoded.array(), from, Math.min(mostBytes, encoded.length() - from));
    }

    public int bytes() {
        return encoded.length();
    }
}
