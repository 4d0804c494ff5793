package dev.hopmail.core.log;

import dev.hopmail.core.codec.Since;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Who wrote a log's entries. Each roll carries it, so a landmark can be judged after a snapshot has covered its entry.
 *
 * @param boot that of the leader of the roll's own term
 * @param key seals the group's landmarks
 * @param earlier the latest terms before that one which have entries in the log, oldest first
 * @param digest the log's, just before that term
 * @param trustedTerm the latest whose leader was elected on an operator's word, and so may have lacked commits, or 0
 */
public record History(
        long boot,
        String key,
        List<Reign> earlier,
        @Since(7) long digest,
        @Since(7) long trustedTerm) {
    static final History NONE = new History(0, "", List.of(), Digests.UNKNOWN, 0);

    /** Each roll repeats them, at about 15 bytes each. */
    static final int MOST_REIGNS = 128;

    /** A snapshot keeps this many before those, which is a week of an election every two seconds. */
    static final int MOST_FORGOTTEN = 300_000;

    /** One leader's entries, up to the last that this log has. */
    public record Reign(LogPosition end, long boot) {}

    /** How a log stands to an entry of some log of its group. */
    public enum Relation {
        /** It has that entry, and so all before it. */
        CONTAINS,
        /** It ends before the entry. */
        BEHIND,
        /** It has gone on without the entry, though perhaps only in entries that never committed. */
        FORKED,
        /** The entry's term is too old to be remembered. */
        UNKNOWN;

        public boolean lacks() {
            return this == BEHIND || this == FORKED;
        }
    }

    /** For a new leader, whose log ends there. */
    History continued(LogPosition end, long endDigest, long leaderBoot, Supplier<String> newKey) {
        List<Reign> reigns = Stream.concat(earlier.stream(), Stream.of(new Reign(end, boot)))
                .skip(nextForgotten().size())
                .toList();
        return new History(leaderBoot, key.isEmpty() ? newKey.get() : key, reigns, endDigest, trustedTerm);
    }

    History trustedIn(long term) {
        return new History(boot, key, earlier, digest, term);
    }

    /** What the next term's history has no room for. */
    List<Reign> nextForgotten() {
        return earlier.subList(0, earlier.size() < MOST_REIGNS ? 0 : 1);
    }

    History remembering(List<Reign> forgotten) {
        return new History(
                boot, key, Stream.concat(forgotten.stream(), earlier.stream()).toList(), digest, trustedTerm);
    }

    /** The same for all logs of one key, and gives nothing of it away. */
    long founding() {
        return new Seals(key).seal(LogPosition.START, 0, Digests.UNKNOWN).seal();
    }

    /** How the log, which ends there, stands to that entry. Indexes and terms repeat after a rollback, so they never settle it alone. */
    public Relation relationTo(Landmark landmark, LogPosition end) {
        LogPosition entry = landmark.position();
        if (entry.index() == 0
                || covers(new Reign(end, boot), landmark)
                || earlier.stream().anyMatch(reign -> covers(reign, landmark))) {
            return Relation.CONTAINS;
        }
        if (earlier.size() >= MOST_REIGNS && precedes(entry, earlier.getFirst().end())) {
            return Relation.UNKNOWN;
        }
        boolean sameReign = end.term() == entry.term() && boot == landmark.boot();
        return sameReign || precedes(end, entry) ? Relation.BEHIND : Relation.FORKED;
    }

    /** Whether the log, which ends there, is known not to have that entry. */
    boolean lacks(Landmark landmark, LogPosition end) {
        return relationTo(landmark, end).lacks();
    }

    /** The same, with the reigns before its own if it needs them. */
    boolean lacks(Landmark landmark, LogPosition end, Supplier<List<Reign>> forgotten) {
        return (relationTo(landmark, end) == Relation.UNKNOWN ? remembering(forgotten.get()) : this)
                .lacks(landmark, end);
    }

    /** The term of that entry of a log that ends in {@code lastTerm}. Too high if that term is no longer remembered. */
    long termAt(long index, long lastTerm) {
        for (Reign reign : earlier) {
            if (reign.end().index() >= index) {
                return reign.end().term();
            }
        }
        return lastTerm;
    }

    private static boolean precedes(LogPosition one, LogPosition other) {
        return one.term() < other.term() && one.index() < other.index();
    }

    private static boolean covers(Reign reign, Landmark landmark) {
        return reign.end().term() == landmark.position().term()
                && reign.boot() == landmark.boot()
                && reign.end().index() >= landmark.position().index();
    }

    /** Without the key, so that no trace or message shows it. */
    @Override
    public String toString() {
        return "History[boot=" + boot + ", earlier=" + earlier + "]";
    }
}
