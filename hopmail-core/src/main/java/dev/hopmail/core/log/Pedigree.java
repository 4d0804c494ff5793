package dev.hopmail.core.log;

import dev.hopmail.core.log.History.Relation;
import java.util.List;

/**
 * What a log tells of its past, so that a backup or a salvage can compare it with another.
 *
 * @param last its last entry, committed or not
 * @param committed the last entry that it knows to have committed
 * @param history without the key
 * @param halted whether its group has found that it lost a commit
 * @param digest the log's at its last entry, or 0
 * @param rivals the same of other logs, which its member has found to have other entries from the same leader
 */
public record Pedigree(Mark last, Mark committed, History history, boolean halted, long digest, List<Long> rivals) {
    /**
     * Names one entry among all that a group's members have ever written.
     *
     * @param founding as {@link ReplicatedLog#founding}, or 0 if the entry's log cannot tell of its past
     * @param boot as in a {@link Landmark}
     */
    public record Mark(long founding, LogPosition position, long boot) {
        public static final Mark NONE = new Mark(0, LogPosition.START, 0);

        /** {@code history} is that of the roll in force at the entry. */
        static Mark of(LogPosition entry, History history) {
            return history.key().isEmpty() ? NONE : new Mark(history.founding(), entry, history.boot());
        }

        public boolean known() {
            return founding != 0;
        }
    }

    static Pedigree of(
            LogPosition end,
            MembershipEntry roll,
            LogPosition commit,
            MembershipEntry rollAtCommit,
            long digest,
            List<Long> rivals) {
        History history = roll.history();
        return new Pedigree(
                Mark.of(end, history),
                Mark.of(commit, rollAtCommit.history()),
                new History(history.boot(), "", history.earlier(), Digests.UNKNOWN),
                !roll.halt().isEmpty(),
                digest,
                rivals);
    }

    /** A disk knows of no commit after its snapshot. */
    public static Pedigree of(Storage.Recovered disk) {
        Snapshot snapshot = disk.snapshot();
        return of(
                disk.end(),
                disk.roll(),
                new LogPosition(snapshot.index(), snapshot.term()),
                snapshot.roll(),
                Digests.UNKNOWN,
                List.of());
    }

    /** As {@link History#relationTo}. */
    public Relation relationTo(Mark entry) {
        if (!last.known() || !entry.known()) {
            return Relation.UNKNOWN;
        }
        return foundedApartFrom(entry.founding())
                ? Relation.FORKED
                : history.relationTo(new Landmark(entry.position(), entry.boot(), 0), last.position());
    }

    /** Whether it is known to share no entry with the logs of that founding. */
    public boolean foundedApartFrom(long founding) {
        return last.known() && founding != 0 && founding != last.founding();
    }

    /** Whether they are known to have forked within one term, which no history shows. */
    public boolean isRivalOf(Pedigree other) {
        return rivals.contains(other.digest) || other.rivals.contains(digest);
    }
}
