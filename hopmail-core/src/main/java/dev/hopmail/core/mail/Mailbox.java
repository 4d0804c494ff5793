package dev.hopmail.core.mail;

import static dev.hopmail.core.store.Arena.NONE;

import dev.hopmail.api.Limits;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Name;
import java.util.List;
import java.util.function.Predicate;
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

    /** Unless it is frozen it borrows from the arena, and must be encoded at once. */
    public Image image(boolean frozen) {
        if (size() == 0) {
            return new Image(List.of(), agent.numbered, agent.closed);
        }
        CopyingList<Entry> entries = new CopyingList<>(StoredEntry::toEntry);
        entries().forEach(entries.stored::add);
        return new Image(frozen ? List.copyOf(entries) : entries, agent.numbered, agent.closed);
    }

    private static Arena arena(MailHeader agent) {
        return agent.store.arena;
    }

    private static StoredEntry at(MailHeader agent, int address) {
        return new StoredEntry(arena(agent), address);
    }

    /** A number for an entry that has no sender's number. */
    public long nextNumber() {
        return ++agent.numbered;
    }

    public void add(Entry entry) {
        switch (entry) {
            case Entry.Letter letter ->
                append(
                        agent,
                        StoredEntry.store(
                                arena(agent),
                                Name.of(letter.sender()),
                                letter.seq(),
                                letter.sentMicros(),
                                EncodedContent.of(letter.content())));
            case Entry.Notice notice -> append(agent, StoredEntry.store(arena(agent), notice));
        }
    }

    /** Adds a letter from an agent of the same depot, with a copy of its content. */
    public void add(MailHeader sender, long seq, long sentMicros, EncodedContent content) {
        byte[] name = sender.nameBytes;
        append(agent, StoredEntry.store(arena(agent), name, 0, name.length, seq, sentMicros, content));
    }

    private static void append(MailHeader agent, int address) {
        if (agent.oldestEntry == NONE) {
            agent.oldestEntry = address;
        } else {
            StoredEntry.link(arena(agent), agent.newestEntry, address);
        }
        agent.newestEntry = address;
        if (agent.oldestUnsent == NONE) {
            agent.oldestUnsent = address;
        }
        count(agent, address, 1);
    }

    private static void count(MailHeader agent, int address, int sign) {
        StoredEntry entry = new StoredEntry(arena(agent), address);
        agent.mailboxSize += sign;
        agent.mailboxBytes += sign * entry.bytes();
        agent.mailboxFootprint += (long) sign * entry.footprint();
        if (entry.isReturned()) {
            agent.returnedFootprint += (long) sign * entry.footprint();
        }
        agent.store.inMailboxes += sign;
        agent.store.grow((long) sign * entry.footprint());
    }

    /** The entry that was just added. */
    public StoredEntry newest() {
        Invariant.check(size() > 0, "a mailbox has the entry that was just added");
        return at(agent, agent.newestEntry);
    }

    /** Nearly always the head. Mail that went to the host before it was saved may stand behind entries that run later. */
    private static int find(MailHeader agent, Name sender) {
        int address = agent.oldestEntry;
        while (address != NONE && !StoredEntry.hasPeer(arena(agent), address, sender)) {
            address = StoredEntry.next(arena(agent), address);
        }
        return address;
    }

    public boolean hasAnyFrom(Name sender) {
        return find(agent, sender) != NONE;
    }

    /** Whether that is the number of the sender's oldest entry. */
    public boolean hasNextFrom(Name sender, long seq) {
        int address = find(agent, sender);
        return address != NONE && StoredEntry.seq(arena(agent), address) == seq;
    }

    public @Nullable StoredEntry oldestFrom(Name sender) {
        int address = find(agent, sender);
        return address == NONE ? null : at(agent, address);
    }

    public @Nullable StoredEntry oldestFrom(String sender) {
        return oldestFrom(Name.of(sender));
    }

    public @Nullable StoredEntry entry(Name sender, long seq) {
        return firstFrom(sender, entry -> entry.seq() == seq);
    }

    public @Nullable StoredEntry nextUnsentFrom(Name sender) {
        return firstFrom(sender, entry -> !entry.isSent());
    }

    public @Nullable StoredEntry nextUnsentFrom(Predicate<String> sender) {
        return entries()
                .filter(entry -> !entry.isSent() && sender.test(entry.peer()))
                .findFirst()
                .orElse(null);
    }

    private @Nullable StoredEntry firstFrom(Name sender, Predicate<StoredEntry> wanted) {
        for (int address = agent.oldestEntry; address != NONE; address = StoredEntry.next(arena(agent), address)) {
            if (StoredEntry.hasPeer(arena(agent), address, sender) && wanted.test(at(agent, address))) {
                return at(agent, address);
            }
        }
        return null;
    }

    /** The entry can be read until it is given to {@link #release}. */
    public StoredEntry takeOldestFrom(Name sender) {
        return takeOldestFrom(agent, sender);
    }

    private static StoredEntry takeOldestFrom(MailHeader agent, Name sender) {
        int before = NONE;
        int address = agent.oldestEntry;
        while (address != NONE && !StoredEntry.hasPeer(arena(agent), address, sender)) {
            before = address;
            address = StoredEntry.next(arena(agent), address);
        }
        Invariant.check(address != NONE, "only mail that is there is taken");
        unlink(agent, before, address);
        agent.taken += before == NONE ? 1 : 0;
        return at(agent, address);
    }

    public void release(StoredEntry taken) {
        arena(agent).free(taken.address, taken.length());
    }

    private static void unlink(MailHeader agent, int before, int address) {
        int next = StoredEntry.next(arena(agent), address);
        if (before == NONE) {
            agent.oldestEntry = next;
        } else {
            StoredEntry.link(arena(agent), before, next);
        }
        if (next == NONE) {
            agent.newestEntry = before;
        }
        if (agent.oldestUnsent == address) {
            skipSentFrom(agent, next);
        }
        count(agent, address, -1);
    }

    /** Drops its messages, and if asked its returned mail. Word of hops and effects stays, since no agent could go on without it. */
    public void purge(boolean returnedToo) {
        int before = NONE;
        for (StoredEntry entry : entries().toList()) {
            if (entry.isLetter() || (returnedToo && entry.toEntry() instanceof Entry.Returned)) {
                unlink(agent, before, entry.address);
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
            StoredEntry entry = at(agent, agent.oldestEntry);
            unlink(agent, NONE, entry.address);
            release(entry);
        }
    }

    /** For the leader: counts no entry as sent to the agent's host. */
    public void rewind() {
        for (int address = agent.oldestEntry; address != NONE; address = StoredEntry.next(arena(agent), address)) {
            at(agent, address).markSent(false);
        }
        agent.oldestUnsent = agent.oldestEntry;
    }

    public boolean hasUnsent() {
        return agent.oldestUnsent != NONE;
    }

    public @Nullable StoredEntry nextUnsent() {
        return hasUnsent() ? at(agent, agent.oldestUnsent) : null;
    }

    public void markSent(StoredEntry entry) {
        entry.markSent(true);
        skipSentFrom(agent, agent.oldestUnsent);
    }

    private static void skipSentFrom(MailHeader agent, int first) {
        int address = first;
        while (address != NONE && new StoredEntry(arena(agent), address).isSent()) {
            address = StoredEntry.next(arena(agent), address);
        }
        agent.oldestUnsent = address;
    }

    /** As {@link Arena#move}. */
    public void move() {
        agent.oldestEntry = StoredEntry.moveList(arena(agent), agent.oldestEntry);
        for (int address = agent.oldestEntry; address != NONE; address = StoredEntry.next(arena(agent), address)) {
            agent.newestEntry = address;
        }
        skipSentFrom(agent, agent.oldestEntry);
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
        StoredEntry.foresee(arena(agent), agent.oldestEntry);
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
        return StoredEntry.list(arena(agent), agent.oldestEntry);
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

    /** The part of that which is returned mail. */
    public long returnedFootprint() {
        return agent.returnedFootprint;
    }
}
