package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.Backlog;
import java.util.ArrayDeque;
import java.util.function.Function;

/** The backlogs that a snapshot has pinned and has yet to write. It reads them one piece at a time. */
final class BacklogStreams {
    private record Pinned(Backlog backlog, Function<Backlog.Piece, DepotItem> asItem) {}

    private final ArrayDeque<Pinned> left = new ArrayDeque<>();
    /** Of the first's items. */
    private long written;

    void add(Backlog backlog, Function<Backlog.Piece, DepotItem> asItem) {
        if (backlog.size() > 0) {
            left.add(new Pinned(backlog, asItem));
        }
    }

    boolean hasNext() {
        return !left.isEmpty();
    }

    DepotItem next(int maxBytes) {
        Pinned first = left.element();
        Backlog.Piece piece = first.backlog().piece(written, maxBytes);
        written += piece.size();
        if (written == first.backlog().size()) {
            releaseFirst();
        }
        return first.asItem().apply(piece);
    }

    void abandon() {
        while (hasNext()) {
            releaseFirst();
        }
    }

    private void releaseFirst() {
        left.remove().backlog().release();
        written = 0;
    }
}
