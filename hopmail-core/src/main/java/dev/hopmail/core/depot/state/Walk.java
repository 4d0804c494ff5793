package dev.hopmail.core.depot.state;

import java.util.ArrayDeque;
import java.util.Iterator;

/** As {@link Directory#iterator}, but it reads agents into the cache several at a time, so that the waits for memory overlap. */
public final class Walk implements Iterator<Resident> {
    private final Totals totals;
    private final Iterator<Resident> unread;
    private final ArrayDeque<Resident> read = new ArrayDeque<>();
    private final int stride;

    // Stored, so that the compiler keeps the reads.
    long sink;

    /** {@code stride} is about how many its caller takes at once. */
    public Walk(Totals totals, int stride) {
        this.totals = totals;
        this.unread = totals.directory.iterator();
        this.stride = Math.clamp(stride, 1, Lookahead.WIDTH / 2);
    }

    @Override
    public boolean hasNext() {
        dropDeparted();
        return !read.isEmpty() || unread.hasNext();
    }

    @Override
    public Resident next() {
        dropDeparted();
        if (read.isEmpty()) {
            readAhead();
        }
        return read.remove();
    }

    private void dropDeparted() {
        while (!read.isEmpty() && read.getFirst().range == null) {
            read.remove();
        }
    }

    private void readAhead() {
        while (read.size() < stride && unread.hasNext()) {
            read.add(unread.next());
        }
        long sum = 0;
        for (Resident agent : read) {
            sum += agent.peekMailHeader() + agent.peekHeader();
        }
        for (Resident agent : read) {
            sum += agent.foreseeAll();
        }
        sink += sum + totals.mail.arena.readAhead();
    }
}
