package dev.hopmail.core.depot.state;

import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Recall;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.route.Body;

/** Takes mail out of an outbox on an operator's order, once its receiver has said which of it can never be saved. */
final class RecallRules {
    private RecallRules() {}

    static void finish(Rules rules, Resident sender, Body.Barred barred) {
        ReceiverQueue queue = sender.outbox().queueFor(barred.receiver());
        Recall order = queue == null ? null : sender.outbox().recallOf(queue, queue.seq(0));
        if (queue == null || order == null) {
            return;
        }
        for (int i = 0; !order.discard() && i < queue.size() && queue.seq(i) <= barred.through(); i++) {
            if (queue.seq(i) > barred.saved()) {
                takeBack(rules, sender, queue.receiver(), queue.get(i).letter(), order);
                rules.state.relieve();
            }
        }
        sender.outbox().settle(queue, barred.through());
        rules.events.outboxChanged(sender, queue);
        rules.endIfDrained(sender);
    }

    /** Ends a recalled letter that will never be saved, whoever found that out. */
    static void takeBack(Rules rules, Resident sender, String receiver, Entry.Letter letter, Recall order) {
        if (!order.discard()) {
            MailRules.giveBack(
                    rules, sender, new Undeliverable(receiver, letter.payload(), Recall.REASON), letter.cause());
        }
    }
}
