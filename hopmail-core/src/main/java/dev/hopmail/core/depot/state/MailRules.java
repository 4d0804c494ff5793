package dev.hopmail.core.depot.state;

import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;

/** Applies envelopes: only where their agent is resident as the record is applied, so a frozen agent never changes. */
final class MailRules {
    private final Rules rules;
    private final ClientRules clients;

    MailRules(Rules rules, ClientRules clients) {
        this.rules = rules;
        this.clients = clients;
    }

    void accept(Envelope envelope) {
        Resident agent = rules.state.agent(envelope.to());
        if (agent == null) {
            rules.events.missed(envelope);
            return;
        }
        rules.state.edit(agent);
        switch (envelope.body()) {
            case Body.Mail mail -> rules.events.judged(agent, envelope, mail, save(agent, mail));
            case Body.Response response -> settle(agent, response);
            case Body.Mark mark -> {
                if (agent.lanes.forget(mark.sender(), mark.mark())) {
                    rules.events.laneForgotten();
                }
            }
            case Body.Query query ->
                rules.events.answered(agent, envelope, query.ticket(), clients.apply(agent, query));
            case Body.AskMark _ -> {}
        }
    }

    private Body.Verdict save(Resident agent, Body.Mail mail) {
        Entry.Letter letter = mail.letter();
        return switch (agent.lanes.judge(letter.sender(), letter.seq(), mail.prev(), mail.vouched())) {
            case REPEAT -> Body.Verdict.SAVED;
            case EARLY -> Body.Verdict.GAP;
            case DOUBT -> Body.Verdict.DOUBT;
            case NEXT -> {
                if (agent.mailbox.closed()) {
                    yield Body.Verdict.RETIRED;
                }
                // The leader looked before it proposed, but could not see the mail that was ahead in the log.
                if (rules.fullFor(agent, letter.sender())) {
                    yield Body.Verdict.FULL;
                }
                agent.lanes.advance(letter.sender(), letter.seq());
                rules.save(agent, letter);
                yield Body.Verdict.SAVED;
            }
        };
    }

    private void settle(Resident sender, Body.Response response) {
        ReceiverQueue queue = sender.outbox.queueFor(response.receiver());
        if (queue == null) {
            return;
        }
        switch (response.verdict()) {
            case SAVED -> sender.outbox.settle(queue, response.seq());
            case RETIRED -> giveBack(sender, queue, response.seq(), "it has retired");
            case NAME_TAKEN -> giveBack(sender, queue, response.seq(), "that name has been used");
            case BAD_SPAWN -> giveBack(sender, queue, response.seq(), "its type or host is unknown");
            case DOUBT -> {
                // Being committed is what makes this a vouching: the mail was unacknowledged after that count was read.
                if (queue.indexOf(response.seq()) >= 0) {
                    rules.events.vouched(sender, queue, response.seq(), response.detail());
                }
                return;
            }
            case GAP, FULL, NO_SUCH_AGENT -> {
                return;
            }
        }
        rules.events.outboxChanged(sender, queue);
        rules.endIfDrained(sender);
    }

    private void giveBack(Resident sender, ReceiverQueue queue, long seq, String reason) {
        for (Outbox.Outgoing outgoing : sender.outbox.recall(queue, seq)) {
            Undeliverable undeliverable =
                    new Undeliverable(queue.receiver(), outgoing.letter().payload(), reason);
            rules.save(sender, new Entry.Returned(sender.mailbox.nextNumber(), undeliverable));
        }
    }
}
