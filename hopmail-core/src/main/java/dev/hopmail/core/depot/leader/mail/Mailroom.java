package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;

/** Takes envelopes for residents: answers what committed state already can, and proposes the rest. */
public final class Mailroom {
    private static final long DOUBT_NANOS = 5_000_000_000L;

    private final GroupContext<DepotRecord> context;
    private final Router router;
    private final EarlyDelivery earlyDelivery;

    public Mailroom(GroupContext<DepotRecord> context, Router router, EarlyDelivery earlyDelivery) {
        this.context = context;
        this.earlyDelivery = earlyDelivery;
        this.router = router;
    }

    public void mail(Resident agent, Envelope envelope, Body.Mail mail) {
        // A reply is likely, and this spares it a lookup.
        router.learn(mail.letter().sender(), mail.origin());
        if (mail.letter().seq() <= agent.lanes.last(mail.letter().sender())) {
            context.count(Counter.MESSAGES_DUPLICATE);
            respond(agent, mail, Body.Verdict.SAVED);
        } else if ((agent.fullFor(mail.letter().sender()) && !agent.mailbox.closed()) || context.overloaded()) {
            // A closed mailbox returns mail even when full, or retiring could not end two agents' deadlock.
            context.count(Counter.MESSAGES_REFUSED);
            respond(agent, mail, Body.Verdict.FULL);
        } else if (!earlyDelivery.hand(agent, envelope, mail)) {
            context.propose(new DepotRecord.Accept(envelope));
        }
    }

    public void respond(Resident agent, Body.Mail mail, Body.Verdict verdict) {
        long detail = verdict == Body.Verdict.GAP ? mail.round() : 0;
        if (verdict == Body.Verdict.DOUBT) {
            context.count(Counter.MESSAGES_DOUBTED);
            AgentSession.of(agent).doubtUntil = context.env().nanos() + DOUBT_NANOS;
            detail = agent.lanes.sweeps();
        }
        Entry.Letter letter = mail.letter();
        router.reply(
                letter.sender(),
                mail.origin(),
                new Body.Response(agent.name, router.placeOf(agent), verdict, letter.seq(), detail));
    }

    public void askMark(Resident sender, Body.AskMark ask) {
        long mark = sender.ended ? Long.MAX_VALUE : sender.outbox.mark(ask.receiver());
        router.reply(ask.receiver(), ask.place(), new Body.Mark(sender.name, mark));
    }

    public void mark(Resident agent, Envelope envelope, Body.Mark mark) {
        long last = agent.lanes.last(mark.sender());
        // A lane that has been used since the question would raise the floor to the present, and put fresh mail in
        // doubt.
        boolean idle = last < Sweeper.idleBefore(context) || agent.ended;
        if (last != Lanes.NONE
                && last <= mark.mark()
                && idle
                && context.env().nanos() - AgentSession.of(agent).doubtUntil >= 0) {
            context.proposeLazily(new DepotRecord.Accept(envelope));
        }
    }
}
