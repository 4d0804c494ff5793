package dev.hopmail.core.mail;

import dev.hopmail.api.Limits;
import dev.hopmail.core.store.SlabQueue;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An agent's saved and unhandled mail, oldest first. */
public final class Mailbox {
    /** A mailbox as it travels. */
    public record Image(List<Entry> entries, long numbered, boolean closed) {}

    private final MailStore store;
    private final SlabQueue<Entry> entries;
    private long numbered;
    private boolean closed;
    private int size;
    private long bytes;
    private long taken;
    private long footprint;

    public Mailbox(Image image, MailStore store) {
        this.store = store;
        entries = new SlabQueue<>(store.slab);
        image.entries().forEach(this::add);
        numbered = image.numbered();
        closed = image.closed();
    }

    public Image image() {
        return new Image(List.copyOf(entries), numbered, closed);
    }

    /** A number for an entry that has no sender's number. */
    public long nextNumber() {
        return ++numbered;
    }

    public void add(Entry entry) {
        entries.add(entry);
        count(1, entry.bytes(), entry.footprint());
    }

    private void count(int more, long moreBytes, long moreFootprint) {
        size += more;
        bytes += moreBytes;
        footprint += moreFootprint;
        store.inMailboxes += more;
        store.queuesFootprint += moreFootprint;
    }

    /** Nearly always the head. Mail that went to the host before it was saved may stand behind entries that run later. */
    public @Nullable Entry oldestFrom(String sender) {
        if (size == 0) {
            return null;
        }
        Entry head = entries.element();
        return head.sender().equals(sender)
                ? head
                : entries.find(entry -> entry.sender().equals(sender));
    }

    public Entry takeOldestFrom(String sender) {
        Entry entry = Objects.requireNonNull(oldestFrom(sender));
        if (entries.element().sender().equals(sender)) {
            entries.remove();
            taken++;
        } else {
            entries.remove(entry);
        }
        count(-1, -entry.bytes(), -entry.footprint());
        return entry;
    }

    /** Drops its messages and returned mail. Word of hops and effects stays, since no agent could go on without it. */
    public void purge() {
        List<Entry> kept = entries.stream()
                .filter(entry -> !(entry instanceof Entry.Letter || entry instanceof Entry.Returned))
                .toList();
        taken += size - kept.size();
        discard();
        kept.forEach(this::add);
    }

    /** Entries taken from the head since this copy was made, which tells a reader when its turn has come. */
    public long taken() {
        return taken;
    }

    /** Brings its fields into the cache, since they may lie in two lines. The result means nothing. */
    public long peekHeader() {
        return bytes + (closed ? 1 : 0);
    }

    /** Brings the oldest entry into the cache. The result means nothing. */
    public long peek() {
        return entries.peek() instanceof Entry.Letter letter ? letter.seq() + letter.bytes() : 0;
    }

    public boolean full() {
        return size >= Limits.MAILBOX_MESSAGES || bytes >= Limits.QUEUE_BYTES;
    }

    public boolean halfFull() {
        return size >= Limits.MAILBOX_MESSAGES / 2 || bytes >= Limits.QUEUE_BYTES / 2;
    }

    /** Frees its share of the slab, when its agent leaves. */
    public void discard() {
        entries.clear();
        count(-size, -bytes, -footprint);
    }

    public void close() {
        closed = true;
    }

    public boolean closed() {
        return closed;
    }

    public Collection<Entry> entries() {
        return Collections.unmodifiableCollection(entries);
    }

    public int size() {
        return size;
    }

    public long bytes() {
        return bytes;
    }

    public long footprint() {
        return footprint;
    }
}
