package dev.hopmail.core.log;

import dev.hopmail.core.node.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** A member's ballot and log: every entry's term, the rolls, the newest entries' data, and how much is durable. */
final class LocalLog {
    /** A sync that was asked for. Truncation lowers what it will vouch for. */
    private static final class PendingSync {
        long through;

        PendingSync(long through) {
            this.through = through;
        }
    }

    private final Storage storage;
    private final Runnable onSynced;

    // Both are keyed by the index at which a value starts, and know every index from base to last.
    private final TreeMap<Long, Long> terms = new TreeMap<>();
    private final TreeMap<Long, MembershipEntry> rolls = new TreeMap<>();
    private final Digests digests = new Digests();
    private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();

    private EntryCache cache;
    private Ballot ballot;
    private Snapshot snapshot;
    private MembershipEntry roll;
    private boolean unflushed;
    private boolean hadEntries;
    private long appendedBytes;
    private long droppedTerm;

    // base <= snapshot.index() <= commit <= last. Whatever is not in the cache is synced.
    private long base;
    private long commit;
    private long last;
    private long lastTerm;
    private long synced;

    LocalLog(Storage storage, Storage.Recovered disk, List<String> founders, Runnable onSynced) {
        this.storage = storage;
        this.onSynced = onSynced;
        snapshot = disk.snapshot().index() > 0
                ? disk.snapshot()
                : new Snapshot(0, 0, new MembershipEntry(founders, List.of(), Map.of()));
        roll = snapshot.roll();
        startAtSnapshot();
        for (int i = 0; i < disk.entries().size(); i++) {
            note(disk.entries().get(i), disk.checksums().get(i));
        }
        synced = last;
        cache = new EntryCache(last + 1);
        // A snapshot can reach the disk before the ballot of its term does.
        ballot = disk.ballot().term() >= lastTerm ? disk.ballot() : new Ballot(lastTerm, 0);
    }

    private void startAtSnapshot() {
        base = snapshot.index();
        commit = base;
        last = base;
        lastTerm = snapshot.term();
        roll = snapshot.roll();
        terms.clear();
        terms.put(base, lastTerm);
        rolls.clear();
        rolls.put(base, roll);
        digests.startAt(base, snapshot.digest());
    }

    Ballot ballot() {
        return ballot;
    }

    Snapshot snapshot() {
        return snapshot;
    }

    /** The oldest index whose term is known. */
    long base() {
        return base;
    }

    long commit() {
        return commit;
    }

    long lastIndex() {
        return last;
    }

    long lastTerm() {
        return lastTerm;
    }

    long synced() {
        return synced;
    }

    /** Since this boot began. */
    long appendedBytes() {
        return appendedBytes;
    }

    /** The roll in force. */
    MembershipEntry roll() {
        return roll;
    }

    long rollIndex() {
        return rolls.lastKey();
    }

    MembershipEntry rollAt(long index) {
        return Objects.requireNonNull(rolls.floorEntry(Math.max(index, base))).getValue();
    }

    /** Whether each roll that would outrank that entry passes the test. False if some may have gone into a snapshot. */
    boolean allRollsAfter(long index, long term, Predicate<MembershipEntry> test) {
        LongPredicate later = at -> termAt(at) != term ? termAt(at) > term : at > index;
        return !later.test(base)
                && rolls.tailMap(base, false).entrySet().stream()
                        .allMatch(each -> !later.test(each.getKey()) || test.test(each.getValue()));
    }

    /** As {@link Snapshot#forgotten}, for one at that index. */
    List<History.Reign> forgottenAt(long index) {
        List<History.Reign> reigns = new ArrayList<>(snapshot.forgotten());
        for (long start : terms.subMap(snapshot.index(), false, index, true).keySet()) {
            reigns.addAll(rollAt(start - 1).history().nextForgotten());
        }
        return reigns.subList(Math.max(0, reigns.size() - History.MOST_FORGOTTEN), reigns.size());
    }

