package dev.hopmail.core.mail;

import static dev.hopmail.core.store.Arena.NONE;

import dev.hopmail.api.Limits;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Name;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An agent's saved and unhandled mail, oldest first. A view of its {@link MailHeader}. */
public final class Mailbox {
    /** A mailbox as it travels. */
    public record Image(List<Entry> entries, long numbered, boolean closed) {}

    private final MailHeader agent;

    Mailbox(MailHeader agent) {
        this.agent = agent;
    }

    /** Fills a new agent's. */
    public void restore(Image image) {
        image.entries().forEach(this::add);
        agent.numbered = image.numbered();
        agent.closed = image.closed();
    }

    public Image image() {
        List<Entry> entries =
                size() == 0 ? List.of() : entries().map(StoredEntry::toEntry).toList();
        return new Image(entries, agent.numbered, agent.closed);
    }

    private Arena arena() {
        return agent.store.arena;
    }

    private StoredEntry at(int address) {
        return new StoredEntry(arena(), address);
    }

    /** A number for an entry that has no sender's number. */
    public long nextNumber() {
        return ++agent.numbered;
    }

    public void add(Entry entry) {
        switch (entry) {
            case Entry.Letter letter ->
                add(Name.of(letter.sender()), letter.seq(), letter.sentMicros(), EncodedContent.of(letter.content()));
            case Entry.Notice notice -> append(StoredEntry.store(arena(), notice));
        }
    }

    /** Adds a letter, with a copy of its content. */
    public void add(Name sender, long seq, long sentMicros, EncodedContent content) {
        append(StoredEntry.store(arena(), sender, seq, sentMicros, content));
    }

    private void append(int address) {
        if (agent.oldestEntry == NONE) {
            agent.oldestEntry = address;
        } else {
            at(agent.newestEntry).link(address);
        }
        agent.newestEntry = address;
        if (agent.oldestUnsent == NONE) {
            agent.oldestUnsent = address;
        }
        count(address, 1);
    }

    private void count(int address, int sign) {
        StoredEntry entry = at(address);
        agent.mailboxSize += sign;
        agent.mailboxBytes += sign * entry.bytes();
        agent.mailboxFootprint += (long) sign * entry.footprint();
        agent.store.inMailboxes += sign;
        agent.store.grow((long) sign * entry.footprint());
    }

    /** The entry that was just added. */
    public StoredEntry newest() {
        Invariant.check(size() > 0, "a mailbox has the entry that was just added");
        return at(agent.newestEntry);
    }

    /** Nearly always the head. Mail that went to the host before it was saved may stand behind entries that run later. */
    private int find(Name sender) {
        int address = agent.oldestEntry;
        while (address != NONE && !at(address).hasPeer(sender)) {
            address = at(address).next();
        }
        return address;
    }

    public boolean hasAnyFrom(Name sender) {
        return find(sender) != NONE;
    }

    /** Whether that is the number of the sender's oldest entry. */
    public boolean hasNextFrom(Name sender, long seq) {
        int address = find(sender);
        return address != NONE && at(address).seq() == seq;
    }

    public @Nullable StoredEntry oldestFrom(Name sender) {
        int address = find(sender);
        return address == NONE ? null : at(address);
    }

    public @Nullable StoredEntry oldestFrom(String sender) {
        return oldestFrom(Name.of(sender));
    }

    /** The entry can be read until it is given to {@link #release}. */
    public StoredEntry takeOldestFrom(Name sender) {
        int before = NONE;
        int address = agent.oldestEntry;
        while (address != NONE && !at(address).hasPeer(sender)) {
            before = address;
            address = at(address).next();
        }
        Invariant.check(address != NONE, "only mail that is there is taken");
        unlink(before, address);
        agent.taken += before == NONE ? 1 : 0;
        return at(address);
    }

    public void release(StoredEntry taken) {
        arena().free(taken.address, taken.length());
    }

    private void unlink(int before, int address) {
        int next = at(address).next();
        if (before == NONE) {
            agent.oldestEntry = next;
        } else {
            at(before).link(next);
        }
        if (next == NONE) {
            agent.newestEntry = before;
        }
        if (agent.oldestUnsent == address) {
            skipSentFrom(next);
        }
        count(address, -1);
    }

    /** Drops its messages and returned mail. Word of hops and effects stays, since no agent could go on without it. */
    public void purge() {
        int before = NONE;
        for (StoredEntry entry : entries().toList()) {
            if (entry.isLetter() || entry.toEntry() instanceof Entry.Returned) {
                unlink(before, entry.address);
                release(entry);
                agent.taken++;
            } else {
                before = entry.address;
            }
        }
    }

    /** Frees its blocks, when its agent leaves. */
    public void discard() {
        while (agent.oldestEntry != NONE) {
            StoredEntry entry = at(agent.oldestEntry);
            unlink(NONE, entry.address);
            release(entry);
        }
    }

    /** For the leader: counts no entry as sent to the agent's host. */
    public void rewind() {
        for (int address = agent.oldestEntry;
                address != NONE;
                address = at(address).next()) {
            at(address).markSent(false);
        }
        agent.oldestUnsent = agent.oldestEntry;
    }

    public boolean hasUnsent() {
        return agent.oldestUnsent != NONE;
    }

    public @Nullable StoredEntry nextUnsent() {
        return hasUnsent() ? at(agent.oldestUnsent) : null;
    }

    public void markSent(StoredEntry entry) {
        entry.markSent(true);
        skipSentFrom(agent.oldestUnsent);
    }

    private void skipSentFrom(int first) {
        int address = first;
        while (address != NONE && at(address).isSent()) {
            address = at(address).next();
        }
        agent.oldestUnsent = address;
    }

    /** As {@link Arena#move}. */
    public void move() {
        agent.oldestEntry = StoredEntry.moveList(arena(), agent.oldestEntry);
        for (int address = agent.oldestEntry;
                address != NONE;
                address = at(address).next()) {
            agent.newestEntry = address;
        }
        skipSentFrom(agent.oldestEntry);
    }

    /** Its part of {@link Arena#usedBytes}. */
    public long usedBytes() {
        return entries().mapToLong(StoredEntry::length).sum();
    }

    /** Entries taken from the head since this copy was made, which tells a reader when its turn has come. */
    public long taken() {
        return agent.taken;
    }

    /** As {@link Arena#foresee}, for the oldest entry. */
    public void foresee() {
        StoredEntry.foresee(arena(), agent.oldestEntry);
    }

    public boolean full() {
        return size() >= Limits.MAILBOX_MESSAGES || bytes() >= Limits.QUEUE_BYTES;
    }

    public boolean halfFull() {
        return size() >= Limits.MAILBOX_MESSAGES / 2 || bytes() >= Limits.QUEUE_BYTES / 2;
    }

    public void close() {
        agent.closed = true;
    }

    public boolean closed() {
        return agent.closed;
    }

    public Stream<StoredEntry> entries() {
        return StoredEntry.list(arena(), agent.oldestEntry);
    }

    public int size() {
        return agent.mailboxSize;
    }

    public long bytes() {
        return agent.mailboxBytes;
    }

    public long footprint() {
        return agent.mailboxFootprint;
    }
}
