package dev.hopmail.core.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import java.util.List;
import java.util.Map;

/** What a group says of its holds. */
public sealed interface HoldAnswer extends Answer {
    /** Why an attempt is listed while its host is still expected to answer. */
    String UNDER_WAY = "it is under way";

    /**
     * The holds that were asked about and that the group has committed. Its depot has put one in force at a host unless the
     * hold is younger than that host's wait.
     *
     * @param waitMicros for each host that has not synced its holds: how long its lease may outlast a hold's commit
     * @param attempts those that one of these holds covers
     * @param elsewhere the same for unknown outcomes of agents in other depots, which alone know if they can still land
     * @param mapVersion the newest that the group has heard of
     * @param depots those in use, by its map
     * @param book the version of the roster's book that it has
     * @param attemptsOmitted how many more it would list, were this not the answer to placing a hold
     */
    @Tag(200)
    @Since(8)
    record Standing(
            List<Aged> holds,
            Map<String, Long> waitMicros,
            List<HoldStatus.OpenAttempt> attempts,
            List<HoldStatus.OpenAttempt> elsewhere,
            long mapVersion,
            List<Integer> depots,
            long book,
            @Since(9) int attemptsOmitted)
            implements HoldAnswer {
        /** Less than the time for which a leader remembers the attempts of an agent that has left. */
        private static final long MOST_RECALL_NANOS = 30_000_000_000L;

        /** For at least this long before the answer, no agent with an attempt has left unlisted. */
        public long recallNanos() {
            return Math.min(
                    MOST_RECALL_NANOS,
                    1_000 * holds.stream().mapToLong(Aged::ageMicros).max().orElse(0));
        }
    }

    /** A hold, and for how long this leader has known that it is committed. */
    record Aged(Hold hold, long ageMicros) {}

    /** All that one member has, which may be out of date. */
    @Tag(201)
    @Since(8)
    record Known(List<Hold> holds, List<String> released) implements HoldAnswer {
        public static final Known NOTHING = new Known(List.of(), List.of());

        public static Known in(HoldBook book) {
            return new Known(book.active().all(), book.lastReleased(Integer.MAX_VALUE));
        }
    }
}
