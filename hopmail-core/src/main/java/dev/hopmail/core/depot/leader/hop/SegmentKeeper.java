package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Segments;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.parcel.SegmentFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Hands out the mail that agents have left in this depot, and sees that each spent segment is freed, here and elsewhere. */
public final class SegmentKeeper {
    private static final int TICKS_PER_REPORT = 50;
    private static final int SEGMENTS_PER_REPORT = 1_024;
    private static final int SEGMENT_BYTES = 32;

    private final GroupContext<DepotRecord> context;
    private final Segments segments;
    private long ticks;

    public SegmentKeeper(GroupContext<DepotRecord> context, Segments segments) {
        this.context = context;
        this.segments = segments;
    }

    public void asked(int depot, SegmentFrame.Ask ask) {
        cut(ask).ifPresent(piece -> context.send(depot, piece));
    }

    /** Empty if the request is so old that its segment has been freed. */
    Optional<SegmentFrame.Piece> cut(SegmentFrame.Ask ask) {
        return Optional.ofNullable(segments.letters(ask.segment()))
                .map(letters -> paidPart(ask, letters.entries(ask.from(), ask.footprint())));
    }

    private static SegmentFrame.Piece paidPart(SegmentFrame.Ask ask, List<Entry> letters) {
        long cost = 0;
        for (int count = 0; ask.paidBytes() > 0 && count < letters.size(); count++) {
            cost += Credits.cost(letters.get(count).bytes());
            if (cost > ask.paidBytes()) {
                return new SegmentFrame.Piece(
                        ask.segment(), ask.from(), List.copyOf(letters.subList(0, count)), count == 0 ? cost : 0);
            }
        }
        return new SegmentFrame.Piece(ask.segment(), ask.from(), letters);
    }

    /** It commits even if it has none of them, since a deposed leader may only have yet to hear of one. */
    public void spent(int depot, SegmentFrame.Spent spent) {
        context.propose(new DepotRecord.FreeSegments(spent.segments()));
        context.afterCommit(() -> context.send(depot, new SegmentFrame.Freed(spent.segments())));
    }

    public void freed(SegmentFrame.Freed freed) {
        context.proposeLazily(new DepotRecord.ForgetSegments(freed.segments()));
    }

    public void tick() {
        if (++ticks % TICKS_PER_REPORT != 0) {
            return;
        }
        Map<Integer, List<Segment.Id>> byHolder = new TreeMap<>();
        segments.spent()
                .forEach((id, holder) ->
                        byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(id));
        byHolder.forEach((holder, all) -> {
            List<Segment.Id> some = all.subList(0, Math.min(all.size(), SEGMENTS_PER_REPORT));
            if (context.connected(holder) && context.spendCredit(holder, Credits.cost(SEGMENT_BYTES * some.size()))) {
                context.send(holder, new SegmentFrame.Spent(some));
            }
        });
    }
}
