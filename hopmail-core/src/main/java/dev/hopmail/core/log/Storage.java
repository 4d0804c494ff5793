package dev.hopmail.core.log;

import dev.hopmail.core.node.Env;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member's disk. No call blocks. Calls and callbacks are on the member's thread, and a callback never runs inside
 * the call that asked for it. Ballots and entries reach the disk in the order given, so a crash loses only a suffix.
 */
public interface Storage {
    /**
     * What a disk held.
     *
     * @param entries those that follow the snapshot; only rolls come with their data
     * @param damage what was found damaged and dropped, or empty
     * @param checksums each entry's {@link LogEntry#checksum}
     */
    record Recovered(Ballot ballot, Snapshot snapshot, List<LogEntry> entries, String damage, List<Integer> checksums) {
        /** For entries that all have their data. */
        public Recovered(Ballot ballot, Snapshot snapshot, List<LogEntry> entries, String damage) {
            this(
                    ballot,
                    snapshot,
                    entries,
                    damage,
                    entries.stream().map(LogEntry::checksum).toList());
        }

        public LogPosition end() {
            return new LogPosition(
                    snapshot.index() + entries.size(),
                    entries.isEmpty() ? snapshot.term() : entries.getLast().term());
        }

        /** The one in force at its end. */
        public MembershipEntry roll() {
            return entries.reversed().stream()
                    .filter(LogEntry::roll)
                    .findFirst()
                    .map(entry -> MembershipEntry.STORED.decode(entry.data().toBytes()))
                    .orElse(snapshot.roll());
        }
    }

    /**
     * Consecutive chunks of a snapshot.
     *
     * @param next the position of the following piece, or {@link #END} or {@link #GONE}
     */
    record Piece(List<byte[]> chunks, long next) {
        public static final long END = -1;

        /** A newer snapshot has replaced the one asked for. */
        public static final long GONE = -2;
    }

    /** A snapshot on its way to the disk. Until it is finished, a crash leaves the previous one. */
    interface SnapshotWriter {
        /** Adds chunks. The callback paces the caller. */
        void write(List<byte[]> chunks, Runnable written);

        /** Adds a chunk without any pacing, and returns only once it no longer needs it. Does nothing after a failure. */
        void writeNow(byte[] chunk);

        /** Makes this the member's snapshot, after which the entries that it covers may vanish at any time. */
        void finish(Runnable durable);

        /** Drops it, with its callbacks. Not after {@link #finish}. */
        void abandon();
    }

    /**
     * Starts a member's use of the disk.
     *
     * @param damaged told what remains if a later read finds damage; no earlier callback runs after that
     */
    Recovered open(Env env, Consumer<Recovered> damaged);

    void save(Ballot ballot);

    /** Writes an entry, which replaces any at or after its index. Its data must not change until a later {@link #sync} has called back. */
    void append(long index, long previousTerm, LogEntry entry);

    /** Calls back, in order, once every ballot and entry given so far is durable. */
    void sync(Runnable durable);

    /** The same, but it may wait for its thread's next tick, in case another sync comes by then. */
    default void syncSoon(Runnable durable) {
        sync(durable);
    }

    /** Reads synced entries from an index on: about {@code maxBytes}, at least one, or none if it has vanished. */
    void read(long index, int maxBytes, Consumer<List<LogEntry>> found);

    /** About how much that {@link #read} would give. */
    long bytesToRead(long index, int maxBytes);

    /** Whether it is this member's turn to take a snapshot, which bounds its replay and frees space. If so it must. */
    boolean wantsSnapshot();

    /** Gives {@link StateMachine#footprint} before each {@link #wantsSnapshot}, since a state that has shrunk needs less disk. */
    default void noteFootprint(long bytes) {}

    /** The entry that has just been applied takes as long to replay as if it had so many bytes more. */
    void addReplayCost(long bytes);

    /**
     * Asked in place of {@link #wantsSnapshot} while a snapshot would spoil a transfer: whether the disk can afford to keep
     * this member's log for now. It may make room by other means.
     */
    default boolean canKeepLog() {
        return true;
    }

    /**
     * Keeps the present snapshot readable, and the entries after it up to that index, whatever snapshots of its own follow.
     * So what it keeps does not grow with the load. It replaces any earlier pin, and ends if the disk runs short of room.
     */
    void pin(long through);

    void unpin();

    /** A backup is about to read its snapshot. False while it wants a new one first, since much log has followed this. */
    default boolean offerSnapshot() {
        return true;
    }

    /**
     * Starts a snapshot, once the last one is finished, abandoned or has failed.
     *
     * @param urgent whether the member is useless until it is done, so that it should not be paced
     * @param failed runs in place of the writer's remaining callbacks if the disk refuses it
     */
    SnapshotWriter writeSnapshot(Snapshot snapshot, boolean urgent, Runnable failed);

    /** Reads about {@code maxBytes} of the snapshot at that index. Its first piece is at position 0. */
    void readSnapshot(long index, long position, int maxBytes, Consumer<Piece> found);

    /** The same for all members on this disk. */
    ReplayBudget replayBudget();

    /** Keeps it, before returning, in memory that outlives this process but not the machine's boot, or else keeps none. */
    void leaveEvidence(RestartEvidence evidence);

    /** What was last left for this disk on this machine, or null. */
    @Nullable
    RestartEvidence evidence();

    void dropEvidence();

    /** Keeps them where it keeps evidence. */
    void leaveClockNotes(ClockNotes notes);

    @Nullable
    ClockNotes clockNotes();

    /** Where the log ended that this server deleted when it last left the group, or the start if it never has. */
    LogPosition leftAt();

    /** Whether this disk is a copy that its group has not yet vouched for. */
    boolean copied();

    DiskMark mark();

    /** It reaches the disk in order with ballots and entries. */
    void mark(DiskMark mark);

    /** Its group has vouched for it, so it loses its {@link #mark}, and no later start counts it as a copy or as damaged. */
    void vouched();

    /** Why nothing can be synced at present, or empty. Pending writes are kept, and complete when this clears. */
    String fault();
}
