package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.mail.Backlog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts pieces from any place in a parcel, whose items are its cargo's parts and then those of its backlog. It keeps only one
 * part encoded, and only until that has been cut to its end.
 */
public final class Cutter {
    /** It gives offsets their meaning, so it is part of the format. */
    private static final int MAIL_PART_BYTES = 32 << 10;

    /** What one piece holds, and where the next begins. */
    public record Cut(List<Fragment> fragments, Position to) {}

    /** The items from {@code first} until {@code end}. */
    private record Part(long first, long end, Slice bytes) {}

    private final List<Supplier<Slice>> parts;
    private final @Nullable Backlog backlog;
    private final long items;
    private @Nullable Part open;

    /** The backlog must not be released meanwhile. */
    public Cutter(Cargo cargo, @Nullable Backlog backlog) {
        this.parts = cargo.parts();
        this.backlog = backlog;
        this.items = parts.size() + (backlog == null ? 0 : backlog.size());
    }

    public Cut cut(Position from, int pieceBytes) {
        List<Fragment> fragments = new ArrayList<>(2);
        long item = from.item();
        int offset = from.offset();
        for (int room = pieceBytes; room > 0 && item < items; ) {
            Part part = open != null && open.first() == item ? open : encode(item);
            Slice bytes = part.bytes();
            int length = Math.min(room, bytes.length() - offset);
            fragments.add(new Fragment(
                    item >= parts.size(), bytes.length(), new Slice(bytes.array(), bytes.from() + offset, length)));
            room -= length;
            offset += length;
            open = offset < bytes.length() ? part : null;
            if (open == null) {
                item = part.end();
                offset = 0;
            }
        }
        return new Cut(fragments, item == items ? Position.END : new Position(item, offset));
    }

    private Part encode(long item) {
        if (item < parts.size()) {
            return new Part(item, item + 1, parts.get((int) item).get());
        }
        Backlog mail = Objects.requireNonNull(backlog);
        Backlog.Piece piece = mail.piece(item - parts.size(), MAIL_PART_BYTES);
        long weight = Math.min(mail.footprint(), MAIL_PART_BYTES + MAIL_PART_BYTES / 8);
        return new Part(item, item + piece.size(), Pieces.encode(Backlog.Piece.class, piece, weight));
    }
}
