package dev.hopmail.core.mail;

import static dev.hopmail.core.store.Arena.NONE;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Name;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An agent's saved and unhandled mail, oldest first. If it has a {@link Tail}, its entries and its {@link #size} are those of its head.
 * A view of its {@link MailHeader}. What has spilled lies in {@link Gaps}, and an entry that is asked for is brought back. */
public final class Mailbox {
    /** A mailbox as it travels. */
    public record Image(
            List<Entry> entries,
            long numbered,
            boolean closed,
            @Since(8) Tail.@Nullable Image tail) {
        public List<Segment> segments() {
            return tail == null ? List.of() : tail.segments();
        }
    }

    private final MailHeader agent;

    Mailbox(MailHeader agent) {
        this.agent = agent;
    }

    /** Fills a new agent's. */
    public void restore(Image image) {
        agent.tail = image.tail() == null ? null : new Tail(agent, image.tail());
        image.entries().forEach(this::restore);
        agent.numbered = image.numbered();
        agent.closed = image.closed();
    }

    /** Adds the next entry that its image was without. */
    public void restore(Entry entry) {
        (agent.tail == null ? this : agent.tail.nextToRestore()).add(entry);
    }

    /** The same for all of those, which it leaves empty. */
    void restore(Stretches entries) {
        Tail tail = agent.tail;
        if (tail != null) {
            tail.rear().takeAll(entries.splitAt(tail.takeOwed(entries.size())));
        }
        takeAll(entries);
    }

    /** Unless it is frozen it borrows from the arena, and must be encoded at once. */
    public Image image(boolean frozen) {
        if (!holdsAny()) {
            return imageWithoutEntries();
        }
        CopyingList<Entry> entries = new CopyingList<>(StoredEntry::toEntry);
        entries().forEach(entries.stored::add);
        if (agent.tail != null) {
            agent.tail.rear().entries().forEach(entries.stored::add);
        }
        return image(frozen ? List.copyOf(entries) : entries);
    }

    public Image imageWithoutEntries() {
        return image(List.of());
    }

    private Image image(List<Entry> entries) {
        return new Image(entries, agent.numbered, agent.closed, agent.tail == null ? null : agent.tail.image());
    }

    /** Whether its own depot has any of its entries. */
    boolean holdsAny() {
        return footprint() > 0;
    }

    public @Nullable Tail tail() {
        return agent.tail;
    }

    public boolean hasTail() {
        return agent.tail != null;
    }

    public Collection<Segment> segments() {
        return agent.tail == null ? List.of() : agent.tail.segments();
    }

    /** Where a new letter belongs: itself, or else the rear of its tail. */
    public Mailbox end() {
        return agent.tail == null ? this : agent.tail.rear();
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
        if (agent.mailboxFootprint >= agent.store.spiller.longBytes) {
            agent.store.spiller.grew(agent, at(agent, address).footprint());
        }
    }

    /** Its entries and then those of its rear, outside the arena. They share what has spilled. */
    Stretches copy() {
        Stretches copy = copyOfHead();
        if (agent.tail != null) {
            copy.takeAll(agent.tail.rear().copyOfHead());
        }
        return copy;
    }

    Stretches copyOfHead() {
        Stretches copy = new Stretches(agent.store.spiller, false);
        copy.hold(rowFrom(agent.oldestEntry));
        gaps().forEach(gap -> {
            copy.share(Gaps.of(agent, gap.address));
            copy.hold(rowFrom(Gaps.after(agent, gap.address)));
        });
        return copy;
    }

    /** Up to the next gap. */
    private Stream<StoredEntry> rowFrom(int address) {
        return StoredEntry.list(arena(agent), address).takeWhile(block -> !isGap(agent, block.address));
    }

    private Stream<StoredEntry> blocks() {
        return StoredEntry.list(arena(agent), agent.oldestEntry);
    }

    private Stream<StoredEntry> gaps() {
        return blocks().filter(block -> isGap(agent, block.address));
    }

    private static boolean isGap(MailHeader agent, int address) {
        return StoredEntry.isGap(arena(agent), address);
    }

    /** Adds all of those, and leaves them empty. */
    void takeAll(Stretches entries) {
        Stream<StoredEntry> end = entries.takeHeldEnd();
        if (entries.size() > 0) {
            Stretches own = new Stretches(agent.store.spiller, true);
            own.takeAll(entries);
            Gaps.insertGapAfter(agent, size() == 0 ? NONE : agent.newestEntry, own);
            count(agent, own, 1);
            skipSentFrom(agent, agent.oldestEntry);
            agent.store.spiller.grew(agent, own.heldBytes());
        }
        end.forEachOrdered(entry -> append(agent, entry.copyTo(arena(agent))));
    }

    private static void count(MailHeader agent, Stretches entries, int sign) {
        count(agent, sign * entries.size(), sign * entries.bytes(), sign * entries.footprint());
        agent.returnedFootprint += sign * entries.returnedFootprint();
        agent.mailboxNotices += sign * entries.notices();
    }

