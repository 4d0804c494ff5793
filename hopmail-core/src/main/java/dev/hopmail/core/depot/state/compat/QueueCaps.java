package dev.hopmail.core.depot.state.compat;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.Rules;
import dev.hopmail.core.mail.Mailbox;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The caps on mailboxes and outboxes under {@link OldRule#QUEUES_CAPPED}. */
public final class QueueCaps {
    private static final long MESSAGES = 20_000;
    private static final long BYTES = 32 << 20;

    private QueueCaps() {}

    /** Whether the record being applied finds no room for that sender's message. Today's always finds some. */
    public static boolean refuses(Rules rules, Resident agent, String sender) {
        Mailbox mailbox = agent.mailbox();
        if (!rules.follows(OldRule.QUEUES_CAPPED)) {
            return false;
        } else if (rules.follows(OldRule.NO_MAILBOX_RESERVE)) {
            return mailbox.full();
        } else if (agent.ring != null && agent.ring.from().equals(sender)) {
            return (mailbox.size() >= 2 * MESSAGES || mailbox.bytes() >= 2 * BYTES)
                    && mailbox.hasAnyFrom(Name.of(sender));
        } else if (mailbox.full() || !mailbox.halfFull()) {
            return mailbox.full();
        }
        // Half was kept for the agents that its own mail waited for.
        ReceiverQueue toSender = agent.outbox().queueFor(sender);
        return !(toSender != null && toSender.backlogged()) && agent.outbox().backlogged();
    }

    /** Whether a turn with those actions was fenced, for taking a queue of its outbox past the cap. */
    public static boolean overflows(Resident agent, List<Action> actions) {
        long caps = agent.ring == null ? 1 : agent.ring.caps();
        Map<String, Integer> sends = new HashMap<>();
        for (Action action : actions) {
            ReceiverQueue queue =
                    action instanceof Action.Send send ? agent.outbox().queueFor(send.receiver()) : null;
            if (queue != null
                    && queue.backlogged()
                    && (queue.size() + sends.merge(queue.receiver(), 1, Integer::sum) > caps * MESSAGES
                            || queue.bytes() >= caps * BYTES)) {
                return true;
            }
        }
        return false;
    }
}