    /** Whether it is known not to have that entry. */
    boolean lacks(Landmark landmark) {
        LogPosition entry = landmark.position();
        return roll.history().lacks(landmark, end(), () -> forgottenAt(last))
                || differs(entry.index(), entry.term(), landmark.digest());
    }

    /** Whether nothing in it shows that the group was ever founded. */
    boolean hasOnlyRolls() {
        return snapshot.index() == 0 && !hadEntries;
    }

    /** Those that its rolls have named. */
    List<Long> bootsOf(String member) {
        return rolls.values().stream().map(each -> each.bootOf(member)).toList();
    }

    long termAt(long index) {
        return index == last
                ? lastTerm
                : Objects.requireNonNull(terms.floorEntry(index)).getValue();
    }

    /** Whether this log agrees through that index with a current leader's, whose entry there has that term. */
    boolean holds(long index, long term) {
        return index < base || (index <= last && termAt(index) == term);
    }

    long digestAt(long index) {
        return index < base || index > last ? Digests.UNKNOWN : digests.at(index);
    }

    /** As {@link Fingerprints#digestAt}. */
    long digestAt(long index, long term) {
        if (index < base) {
            return snapshot.digestAt(new LogPosition(index, term));
        }
        return holds(index, term) ? digestAt(index) : Digests.UNKNOWN;
    }

    DigestTrail trailAt(long index) {
        return DigestTrail.of(index, at -> at < base ? snapshot.trail().digestAt(at) : digestAt(at));
    }

    /** What {@link #digestAt} would be with that entry there, given that this log holds one of the same term. */
    long digestWith(long index, LogEntry entry) {
        return index <= base
                ? Digests.UNKNOWN
                : Digests.after(digestAt(index - 1), index, termAt(index - 1) != entry.term(), entry.checksum());
    }

    /** Whether this log has an entry of that index and term, and yet is another than the one with that digest there. */
    boolean differs(long index, long term, long digest) {
        return digest != Digests.UNKNOWN && Digests.differ(digestAt(index, term), digest);
    }

    boolean differs(Snapshot other) {
        return differs(other.index(), other.term(), other.digest());
    }

    /** Takes its leader's digest for an entry that they share, or a term that began before an upgrade would have none. */
    void learnDigest(long index, long digest) {
        if (index == last && digestAt(last) == Digests.UNKNOWN) {
            digests.put(last, digest);
        }
    }

    /** Whether no log with that entry can have all that this one knows to be committed. */
    boolean contradicts(long index, long term) {
        return index < base ? term > termAt(base) : index <= commit && term != termAt(index);
    }

    /** The highest index, up to the one given, whose term is at most the one given. Below the base if none is known. */
    long lastAtMost(long index, long term) {
        long found = Math.min(index, last);
        while (found >= base && termAt(found) > term) {
            found = Objects.requireNonNull(terms.floorKey(found)) - 1;
        }
        return found;
    }

    LogPosition end() {
        return new LogPosition(last, lastTerm);
    }

    /** Positive if this log is more up to date than one that ends as given, and 0 if they are level. */
    int compareTo(long otherLastIndex, long otherLastTerm) {
        return lastTerm != otherLastTerm ? Long.compare(lastTerm, otherLastTerm) : Long.compare(last, otherLastIndex);
    }

    void save(Ballot next) {
        ballot = next;
        storage.save(next);
    }

    void commitThrough(long index) {
        Invariant.atMost("commit <= last", index, last);
        commit = Math.max(commit, index);
    }

    /** Forgets that entries past that index are committed. A leader will say so again. */
    void forgetCommitPast(long index) {
        commit = Math.clamp(index, snapshot.index(), commit);
    }

    void append(MembershipEntry next) {
        append(new LogEntry(ballot.term(), true, MembershipEntry.STORED.encode(next)));
    }

    /** Copies its data. */
    void append(LogEntry borrowed) {
        LogEntry entry = cache.add(borrowed);
        long previousTerm = lastTerm;
        note(entry, entry.checksum());
        storage.append(last, previousTerm, entry);
        appendedBytes += entry.bytes();
        unflushed = true;
    }

