package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import java.util.ArrayDeque;

/**
 * Proposes the records that give mail back to its senders. Such mail is written to disk again, and a snapshot may keep its old copy for
 * seconds. So near the quota they go seldom. They never stop, since handling what comes back may be what frees the disk.
 */
final class ReturnPace {
    /** Returns go at full speed while this part of the quota is left. */
    private static final int RESERVE = 8;

    private static final int TICKS_APART = 500;

    private final GroupContext<DepotRecord> context;
    private final ArrayDeque<Envelope> waiting = new ArrayDeque<>();
    private int ticksSinceLast;

    ReturnPace(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    /** Takes the answer that says why it must come back. */
    void add(Envelope answer) {
        waiting.add(answer);
        proposeDue();
    }

    void tick() {
        ticksSinceLast = Math.min(ticksSinceLast + 1, TICKS_APART);
        proposeDue();
    }

    private void proposeDue() {
        while (!waiting.isEmpty()
                && (ticksSinceLast == TICKS_APART || context.headroom().disk().roomAbove(RESERVE) > 0)) {
            ticksSinceLast = 0;
            context.propose(new DepotRecord.Accept(sized(waiting.remove())));
        }
    }

    private Envelope sized(Envelope answer) {
        if (context.headroom().disk().roomAbove(RESERVE) < ReceiverQueue.RETURNED_BYTES
                && answer.body() instanceof Body.Response said) {
            return Envelope.of(
                    answer.to(),
                    answer.seek(),
                    new Body.Response(
                            said.receiver(), said.place(), said.verdict(), said.seq(), Body.Response.RETURN_LITTLE));
        }
        return answer;
    }
}
