package dev.hopmail.core.mail;

import dev.hopmail.core.node.Invariant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * The letters that stand behind the head of a mailbox: first the {@link Segment}s that its agent has left in depots, and then the
 * <b>rear</b>, which has been saved since. It lasts until the last segment has been fetched. Notices are never in it. See docs/internals/tails.md.
 */
public final class Tail {
    /** The rear is written after the mailbox's own entries, of which there are {@code ahead}. */
    public record Image(List<Segment> segments, int ahead) {}

    /** It spills as any mailbox does. */
    private static final class Rear extends MailHeader {
        Rear(MailHeader agent) {
            super(agent.name, agent.store);
        }
    }

    private final MailHeader agent;
    private final Rear rear;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>(2);

    // Sums over the segments.
    private long letters;
    private long bytes;

    /** While its agent is being restored: how many entries are still to come before the rear's. */
    private int owed;

    Tail(MailHeader agent) {
        this.agent = agent;
        this.rear = new Rear(agent);
    }

    Tail(MailHeader agent, Image image) {
        this(agent);
        image.segments().forEach(this::addLast);
        owed = image.ahead();
    }

    Image image() {
        return new Image(List.copyOf(segments), agent.mailboxSize + owed);
    }

    /** Where the next entry that is restored belongs. */
    Mailbox nextToRestore() {
        return takeOwed(1) == 1 ? agent.mailbox() : rear();
    }

    /** How many of the next so many entries that are restored belong to the head. */
    int takeOwed(int entries) {
        int ahead = Math.min(owed, entries);
        owed -= ahead;
        return ahead;
    }

    Mailbox rear() {
        return rear.mailbox();
    }

    void addFirst(Segment segment) {
        segments.addFirst(segment);
        count(segment, 1);
    }

    void addLast(Segment segment) {
        segments.addLast(segment);
        count(segment, 1);
    }

    private void count(Segment segment, int sign) {
        letters += sign * segment.letters();
        bytes += sign * segment.bytes();
        agent.store.inMailboxes += sign * segment.letters();
    }

    /** Oldest first, and never none. */
    public Collection<Segment> segments() {
        return Collections.unmodifiableCollection(segments);
    }

    public Segment first() {
        return segments.getFirst();
    }

    /** Whether that is the place of the next letter to be fetched. */
    public boolean isAt(long number, long position) {
        return first().number() == number && first().next() == position;
    }

    /** Adds the first segment's next letters to the head. Says whether they were its last. */
    public boolean fetched(List<Entry> next) {
        Segment before = segments.removeFirst();
        Invariant.atMost("a piece lies within its segment", next.size(), before.letters());
        count(before, -1);
        next.forEach(agent.mailbox()::add);
        Segment after =
                before.after(next.size(), next.stream().mapToLong(Entry::bytes).sum());
        if (after.letters() > 0) {
            addFirst(after);
        }
        endIfEmpty();
        return after.letters() == 0;
    }

    /** Gives up those segments, unfetched. */
    public void drop(Predicate<Segment> which) {
        segments.stream().filter(which).forEach(segment -> count(segment, -1));
        segments.removeIf(which);
        endIfEmpty();
    }

    private void endIfEmpty() {
        if (segments.isEmpty()) {
            agent.tail = null;
            agent.mailbox().takeAll(rear().copyOfHead());
            rear().discard();
        }
    }

    /** Drops all of it. */
    void discard() {
        rear().discard();
        drop(_ -> true);
    }

    long size() {
        return letters + rear.mailboxSize;
    }

    long bytes() {
        return bytes + rear.mailboxBytes;
    }

    /** Of the segments alone. */
    public long lettersAway() {
        return letters;
    }

    /** That of the rear, which is all that its depot holds. */
    long footprint() {
        return rear.mailboxFootprint;
    }
}
