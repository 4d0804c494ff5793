package dev.hopmail.core.mail;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The contents that borrow from log entries. Each has its own copy made once enough has been applied since, or a few
 * letters that wait for long could keep any amount of the log in memory.
 */
public final class Loans {
    /** Less than the log caches anyway, and at full speed more than is applied before a letter is acknowledged. */
    static final long TERM_BYTES = 4 << 20;

    private static final int LOT_BYTES = 32 << 10;

    /** Contents that were made at about the same time. Usually all are released, and none has to be looked at again. */
    static final class Lot {
        private final long end;
        private List<Content> contents = new ArrayList<>(LOT_BYTES / 256);
        private int outstanding;

        private Lot(long end) {
            this.end = end;
        }

        void returned() {
            if (--outstanding == 0) {
                contents = new ArrayList<>();
            }
        }
    }

    private final ArrayDeque<Lot> lots = new ArrayDeque<>();
    private Lot open = new Lot(LOT_BYTES);
    private long applied;

    /** Borrows a range of an array that will never change. See {@link Content} for what it must hold. */
    public Content borrow(byte[] source, int from, int length) {
        Content content = new Content(source, from, length, open);
        open.contents.add(content);
        open.outstanding++;
        return content;
    }

    /** Counts an entry that has been applied. */
    public void applied(int entryBytes) {
        applied += entryBytes;
        if (applied >= open.end) {
            lots.add(open);
            open = new Lot(applied + LOT_BYTES);
        }
        while (!lots.isEmpty() && applied - lots.getFirst().end > TERM_BYTES) {
            lots.remove().contents.forEach(Content::stopBorrowing);
        }
    }
}
