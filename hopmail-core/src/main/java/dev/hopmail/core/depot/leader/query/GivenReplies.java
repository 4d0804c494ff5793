package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.OutsideLane;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The large replies that this leader has given to their senders. They are forgotten, oldest first, before memory is short,
 * since a client that waits for memory sends nothing that would free them.
 */
public final class GivenReplies {
    private static final long LEAST_BYTES = 16 << 10;
    /** For a client whose answer was lost to ask again. */
    private static final long GRACE_NANOS = 10_000_000_000L;

    private static final int MOST_AT_ONCE = 256;

    private record Reply(String agent, String sender, long number, long entry) {}

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final SequencedMap<Reply, Long> givenAt = new LinkedHashMap<>();
    private int sweepAtSize = MOST_AT_ONCE;
    private boolean forgetting;

    public GivenReplies(GroupContext<DepotRecord> context, DepotState state) {
        this.context = context;
        this.state = state;
    }

    void gave(Resident agent, String sender, long number, OutsideLane.Slot slot) {
        if (OutsideLane.footprint(slot) < LEAST_BYTES) {
            return;
        }
        givenAt.putLast(
                new Reply(agent.name, sender, number, slot.entry()),
                context.env().nanos());
        if (givenAt.size() > sweepAtSize) {
            givenAt.keySet().removeIf(reply -> footprint(reply) == 0);
            sweepAtSize = MOST_AT_ONCE + 2 * givenAt.size();
        }
    }

    /** It is 0 if the reply is no longer kept here. */
    private long footprint(Reply reply) {
        Resident agent = state.agent(reply.agent());
        OutsideLane lane = agent == null ? null : agent.outside.get(reply.sender());
        OutsideLane.Slot slot = lane == null ? null : lane.slot(reply.number());
        return slot == null || slot.entry() != reply.entry() ? 0 : OutsideLane.footprint(slot);
    }

    public void tick() {
        if (forgetting || givenAt.isEmpty()) {
            return;
        }
        long lacking = context.headroom().budget() / 8 - context.headroom().spare();
        for (int left = MOST_AT_ONCE; left > 0 && lacking > 0 && !givenAt.isEmpty(); left--) {
            Map.Entry<Reply, Long> oldest = givenAt.firstEntry();
            if (context.env().nanos() - oldest.getValue() < GRACE_NANOS) {
                break;
            }
            Reply reply = givenAt.pollFirstEntry().getKey();
            long footprint = footprint(reply);
            if (footprint > 0) {
                long incarnation = Objects.requireNonNull(state.agent(reply.agent())).incarnation;
                context.propose(new DepotRecord.ForgetReply(reply.agent(), incarnation, reply.sender(), reply.entry()));
                lacking -= footprint;
                forgetting = true;
            }
        }
        if (forgetting) {
            context.afterCommit(() -> forgetting = false);
        }
    }
}
