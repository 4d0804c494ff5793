package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Cuts pieces from any place in a parcel. It keeps only one part encoded, and only until that has been cut to its end. */
public final class Cutter {
    /** What one piece holds, and where the next begins. */
    public record Cut(List<Fragment> fragments, Position to) {}

    private final List<Supplier<Slice>> parts;
    private long encodedItem = -1;
    private Slice encoded = Slice.EMPTY;

    public Cutter(Cargo cargo) {
        this.parts = cargo.parts();
    }

    public Cut cut(Position from, int pieceBytes) {
        List<Fragment> fragments = new ArrayList<>(2);
        long item = from.item();
        int offset = from.offset();
        for (int room = pieceBytes; room > 0 && item < parts.size(); ) {
            Slice part = item == encodedItem ? encoded : parts.get((int) item).get();
            int length = Math.min(room, part.length() - offset);
            fragments.add(new Fragment(part.length(), new Slice(part.array(), part.from() + offset, length)));
            room -= length;
            offset += length;
            if (offset < part.length()) {
                encodedItem = item;
                encoded = part;
            } else {
                encodedItem = -1;
                encoded = Slice.EMPTY;
                item++;
                offset = 0;
            }
        }
        return new Cut(fragments, item == parts.size() ? Position.END : new Position(item, offset));
    }
}
