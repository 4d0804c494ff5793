package dev.hopmail.core.depot;

import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.Strand;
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
        Strand strand = sender.outbox.strand(response.receiver());
        if (strand == null) {
            return;
        }
        switch (response.verdict()) {
            case SAVED -> sender.outbox.settle(strand, response.seq());
            case RETIRED -> giveBack(sender, strand, response.seq(), "it has retired");
            case NAME_TAKEN -> giveBack(sender, strand, response.seq(), "that name has been used");
            case BAD_SPAWN -> giveBack(sender, strand, response.seq(), "its type or host is unknown");
            case DOUBT -> {
                // Being committed is what makes this a vouching: the mail was unacknowledged after that count was read.
                if (strand.indexOf(response.seq()) >= 0) {
                    rules.events.vouched(sender, strand, response.seq(), response.detail());
                }
                return;
            }
            case GAP, FULL, NO_SUCH_AGENT -> {
                return;
            }
        }
        rules.events.outboxChanged(sender, strand);
        rules.endIfDrained(sender);
    }

    private void giveBack(Resident sender, Strand strand, long seq, String reason) {
        for (Outbox.Outgoing outgoing : sender.outbox.recall(strand, seq)) {
            Undeliverable undeliverable =
                    new Undeliverable(strand.receiver(), outgoing.letter().payload(), reason);
            rules.save(sender, new Entry.Returned(sender.mailbox.nextNumber(), undeliverable));
        }
    }
}
