package dev.hopmail.core.log;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Who wrote a log's entries. Each roll carries it, so a landmark can be judged after a snapshot has covered its entry.
 *
 * @param boot that of the leader of the roll's own term
 * @param key seals the group's landmarks
 * @param earlier the latest terms before that one which have entries in the log, oldest first
 */
public record History(long boot, String key, List<Reign> earlier) {
    static final History NONE = new History(0, "", List.of());

    /** Each piece of a snapshot repeats them, at about 15 bytes each. */
    static final int MOST_REIGNS = 128;

    /** One leader's entries, up to the last that this log has. */
    public record Reign(LogPosition end, long boot) {}

    /** For a new leader, whose log ends there. */
    History continued(LogPosition end, long leaderBoot, Supplier<String> newKey) {
        List<Reign> reigns = Stream.concat(earlier.stream(), Stream.of(new Reign(end, boot)))
                .skip(earlier.size() < MOST_REIGNS ? 0 : 1)
                .toList();
        return new History(leaderBoot, key.isEmpty() ? newKey.get() : key, reigns);
    }

    /** Whether the log, which ends there, is known not to have that entry. */
    boolean lacks(Landmark landmark, LogPosition end) {
        LogPosition entry = landmark.position();
        boolean forgotten = earlier.size() == MOST_REIGNS
                && entry.term() < earlier.getFirst().end().term();
        return entry.index() > 0
                && !forgotten
                && !covers(new Reign(end, boot), landmark)
                && earlier.stream().noneMatch(reign -> covers(reign, landmark));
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
