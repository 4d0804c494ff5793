package dev.hopmail.core.log;

import dev.hopmail.core.log.History.Relation;

/**
 * What a log tells of its past, so that a backup or a salvage can compare it with another.
 *
 * @param last its last entry, committed or not
 * @param committed the last entry that it knows to have committed
 * @param history without the key
 * @param halted whether its group has found that it lost a commit
 */
public record Pedigree(Mark last, Mark committed, History history, boolean halted) {
    /**
     * Names one entry among all that a group's members have ever written.
     *
     * @param founding as {@link ReplicatedLog#founding}, or 0 if the entry's log cannot tell of its past
     * @param boot as in a {@link Landmark}
     * @param digest likewise
     */
    public record Mark(long founding, LogPosition position, long boot, long digest) {
        public static final Mark NONE = new Mark(0, LogPosition.START, 0);

        public Mark(long founding, LogPosition position, long boot) {
            this(founding, position, boot, Digests.UNKNOWN);
        }

        /** {@code history} is that of the roll in force at the entry. */
        static Mark of(LogPosition entry, History history, long digest) {
            return history.key().isEmpty() ? NONE : new Mark(history.founding(), entry, history.boot(), digest);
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
            long digestAtCommit) {
        History history = roll.history();
        return new Pedigree(
                Mark.of(end, history, Digests.UNKNOWN),
                Mark.of(commit, rollAtCommit.history(), digestAtCommit),
                new History(history.boot(), "", history.earlier(), Digests.UNKNOWN, history.trustedTerm()),
                !roll.halt().isEmpty());
    }

    /** A disk knows of no commit after its snapshot. */
    public static Pedigree of(Storage.Recovered disk) {
        Snapshot snapshot = disk.snapshot();
        return of(
                disk.end(),
                disk.roll(),
                new LogPosition(snapshot.index(), snapshot.term()),
                snapshot.roll(),
                snapshot.digest());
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
}