    private static void count(MailHeader agent, int more, long moreBytes, long moreFootprint) {
        agent.mailboxSize += more;
        agent.mailboxBytes += moreBytes;
        agent.mailboxFootprint += moreFootprint;
        agent.store.inMailboxes += more;
        agent.store.mailFootprint += moreFootprint;
    }

    private static void count(MailHeader agent, int address, int sign) {
        StoredEntry entry = new StoredEntry(arena(agent), address);
        count(agent, sign, (long) sign * entry.bytes(), (long) sign * entry.footprint());
        if (!entry.isLetter()) {
            agent.mailboxNotices += sign;
            agent.returnedFootprint += entry.isReturned() ? (long) sign * entry.footprint() : 0;
        }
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
            if (isGap(agent, address)) {
                return find(agent, StoredEntry.markOf(sender), entry -> entry.hasPeer(sender));
            }
            address = StoredEntry.next(arena(agent), address);
        }
        return address;
    }

    /** The first entry that is wanted, which must have one of those marks. */
    private static int find(MailHeader agent, long marks, Predicate<StoredEntry> wanted) {
        for (int address = agent.oldestEntry; address != NONE; address = StoredEntry.next(arena(agent), address)) {
            if (isGap(agent, address)) {
                int index = Gaps.of(agent, address).find(marks, wanted);
                if (index >= 0) {
                    return Gaps.load(agent, address, index);
                }
            } else if (wanted.test(at(agent, address))) {
                return address;
            }
        }
        return NONE;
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

    /**
     * The oldest entry of any other sender that may pass. It reads only the runs that have another's mark, and senders share marks.
     *
     * @param thorough whether to read the other runs too, unless the mailbox is far over its cap
     */
    public @Nullable StoredEntry oldestNotFrom(Set<String> senders, Predicate<String> mayPass, boolean thorough) {
        long theirs = thorough && canBeReadThrough() ? 0 : marksOf(senders);
        int address = find(agent, ~theirs, entry -> !senders.contains(entry.peer()) && mayPass.test(entry.peer()));
        // A run that was not read may have an older one of that sender.
        return address == NONE ? null : oldestFrom(at(agent, address).peer());
    }

    public boolean canBeReadThrough() {
        return footprint() <= 2L * Limits.QUEUE_BYTES;
    }

    /** It reads every run ahead of that entry. */
    public @Nullable StoredEntry oldestWhose(Predicate<String> sender) {
        int address = find(agent, ~0L, entry -> sender.test(entry.peer()));
        return address == NONE ? null : at(agent, address);
    }

    public @Nullable StoredEntry oldestFromAny(Set<String> senders) {
        int address = find(agent, marksOf(senders), entry -> senders.contains(entry.peer()));
        return address == NONE ? null : at(agent, address);
    }

    private static long marksOf(Set<String> senders) {
        return senders.stream()
                .mapToLong(sender -> StoredEntry.markOf(Name.of(sender)))
                .reduce(0, (one, other) -> one | other);
    }

    public @Nullable StoredEntry entry(Name sender, long seq) {
        int address = find(agent, StoredEntry.markOf(sender), entry -> entry.hasPeer(sender) && entry.seq() == seq);
        return address == NONE ? null : at(agent, address);
    }

    /** The entry can be read until it is given to {@link #release}. */
    public StoredEntry takeOldestFrom(Name sender) {
        return takeOldestFrom(agent, sender);
    }

    private static StoredEntry takeOldestFrom(MailHeader agent, Name sender) {
        int address = find(agent, sender);
        Invariant.check(address != NONE, "only mail that is there is taken");
        int before = NONE;
        for (int other = agent.oldestEntry; other != address; other = StoredEntry.next(arena(agent), other)) {
            before = other;
        }
        unlink(agent, before, address);
        StoredEntry entry = at(agent, address);
        if (before == NONE) {
            agent.taken++;
            agent.noticesTaken += entry.isLetter() ? 0 : 1;
        }
        return entry;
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
        Gaps.unlinked(agent, at(agent, address));
    }

    /** Drops its messages, and if asked its returned mail. Word of hops and effects stays, since no agent could go on without it. */
    public void purge(boolean returnedToo) {
        long before = waiting();
        int noticesBefore = agent.mailboxNotices;
        discardTail();
        retain(returnedToo ? StoredEntry.WORD_MARK : StoredEntry.NOTICE_MARK);
        agent.taken += before - size();
        agent.noticesTaken += noticesBefore - agent.mailboxNotices;
    }

    /** Drops the entries that have none of those marks. */
    private void retain(long marks) {
        Predicate<StoredEntry> kept = entry -> marks != 0 && (entry.mark() & marks) != 0;
        agent.oldestUnsent = NONE;
        for (int before = NONE, address = agent.oldestEntry; address != NONE; address = Gaps.after(agent, before)) {
            if (isGap(agent, address)) {
                Stretches entries = Gaps.of(agent, address);
                count(agent, entries, -1);
                entries.retain(marks, kept);
                count(agent, entries, 1);
                if (entries.size() == 0) {
                    Gaps.removeAfter(agent, before);
                } else {
                    before = address;
                }
            } else if (kept.test(at(agent, address))) {
                before = address;
            } else {
                unlink(agent, before, address);
                release(at(agent, address));
            }
        }
        skipSentFrom(agent, agent.oldestEntry);
    }

    /** Frees its blocks, when its agent leaves. */
    public void discard() {
        discardTail();
        discardHead();
    }

    void discardHead() {
        retain(0);
    }

    private void discardTail() {
        if (agent.tail != null) {
            agent.tail.discard();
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

    /**
     * What has been sent stays in the heap. So while too much has been brought back for that, spilled mail is given only once all before it has been
     * handled, or many hosts that return at once would fill the heap.
     */
    public @Nullable StoredEntry nextUnsent() {
        if (hasUnsent() && isGap(agent, agent.oldestUnsent)) {
            boolean due = agent.oldestUnsent == agent.oldestEntry || agent.store.spiller.mayLoadAhead();
            return due ? Gaps.of(agent, agent.oldestUnsent).entry(0) : null;
        }
        return hasUnsent() ? at(agent, agent.oldestUnsent) : null;
    }

    public void markSent(StoredEntry entry) {
        // Only nextUnsent gives one that is still in a gap.
        at(agent, entry.address == NONE ? Gaps.load(agent, agent.oldestUnsent, 0) : entry.address)
                .markSent(true);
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
        if (agent.tail != null) {
            agent.tail.rear().move();
        }
        agent.oldestEntry = StoredEntry.moveList(arena(agent), agent.oldestEntry);
        for (int address = agent.oldestEntry; address != NONE; address = StoredEntry.next(arena(agent), address)) {
            agent.newestEntry = address;
        }
        skipSentFrom(agent, agent.oldestEntry);
    }

    /** Its part of {@link Arena#usedBytes}. */
    public long usedBytes() {
        return blocks().mapToLong(StoredEntry::length).sum()
                + (agent.tail == null ? 0 : agent.tail.rear().usedBytes());
    }

    long runs() {
        long own = size() == 0
                ? 0
                : gaps().mapToLong(gap -> Gaps.of(agent, gap.address).runs()).sum();
        return own + (agent.tail == null ? 0 : agent.tail.rear().runs());
    }

    /** When its oldest entry was sent, or 0 if that is a notice or there is none. It reads no run. */
    public long oldestMicros() {
        return isGap(agent, agent.oldestEntry)
                ? Gaps.of(agent, agent.oldestEntry).oldestMicros()
                : at(agent, agent.oldestEntry).sentMicros();
    }

    /** Entries taken from the head since this copy was made, which tells a reader when its turn has come. */
    public long taken() {
        return agent.taken;
    }

    /** The letters among those. Notices pass a tail, so only this count tells when its letters have been handled. */
    public long lettersTaken() {
        return agent.taken - agent.noticesTaken;
    }

    /** As {@link Arena#foresee}, for the oldest entry. */
    public void foresee() {
        StoredEntry.foresee(arena(agent), agent.oldestEntry);
    }

    public boolean full() {
        return waiting() >= Limits.MAILBOX_MESSAGES || waitingBytes() >= Limits.QUEUE_BYTES;
    }

    public boolean halfFull() {
        return waiting() >= Limits.MAILBOX_MESSAGES / 2 || waitingBytes() >= Limits.QUEUE_BYTES / 2;
    }

    public void close() {
        agent.closed = true;
    }

    public boolean closed() {
        return agent.closed;
    }

    /** Only to be read. Each run is read as the stream reaches it. */
    public Stream<StoredEntry> entries() {
        return entries(StoredEntry.ALL_MARKS);
    }

    /** The same, for its notices other than returned mail. It reads only the runs that have one. */
    public Stream<StoredEntry> word() {
        return entries(StoredEntry.WORD_MARK).filter(entry -> !entry.isLetter() && !entry.isReturned());
    }

    private Stream<StoredEntry> entries(long marks) {
        return blocks().flatMap(block ->
                isGap(agent, block.address) ? Gaps.of(agent, block.address).entries(marks) : Stream.of(block));
    }

    public int size() {
        return agent.mailboxSize;
    }

    public long bytes() {
        return agent.mailboxBytes;
    }

    /** How many entries it has, with those of its tail. */
    public int waiting() {
        return agent.tail == null ? size() : (int) Math.min(Integer.MAX_VALUE, size() + agent.tail.size());
    }

    public int lettersWaiting() {
        return waiting() - agent.mailboxNotices;
    }

    public boolean headHasLetters() {
        return size() > agent.mailboxNotices;
    }

    /** The payloads of all that waits. */
    public long waitingBytes() {
        return agent.tail == null ? bytes() : bytes() + agent.tail.bytes();
    }

    /** That of all that its own depot holds of it. */
    public long footprint() {
        return agent.tail == null ? headFootprint() : headFootprint() + agent.tail.footprint();
    }

    public long headFootprint() {
        return agent.mailboxFootprint;
    }

    /** The part of that which is returned mail. */
    public long returnedFootprint() {
        return agent.returnedFootprint;
    }
}
