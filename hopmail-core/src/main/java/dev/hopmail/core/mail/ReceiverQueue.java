package dev.hopmail.core.mail;

import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of an outbox that is for one receiver, oldest first. */
public final class ReceiverQueue {
    /** The leader's record of what it has transmitted. */
    public interface Tracker {
        /** Brings it into the cache. The result means nothing. */
        long peek();
    }

    static final int BACKLOG_MESSAGES = 1_000;
    public static final int BACKLOG_BYTES = 4 << 20;

    private final String receiver;
    private final List<Outbox.Outgoing> queue = new ArrayList<>(1);
    // Letters before this one have been settled. They are removed in bulk, so that a long queue settles as cheaply as a
    // short.
    private int head;
    private long bytes;
    private long footprint;
    // Of all that it has ever held. They spare most searches a look at the letters.
    private long highestSeq;
    private long lowestSeq = Long.MAX_VALUE;

    /** Not replicated. It is kept here to spare each acknowledgment a lookup. */
    public @Nullable Tracker tracker;

    ReceiverQueue(String receiver) {
        this.receiver = receiver;
    }

    void add(Outbox.Outgoing outgoing) {
        queue.add(outgoing);
        highestSeq = outgoing.letter().seq();
        lowestSeq = Math.min(lowestSeq, highestSeq);
        bytes += outgoing.letter().bytes();
        footprint += outgoing.letter().footprint();
    }

    void removeThrough(long seq) {
        while (size() > 0 && seq(0) <= seq) {
            get(0).letter().content().release();
            // The newest stands in, so that the settled letter can be collected.
            uncount(queue.set(head++, queue.getLast()));
        }
        if (size() == 0) {
            queue.clear();
            head = 0;
        } else if (head > size()) {
            queue.subList(0, head).clear();
            head = 0;
        }
    }

    List<Outbox.Outgoing> remove(long seq, long through) {
        int index = indexOf(seq);
        if (index < 0) {
            return List.of();
        }
        List<Outbox.Outgoing> range = queue.subList(head + index, head + indexAfter(through));
        List<Outbox.Outgoing> removed = List.copyOf(range);
        removed.forEach(this::uncount);
        range.clear();
        return removed;
    }

    private void uncount(Outbox.Outgoing outgoing) {
        bytes -= outgoing.letter().bytes();
        footprint -= outgoing.letter().footprint();
    }

    long footprint() {
        return size() == 0 ? 0 : Footprint.QUEUE + footprint;
    }

    List<Outbox.Outgoing> copy() {
        return List.copyOf(queue.subList(head, queue.size()));
    }

    /** The position of that number, or -1. */
    public int indexOf(long seq) {
        if (seq < lowestSeq || seq > highestSeq) {
            return -1;
        }
        int index = indexAfter(seq) - 1;
        return index >= 0 && seq(index) == seq ? index : -1;
    }

    /** The position of the first letter with a higher number, or the size. */
    public int indexAfter(long seq) {
        int low = seq >= highestSeq ? size() : 0;
        for (int high = size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (seq(middle) <= seq) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Brings its oldest letter and its tracker into the cache. The result means nothing. */
    long peek() {
        return get(0).letter().bytes() + (tracker == null ? 0 : tracker.peek());
    }

    public String receiver() {
        return receiver;
    }

    public Outbox.Outgoing get(int index) {
        return queue.get(head + index);
    }

    public long seq(int index) {
        return get(index).letter().seq();
    }

    public int size() {
        return queue.size() - head;
    }

    public long bytes() {
        return bytes;
    }

    /** Past the soft cap, at which the sender's timers wait. */
    public boolean backlogged() {
        return size() >= BACKLOG_MESSAGES || bytes >= BACKLOG_BYTES;
    }
}