    private void note(LogEntry entry, int checksum) {
        if (entry.roll()) {
            roll = MembershipEntry.STORED.decode(entry.data().toBytes());
            rolls.put(last + 1, roll);
        } else {
            hadEntries = true;
        }
        digests.put(last + 1, Digests.after(digestAt(last), last + 1, entry.term() != lastTerm, checksum));
        last++;
        if (entry.term() != lastTerm) {
            lastTerm = entry.term();
            terms.put(last, lastTerm);
        }
    }

    /** Drops the entries from that index on. The next append does the same on disk. */
    void truncate(long index) {
        Invariant.atMost("a committed entry is never replaced", commit + 1, index);
        droppedTerm = Math.max(droppedTerm, lastTerm);
        terms.tailMap(index).clear();
        rolls.tailMap(index).clear();
        last = index - 1;
        lastTerm = Objects.requireNonNull(terms.lastEntry()).getValue();
        roll = rollAt(last);
        cache.truncate(index);
        synced = Math.min(synced, last);
        pendingSyncs.forEach(sync -> sync.through = Math.min(sync.through, last));
    }

    /** Whether it may have dropped entries of that term since it was opened. */
    boolean hasDropped(long term) {
        return term <= droppedTerm;
    }

    /** Takes note of a snapshot that is now durable. Entries after it stay only if they follow from it. */
    void adopt(Snapshot durable) {
        Invariant.atMost("snapshots only advance", snapshot.index(), durable.index());
        long previous = snapshot.index();
        snapshot = durable;
        if (holds(durable.index(), durable.term()) && !differs(durable)) {
            commitThrough(durable.index());
            // The disk may still hold entries since the previous snapshot, which can spare a laggard this one.
            base = previous;
            digests.keepOnly(base, last);
            terms.headMap(Objects.requireNonNull(terms.floorKey(base))).clear();
            rolls.headMap(Objects.requireNonNull(rolls.floorKey(base))).clear();
        } else {
            Invariant.atMost("a snapshot agrees with what is committed", commit + 1, durable.index());
            startAtSnapshot();
            cache = new EntryCache(last + 1);
            synced = last;
            pendingSyncs.forEach(sync -> sync.through = 0);
        }
    }

    /** Asks for a sync of what was appended since the last call. If {@code awaitsOthers}, nothing follows from its sync until another member has answered. */
    void flush(boolean awaitsOthers) {
        if (unflushed) {
            unflushed = false;
            pendingSyncs.add(new PendingSync(last));
            Runnable durable = () -> {
                synced = Math.max(synced, pendingSyncs.remove().through);
                onSynced.run();
            };
            if (awaitsOthers) {
                storage.syncSoon(durable);
            } else {
                storage.sync(durable);
            }
        }
    }

    /** As {@link Storage#read}, for an entry that is not cached. */
    void read(long from, int maxBytes, Consumer<List<LogEntry>> found) {
        // Past here the disk may still hold entries that have been replaced in memory.
        long count = synced - from + 1;
        storage.read(
                from, maxBytes, entries -> found.accept(entries.subList(0, (int) Math.min(count, entries.size()))));
    }

    boolean cached(long index) {
        return index >= cache.firstIndex();
    }

    LogEntry cachedEntry(long index) {
        return cache.get(index);
    }

    /** About {@code maxBytes} of entries, from a cached one on. */
    List<LogEntry> cachedEntries(long from, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        long bytes = 0;
        for (long index = from; index <= last && bytes < maxBytes; index++) {
            LogEntry entry = cache.get(index);
            entries.add(entry);
            bytes += entry.bytes();
        }
        return entries;
    }

    /** The heap that its cached entries take, synced or not. */
    long cachedBytes() {
        return cache.bytes();
    }

    /** Gives back memory that a burst left behind. */
    void trim() {
        cache.trim();
    }

    /** Lets go of synced entries that are no longer needed, and of needed ones past the limit. */
    void evict(long unneededThrough, long limitBytes, long spareBytes) {
        while (cache.firstIndex() <= synced && (cache.firstIndex() <= unneededThrough || cache.bytes() > limitBytes)) {
            cache.dropFirst(spareBytes);
        }
    }
}
