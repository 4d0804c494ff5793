package dev.hopmail.core.roster;

import dev.hopmail.core.call.Answer;
import java.util.ArrayDeque;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The operators' orders that the roster has decided. Each names the count of those before it, so deciding one voids every
 * older copy of any order, also of one whose caller has given up. Replicated, so that an election leaves none in doubt.
 */
final class Orders {
    private final ArrayDeque<RosterRecord.Ordered> latest = new ArrayDeque<>();

    long count() {
        return latest.isEmpty() ? 0 : latest.getLast().count();
    }

    void add(RosterRecord.Ordered decided) {
        latest.add(decided);
        if (latest.size() > RosterRequest.Order.REMEMBERED) {
            latest.remove();
        }
    }

    Collection<RosterRecord.Ordered> asRecords() {
        return latest;
    }

    /** How an earlier copy was decided, if that is remembered. */
    RosterRecord.@Nullable Ordered earlier(RosterRequest.Order order) {
        return latest.stream()
                .filter(decided -> decided.token() == order.token())
                .findAny()
                .orElse(null);
    }

    /** For an order that is not remembered: why it cannot be decided as it is, or null. */
    @Nullable
    Answer objection(RosterRequest.Order order) {
        return order.after() == count() ? null : new RosterAnswer.Count(count());
    }
}
