package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import java.util.ArrayList;
import java.util.List;

/** Cuts parcels as a leader does. */
public final class Parcels {
    private Parcels() {}

    /** The pieces of parcel number 1, from there to its end. */
    public static List<ParcelFrame.Piece> cut(Cutter cutter, Position from, int pieceBytes) {
        List<ParcelFrame.Piece> pieces = new ArrayList<>();
        for (Position next = from; !next.isEnd(); next = pieces.getLast().to()) {
            Cutter.Cut cut = cutter.cut(next, pieceBytes);
            pieces.add(new ParcelFrame.Piece(1, next, cut.to(), cut.fragments(), null, Codec.FIRST_LEVEL, null));
        }
        return pieces;
    }
}
