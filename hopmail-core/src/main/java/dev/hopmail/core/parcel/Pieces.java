package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;

/** An encoded value, cut up so that a large one shares its link and its log with mail. */
public final class Pieces {
    private final Out encoded;
    private final int pieceBytes;

    public <T> Pieces(Class<T> type, T value, long weight, int pieceBytes) {
        this.encoded = new Out((int) weight + 512);
        this.pieceBytes = pieceBytes;
        Codec.of(type).write(encoded, value);
    }

    public int count() {
        return Math.ceilDiv(encoded.size(), pieceBytes);
    }

    public Slice slice(int index) {
        int from = index * pieceBytes;
        return new Slice(encoded.array(), from, Math.min(pieceBytes, encoded.size() - from));
    }

    public int bytes() {
        return encoded.size();
    }
}
