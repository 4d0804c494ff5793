package dev.hopmail.core.roster.state;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operators' orders that the roster has decided. Each names the count of those before it, so deciding one voids every
 * older copy of any order, also of one whose caller has given up. Replicated, so that an election leaves none in doubt.
 */
public final class AdminRequests {
    private final List<RosterRecord.Ordered> latest = new ArrayList<>();

    public long count() {
        return latest.isEmpty() ? 0 : latest.getLast().count();
    }

    void add(RosterRecord.Ordered decided) {
        Invariant.atMost("the count of orders never falls", count(), decided.count());
        // Older logs hold refusals of any length. No decision rests on their wording.
        latest.add(new RosterRecord.Ordered(
                decided.count(), decided.token(), decided.problem(), ServerAnswer.Refused.bounded(decided.detail())));
        if (latest.size() > RosterRequest.Order.REMEMBERED) {
            latest.removeFirst();
        }
    }

    /** The orders with those counts were still being carried out, and now never will be. */
    void fail(List<Long> counts, HopmailException why) {
        latest.replaceAll(order -> counts.contains(order.count())
                ? new RosterRecord.Ordered(
                        order.count(), order.token(), why.problem().name(), String.valueOf(why.getMessage()))
                : order);
    }

    long footprint() {
        return latest.stream()
                .mapToLong(order -> Footprint.ENTRY + 2L * order.detail().length())
                .sum();
    }

    Collection<RosterRecord.Ordered> asRecords() {
        return latest;
    }

    /** How an earlier copy was decided, if that is remembered. */
    public RosterRecord.@Nullable Ordered earlier(RosterRequest.Order order) {
        return latest.stream()
                .filter(decided -> decided.token() == order.token())
                .findAny()
                .orElse(null);
    }

    /** For an order that is not remembered: why it cannot be decided as it is, or null. */
    @Nullable
    public Answer objection(RosterRequest.Order order) {
        return order.after() == count() ? null : new RosterAnswer.Count(count());
    }
}
