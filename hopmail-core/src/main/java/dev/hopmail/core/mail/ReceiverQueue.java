package dev.hopmail.core.mail;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of an outbox that is for one receiver, oldest first. */
public final class ReceiverQueue {
    /** The leader's record of what it has transmitted. */
    public interface Tracker {}

    private static final int BACKLOG_MESSAGES = 1_000;
    private static final int BACKLOG_BYTES = 4 << 20;

    private final String receiver;
    private final List<Outbox.Outgoing> queue = new ArrayList<>(1);
    private long bytes;
    private long settled;
    // Spares the usual acknowledgment, which is for all of it, a walk through the letters.
    private long highestSeq;

    /** Not replicated. It is kept here to spare each acknowledgment a lookup. */
    public @Nullable Tracker tracker;

    ReceiverQueue(String receiver) {
        this.receiver = receiver;
    }

    void add(Outbox.Outgoing outgoing) {
        queue.add(outgoing);
        highestSeq = outgoing.letter().seq();
        bytes += outgoing.letter().bytes();
    }

    void removeThrough(long seq) {
        if (seq >= highestSeq) {
            settled += queue.size();
            queue.clear();
            bytes = 0;
            return;
        }
        int count = 0;
        while (count < queue.size() && seq(count) <= seq) {
            bytes -= queue.get(count++).letter().bytes();
        }
        queue.subList(0, count).clear();
        settled += count;
    }

    List<Outbox.Outgoing> removeFrom(long seq) {
        int index = indexOf(seq);
        List<Outbox.Outgoing> tail = queue.subList(index < 0 ? queue.size() : index, queue.size());
        List<Outbox.Outgoing> removed = List.copyOf(tail);
        removed.forEach(outgoing -> bytes -= outgoing.letter().bytes());
        tail.clear();
        return removed;
    }

    List<Outbox.Outgoing> copy() {
        return List.copyOf(queue);
    }

    /** The position of that number, or -1. */
    public int indexOf(long seq) {
        for (int i = 0; i < queue.size() && seq(i) <= seq; i++) {
            if (seq(i) == seq) {
                return i;
            }
        }
        return -1;
    }

    public String receiver() {
        return receiver;
    }

    public Outbox.Outgoing get(int index) {
        return queue.get(index);
    }

    public long seq(int index) {
        return queue.get(index).letter().seq();
    }

    public int size() {
        return queue.size();
    }

    public long bytes() {
        return bytes;
    }

    /** Messages removed from the front since this copy was made. */
    public long settled() {
        return settled;
    }

    /** Past the soft cap, at which the sender's timers wait. */
    public boolean backlogged() {
        return queue.size() >= BACKLOG_MESSAGES || bytes >= BACKLOG_BYTES;
    }
}
